#include "client/shard_fence.h"

#include <memory>
#include <set>
#include <string>
#include <utility>

#include "common/check.h"

namespace tandemkv {
namespace {

// The requests of one call of send_fences.
struct PendingFences : std::enable_shared_from_this<PendingFences> {
  PendingFences(ShardCaller& caller, const ShardTable& table, SplitHandler add_splits,
                Instant deadline, FenceCallback callback)
      : caller(caller),
        table(table),
        add_splits(std::move(add_splits)),
        deadline(deadline),
        callback(std::move(callback)) {}

  void fence_descendants(ShardId ancestor) {
    for (const ShardId shard : table.list_descendants(ancestor)) {
      if (fenced_shards.insert(shard).second) {
        ++unanswered_count;
        send_fence(shard);
      }
    }
  }

  void send_fence(ShardId shard) {
    const auto split_count =
        std::make_shared<std::string>(encode_to_string(table.get_split_count()));
    caller.start_call({.kind = RequestKind::Fence, .shard = shard, .operations = *split_count},
                      deadline,
                      [self = shared_from_this(), shard, split_count](const CallResult& call) {
                        self->handle_result(shard, call);
                      });
  }

  // SP9. A write that was sent to a child before the fence was requested follows a committed split,
  // which the reply shows.
  void handle_result(ShardId shard, const CallResult& call) {
    if (std::vector<KeyHash> hashes; decode_fields(call.reply.result, hashes)) {
      add_splits(hashes);
      fence_descendants(shard);
    }
    finish_shard(call.status);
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
  SplitHandler add_splits;
  std::set<ShardId> fenced_shards;
  std::size_t unanswered_count = 0;
  Instant deadline;
  FenceCallback callback;
  FenceResult result;
};

}  // namespace

void send_fences(ShardCaller& caller, const ShardTable& table, SplitHandler add_splits,
                 const std::vector<ShardId>& shards, Instant deadline, FenceCallback callback) {
  CHECK_INVARIANT(!shards.empty(), "a fence names none of the {} shards",
                  table.get_data_shard_count());
  const auto fences = std::make_shared<PendingFences>(caller, table, std::move(add_splits),
                                                      deadline, std::move(callback));
  for (const ShardId shard : shards) {
    fences->fence_descendants(shard);
  }
}

}  // namespace tandemkv
