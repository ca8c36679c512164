#include "gateway/write_fences.h"

#include <utility>

#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv::gateway {
namespace {

// The first results of reply are the inline fields, in the order of last_writes.
void add_shard_reply(Revocation& revocation, ShardId shard, const Reply& reply) {
  --revocation.pending_shard_count;
  if (!reply.is_ok()) {
    revocation.failed_shards.insert(shard);
    revocation.failure = {ErrorCode::Unavailable, reply.status.message};
    return;
  }
  auto result = reply.results.begin();
  for (auto& [number, last_writes] : revocation.last_writes) {
    for (const Field& field : (result++)->fields) {
      if (InlineWrites writes;
          decode_fields(field.value, writes) && writes.end_index > last_writes.end_index) {
        last_writes = std::move(writes);
      }
    }
  }
}

// Causal writes set these fields, so their names must not match an application's
// strong_only_fields.
std::string make_inline_prefix(LeaseNumber number) { return '\1' + std::to_string(number) + ':'; }

}  // namespace

std::string make_inline_field(LeaseNumber number, std::size_t slot) {
  return make_inline_prefix(number) + std::to_string(slot);
}

std::string make_revocation_field(LeaseNumber number) { return "r:" + std::to_string(number); }

WriteFences::WriteFences(const std::string& gateway_id, std::uint32_t shard_count,
                         SessionId first_session, ClientCore& client)
    : key_prefixes_(make_key_per_shard(shard_count)),
      next_session_(first_session),
      client_(client) {
  for (std::string& key : key_prefixes_) {
    key.insert(0, std::string(gateway_record_prefix) + "fence:");
    local_keys_.push_back(key + gateway_id);
  }
}

std::string WriteFences::make_key(const StoredHistory& history, ShardId shard) const {
  return key_prefixes_[to_integer(shard)] + history.get_gateway_id();
}

void WriteFences::add_condition(const StoredHistory& history, std::uint64_t index, ShardId shard,
                                Request& request) const {
  request.require_at_most(get_local_key(shard), history.id, static_cast<std::int64_t>(index));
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
    if (history.lease_number != 0) {
      request.set_field(key, make_revocation_field(history.lease_number), "");
    }
    client_.submit_request(next_session_++, 1, std::move(request),
                           [outcome](const Reply& reply) { *outcome = reply.status; });
  }
  return outcome;
}

void WriteFences::revoke_leases(const HistoryRecord& record, const std::string& gateway_id,
                                Instant time) {
  const auto revocation = std::make_shared<Revocation>(Revocation{get_shard_count()});
  for (const auto& [id, history] : record.get_histories()) {
    if (history->has_remote_lease() && !history->running_revocation &&
        history->get_gateway_id() == gateway_id &&
        time >= history->change_time + inactivity_timeout &&
        revocation->last_writes.size() < max_lease_count) {
      history->running_revocation = revocation;
      revocation->last_writes.try_emplace(history->lease_number);
    }
  }
  for (std::uint32_t index = 0; index < get_shard_count(); ++index) {
    const std::string key = key_prefixes_[index] + gateway_id;
    Request request(Consistency::Strong);
    for (const auto& [number, writes] : revocation->last_writes) {
      request.get_prefix(key, make_inline_prefix(number));
    }
    for (const auto& [number, writes] : revocation->last_writes) {
      request.set_field(key, make_revocation_field(number), "");
    }
    request.set_expiry(key, fence_time_to_live);
    client_.submit_request(next_session_++, 1, std::move(request),
                           [revocation, index](const Reply& reply) {
                             add_shard_reply(*revocation, ShardId{index}, reply);
                           });
  }
}

}  // namespace tandemkv::gateway
