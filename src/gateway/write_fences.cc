#include "gateway/write_fences.h"

#include <utility>

#include "common/keys.h"

namespace tandemkv::gateway {
namespace {

constexpr std::chrono::milliseconds fence_time_to_live = std::chrono::hours(1);

}  // namespace

WriteFences::WriteFences(std::uint32_t shard_count, SessionId first_session, ClientCore& client)
    : key_prefixes_(make_key_per_shard(shard_count)),
      next_session_(first_session),
      client_(client) {
  for (std::string& key : key_prefixes_) {
    key.insert(0, std::string(gateway_record_prefix) + "fence:");
  }
}

std::string WriteFences::make_key(const StoredHistory& history, ShardId shard) const {
  return key_prefixes_[to_integer(shard)] + history.get_gateway_id();
}

void WriteFences::add_condition(const StoredHistory& history, std::uint64_t index, ShardId shard,
                                Request& request) const {
  request.require_at_most(make_key(history, shard), history.id, static_cast<std::int64_t>(index));
}

FenceOutcome WriteFences::fence_history(StoredHistory& history, ShardId shard) {
  FenceOutcome& outcome = history.fence_outcomes[{shard, history.end_index}];
  if (!outcome || (*outcome && !(*outcome)->is_ok())) {
    outcome = std::make_shared<std::optional<Status>>();
    const std::string key = make_key(history, shard);
    const auto end_index = static_cast<std::int64_t>(history.end_index);
    Request request(Consistency::Strong);
    request.add_operation({OperationKind::RequireAtMost, key, history.id, {}, end_index, 1})
        .set_integer(key, history.id, end_index)
        .set_expiry(key, fence_time_to_live);
    client_.submit_request(next_session_++, 1, std::move(request),
                           [outcome](const Reply& reply) { *outcome = reply.status; });
  }
  return outcome;
}

}  // namespace tandemkv::gateway
