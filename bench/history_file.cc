#include "bench/history_file.h"

#include "checker/history_writer.h"
#include "checker/recorder.h"
#include "common/files.h"

namespace tandemkv::bench {

class HistoryFile::RecordedBackend final : public Backend {
 public:
  RecordedBackend(HistoryFile& file, Target& target, BackendOptions options)
      : file_(file),
        recorder_(file.header_),
        first_client_number_(file.next_client_number_.fetch_add(options.client_count)),
        client_count_(options.client_count) {
    ClientOptions& callbacks = options.client_options;
    callbacks.on_lost_writes =
        add_recording(callbacks.on_lost_writes, &checker::HistoryRecorder::record_lost_writes);
    callbacks.on_resolved =
        add_recording(callbacks.on_resolved, &checker::HistoryRecorder::record_resolution);
    backend_ = target.open_backend(std::move(options));
  }

  ~RecordedBackend() override {
    record_split();
    backend_.reset();
    write_events();
  }

  RequestNumber submit_request(std::size_t session_index, Request request,
                               ReplyCallback callback) override {
    const checker::Timestamp time = get_time();
    const RequestNumber number = backend_->submit_request(
        session_index, request, record_reply(session_index, std::move(callback)));
    recorder_.record_invocation(time, get_session_key(session_index), number, request);
    return number;
  }

  RequestNumber submit_flush(std::size_t session_index, ReplyCallback callback) override {
    const checker::Timestamp time = get_time();
    const RequestNumber number =
        backend_->submit_flush(session_index, record_reply(session_index, std::move(callback)));
    recorder_.record_flush(time, get_session_key(session_index), number);
    return number;
  }

  void subscribe_key(std::size_t session_index, const std::string& key,
                     const NotificationCallback& callback) override {
    backend_->subscribe_key(session_index, key, [=, this](const Notification& notification) {
      recorder_.record_notification(get_time(), get_session_key(session_index), notification);
      callback(notification);
    });
  }

  void poll_events(std::chrono::microseconds timeout) override {
    backend_->poll_events(timeout);
    if (recorder_.get_history().outcomes.size() >= events_per_write) {
      // Also if this process is killed, the checker must know of a split. The test visits every
      // client.
      if (get_time() >= split_test_time_) {
        split_test_time_ = get_time() + std::chrono::milliseconds(100);
        record_split();
      }
      write_events();
    }
  }

 private:
  static constexpr std::size_t events_per_write = 32;

  template <typename Argument>
  std::function<void(SessionId, Argument)> add_recording(
      std::function<void(SessionId, Argument)> callback,
      void (checker::HistoryRecorder::*record)(checker::Timestamp, checker::SessionKey, Argument)) {
    return [=, this](SessionId session_index, Argument argument) {
      (recorder_.*record)(get_time(), get_session_key(session_index), argument);
      if (callback) {
        callback(session_index, argument);
      }
    };
  }

  ReplyCallback record_reply(std::size_t session_index, ReplyCallback callback) {
    return [this, session_index, callback = std::move(callback)](Reply reply) {
      recorder_.record_completion(get_time(), get_session_key(session_index), reply);
      callback(std::move(reply));
    };
  }

  [[nodiscard]] checker::Timestamp get_time() const {
    return file_.header_.max_clock_error.count() > 0
               ? std::chrono::system_clock::now().time_since_epoch()
               : std::chrono::steady_clock::now().time_since_epoch();
  }

  [[nodiscard]] checker::SessionKey get_session_key(std::size_t session_index) const {
    return {first_client_number_ + session_index % client_count_, session_index};
  }

  void record_split() {
    if (!has_recorded_split_ && backend_->has_met_split()) {
      has_recorded_split_ = true;
      const std::lock_guard lock(file_.stream_mutex_);
      file_.stream_ << R"({"type":"split","time":)" << get_time().count() << "}\n";
    }
  }

  void write_events() {
    const std::string lines = checker::format_events(recorder_.take_history());
    const std::lock_guard lock(file_.stream_mutex_);
    file_.stream_ << lines;
  }

  HistoryFile& file_;
  checker::HistoryRecorder recorder_;
  std::uint64_t first_client_number_;
  std::size_t client_count_;
  bool has_recorded_split_ = false;
  checker::Timestamp split_test_time_{};
  std::unique_ptr<Backend> backend_;
};

HistoryFile::HistoryFile(const std::filesystem::path& path, checker::HistoryHeader header)
    : path_(path), header_(std::move(header)), stream_(path) {
  if (!(stream_ << checker::format_header(header_))) {
    throw_on_error(make_file_error("cannot create the history", path_));
  }
}

std::unique_ptr<Backend> HistoryFile::open_recorded_backend(Target& target,
                                                            BackendOptions options) {
  return std::make_unique<RecordedBackend>(*this, target, std::move(options));
}

void HistoryFile::close_file() {
  stream_.close();
  if (!stream_) {
    throw_on_error(make_file_error("cannot write the history", path_));
  }
}

}  // namespace tandemkv::bench
