#include "client/shard_fence.h"

#include <memory>
#include <string>
#include <utility>

#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

// The requests of one call of send_fences.
struct PendingFences : std::enable_shared_from_this<PendingFences> {
  PendingFences(ShardCaller& caller, const ShardTable& table, std::size_t unanswered_count,
                Instant deadline, FenceCallback callback)
      : caller(caller),
        table(table),
        unanswered_count(unanswered_count),
        deadline(deadline),
        callback(std::move(callback)) {}

  void send_fence(ShardId shard) {
    caller.start_call({.kind = RequestKind::Fence, .shard = shard}, deadline,
                      [self = shared_from_this(), shard](const CallResult& call) {
                        if (call.reply.kind == ReplyKind::Invalid) {
                          self->read_epoch(shard);
                        } else {
                          self->finish_shard(call.status);
                        }
                      });
  }

  // During a rolling upgrade, a session token must still get the present leader's epoch (E4).
  void read_epoch(ShardId shard) {
    if (std::exchange(result.is_supported, false)) {
      keys = table.make_key_per_shard();
    }
    const auto read = std::make_shared<Request>();
    read->get_field(std::string(obsolete_record_prefix) + keys.at(to_integer(shard)), "epoch");
    caller.start_call({.kind = RequestKind::StrongRead,
                       .shard = shard,
                       .operations = read->get_encoded_operations()},
                      deadline, [self = shared_from_this(), read](const CallResult& call) {
                        self->finish_shard(call.status);
                      });
  }

  void finish_shard(const Status& status) {
    if (result.status.is_ok()) {
      result.status = status;
    }
    if (--unanswered_count == 0) {
      callback(result);
    }
  }

  ShardCaller& caller;
  const ShardTable& table;
  std::size_t unanswered_count;
  Instant deadline;
  FenceCallback callback;
  FenceResult result;
  std::vector<std::string> keys;  // One of each shard. Empty while result.is_supported.
};

}  // namespace

void send_fences(ShardCaller& caller, const ShardTable& table, const std::vector<ShardId>& shards,
                 Instant deadline, FenceCallback callback) {
  CHECK_INVARIANT(!shards.empty(), "a fence names none of the {} shards",
                  table.get_data_shard_count());
  const auto fences =
      std::make_shared<PendingFences>(caller, table, shards.size(), deadline, std::move(callback));
  for (const ShardId shard : shards) {
    fences->send_fence(shard);
  }
}

}  // namespace tandemkv
