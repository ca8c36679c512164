#include <fmt/format.h>
#include <hiredis/hiredis.h>

#include <deque>
#include <vector>

#include "bench/backend.h"
#include "bench/peers/peer_connection.h"

namespace tandemkv::bench {
namespace {

// WAITAOF blocks its connection, so one WAITAOF covers all writes that were sent before it. Writes
// that arrive meanwhile share the next one.
class ValkeyConnection final : public PeerConnection {
 public:
  ValkeyConnection(TcpStreams& streams, const std::string& address, int durable_replica_count)
      : PeerConnection(streams, address), durable_replica_count_(durable_replica_count) {}

  void send_command(std::string_view key, std::optional<std::string_view> value,
                    Callback callback) override {
    if (!value) {
      write_command({"GET", key}, std::move(callback));
    } else if (durable_replica_count_ == 0) {
      write_command({"SET", key, *value}, std::move(callback));
    } else {
      unsynced_callbacks_.push_back(std::move(callback));
      write_command({"SET", key, *value},
                    [](const Status& status, auto) { throw_on_error(status); });
    }
  }

  void finish_batch() override {
    if (is_waiting_ || unsynced_callbacks_.empty()) {
      return;
    }
    is_waiting_ = true;
    write_command(
        {"WAITAOF", "1", std::to_string(durable_replica_count_), "0"},
        [this, callbacks = std::exchange(unsynced_callbacks_, {})](const Status& status, auto) {
          for (const Callback& callback : callbacks) {
            callback(status, std::nullopt);
          }
          is_waiting_ = false;
          finish_batch();
        });
  }

  std::size_t handle_input(ConnectionId, std::string_view input) override {
    redisReaderFeed(reader_.get(), input.data(), input.size());
    void* object = nullptr;
    while (redisReaderGetReply(reader_.get(), &object) == REDIS_OK && object != nullptr) {
      const std::unique_ptr<redisReply, void (*)(void*)> reply(static_cast<redisReply*>(object),
                                                               freeReplyObject);
      const Callback callback = std::move(callbacks_.at(0));
      callbacks_.pop_front();
      if (reply->type == REDIS_REPLY_ERROR) {
        callback({ErrorCode::Indeterminate, reply->str}, std::nullopt);
      } else if (reply->type == REDIS_REPLY_STRING) {
        callback({}, std::string(reply->str, reply->len));
      } else {
        callback({}, std::nullopt);
      }
    }
    if (reader_->err != 0) {
      throw std::runtime_error(fmt::format("invalid reply from Valkey: {}", reader_->errstr));
    }
    return input.size();
  }

 private:
  void write_command(std::initializer_list<std::string_view> arguments, Callback callback) {
    fmt::memory_buffer command;
    fmt::format_to(fmt::appender(command), "*{}\r\n", arguments.size());
    for (const std::string_view argument : arguments) {
      fmt::format_to(fmt::appender(command), "${}\r\n{}\r\n", argument.size(), argument);
    }
    write_bytes({command.data(), command.size()});
    callbacks_.push_back(std::move(callback));
  }

  int durable_replica_count_;
  std::unique_ptr<redisReader, void (*)(redisReader*)> reader_{redisReaderCreate(),
                                                               redisReaderFree};
  std::deque<Callback> callbacks_;
  std::vector<Callback> unsynced_callbacks_;
  bool is_waiting_ = false;
};

}  // namespace

std::unique_ptr<PeerConnection> connect_to_valkey(TcpStreams& streams, const std::string& address,
                                                  int durable_replica_count) {
  return std::make_unique<ValkeyConnection>(streams, address, durable_replica_count);
}

}  // namespace tandemkv::bench
