#include "backup/expired_records.h"

#include <mutex>
#include <utility>
#include <vector>

#include "backup/record_loader.h"
#include "backup/tool_requests.h"

namespace tandemkv {
namespace {

// Passes the ExpireAt of each record that exceeds half of a limit of one request.
class LargeRecordSink final : public RecordSink {
 public:
  explicit LargeRecordSink(OperationHandler handle_deadline)
      : handle_deadline_(std::move(handle_deadline)) {}

  Status add_operation(const Operation& operation) override {
    if (operation.kind == OperationKind::DeleteRecord) {
      operation_count_ = byte_count_ = 0;
    }
    ++operation_count_;
    byte_count_ += operation.key.size() + operation.field.size() + operation.value.size();
    const bool is_large =
        operation_count_ > max_operation_count / 2 || byte_count_ > max_request_bytes / 2;
    return is_large && operation.kind == OperationKind::ExpireAt ? handle_deadline_(operation)
                                                                 : Status();
  }
  Status finish_records() override { return {}; }

 private:
  const OperationHandler handle_deadline_;
  std::size_t operation_count_ = 0;
  std::size_t byte_count_ = 0;
};

class FilteringSink final : public RecordSink {
 public:
  FilteringSink(std::unique_ptr<RecordSink> sink, const KeySet& omitted_keys)
      : sink_(std::move(sink)), omitted_keys_(omitted_keys) {}

  Status add_operation(const Operation& operation) override {
    return omitted_keys_.contains(operation.key) ? Status() : sink_->add_operation(operation);
  }
  Status finish_records() override { return sink_->finish_records(); }

 private:
  const std::unique_ptr<RecordSink> sink_;
  const KeySet& omitted_keys_;
};

}  // namespace

Result<KeySet> find_superseded_keys(Client& client, RecordSource& source, std::int64_t cut_time_ms,
                                    std::size_t job_count, const ProgressHandler& report_progress) {
  std::mutex mutex;
  std::vector<std::string> expired_keys;
  const auto record_deadline = [&](const Operation& deadline) {
    if (deadline.integer <= cut_time_ms) {
      const std::scoped_lock lock(mutex);
      expired_keys.emplace_back(deadline.key);
    }
    return Status();
  };
  const auto make_sink = [&](std::size_t, ShardId) {
    return std::make_unique<LargeRecordSink>(record_deadline);
  };
  if (Status status = copy_records(source, "", job_count, make_sink, report_progress).get_status();
      !status.is_ok()) {
    return status;
  }
  KeySet keys;
  Session session = client.open_session();
  for (const std::string& key : expired_keys) {
    // The part that an interrupted restore has left must still be replaced.
    Request request;
    request.require_record(key).add_operation(
        {OperationKind::RequireNoPrefix, key, loader_field_prefix});
    if (Status status = execute_with_retries(session, request).status; status.is_ok()) {
      keys.insert(key);
    } else if (status.code != ErrorCode::ConditionFailed) {
      return status;
    }
  }
  return keys;
}

std::unique_ptr<RecordSink> make_filtering_sink(std::unique_ptr<RecordSink> sink,
                                                const KeySet& omitted_keys) {
  return std::make_unique<FilteringSink>(std::move(sink), omitted_keys);
}

}  // namespace tandemkv
