#include <fmt/format.h>
#include <hiredis/hiredis.h>

#include <deque>
#include <vector>

#include "bench/peers/peer_connection.h"

namespace tandemkv::bench {
namespace {

// WAITAOF blocks its connection, so durable writes go in batches that share one WAITAOF.
class ValkeyConnection final : public PeerConnection {
 public:
  ValkeyConnection(TcpStreams& streams, const std::string& address, ValkeyDurability durability)
      : PeerConnection(streams, address), durability_(durability) {}

  void send_command(std::string_view key, std::optional<std::string_view> value,
                    Callback callback) override {
    if (value && durability_.replica_count > 0) {
      queued_writes_.push_back({std::string(key), std::string(*value), std::move(callback)});
      return;
    }
    auto handler = [callback = std::move(callback)](const redisReply& reply) {
      callback({}, reply.type == REDIS_REPLY_STRING
                       ? std::optional(std::string(reply.str, reply.len))
                       : std::nullopt);
    };
    if (value) {
      write_command({"SET", key, *value}, std::move(handler));
    } else {
      write_command({"GET", key}, std::move(handler));
    }
  }

  void finish_batch() override {
    if (!unsynced_writes_.empty() || queued_writes_.empty()) {
      return;
    }
    unsynced_writes_.swap(queued_writes_);
    for (const DurableWrite& write : unsynced_writes_) {
      write_command({"SET", write.key, write.value}, [](const redisReply&) {});
    }
    wait_for_sync();
  }

  std::size_t handle_input(ConnectionId, std::string_view input) override {
    redisReaderFeed(reader_.get(), input.data(), input.size());
    void* object = nullptr;
    while (redisReaderGetReply(reader_.get(), &object) == REDIS_OK && object != nullptr) {
      const std::unique_ptr<redisReply, void (*)(void*)> reply(static_cast<redisReply*>(object),
                                                               freeReplyObject);
      if (reply->type == REDIS_REPLY_ERROR) {
        throw std::runtime_error(fmt::format("Valkey refused a command: {}", reply->str));
      }
      handlers_.at(0)(*reply);
      handlers_.pop_front();
    }
    if (reader_->err != 0) {
      throw std::runtime_error(fmt::format("invalid reply from Valkey: {}", reader_->errstr));
    }
    return input.size();
  }

 private:
  using ReplyHandler = std::function<void(const redisReply&)>;
  struct DurableWrite {
    std::string key;
    std::string value;
    Callback callback;
  };

  void wait_for_sync() {
    write_command({"WAITAOF", "1", std::to_string(durability_.replica_count),
                   std::to_string(durability_.retry_interval_ms)},
                  [this](const redisReply& reply) {
                    if (reply.elements != 2 || reply.element[0]->integer < 1 ||
                        reply.element[1]->integer < durability_.replica_count) {
                      return wait_for_sync();
                    }
                    for (const DurableWrite& write : std::exchange(unsynced_writes_, {})) {
                      write.callback({}, std::nullopt);
                    }
                    finish_batch();
                  });
  }

  void write_command(std::initializer_list<std::string_view> arguments, ReplyHandler handler) {
    fmt::memory_buffer command;
    fmt::format_to(fmt::appender(command), "*{}\r\n", arguments.size());
    for (const std::string_view argument : arguments) {
      fmt::format_to(fmt::appender(command), "${}\r\n{}\r\n", argument.size(), argument);
    }
    write_bytes({command.data(), command.size()});
    handlers_.push_back(std::move(handler));
  }

  ValkeyDurability durability_;
  std::unique_ptr<redisReader, void (*)(redisReader*)> reader_{redisReaderCreate(),
                                                               redisReaderFree};
  std::deque<ReplyHandler> handlers_;
  std::vector<DurableWrite> queued_writes_;
  std::vector<DurableWrite> unsynced_writes_;
};

}  // namespace

std::unique_ptr<PeerConnection> connect_to_valkey(TcpStreams& streams, const std::string& address,
                                                  ValkeyDurability durability) {
  return std::make_unique<ValkeyConnection>(streams, address, durability);
}

}  // namespace tandemkv::bench
