#include "gateway/write_leases.h"

#include <algorithm>
#include <utility>

#include "wire/codec.h"

namespace tandemkv::gateway {
namespace {

constexpr Duration renewal_interval = std::chrono::minutes(5);
constexpr Duration max_renewal_age = std::chrono::minutes(30);
static_assert(max_renewal_age + long_history_lifetime < fence_time_to_live);
// The deletions of this period share one request per shard.
constexpr Duration deletion_interval = std::chrono::seconds(1);

}  // namespace

WriteLeases::WriteLeases(const WriteFences& fences, SessionId first_session, ClientCore& client,
                         const Clock& clock)
    : fences_(fences),
      first_session_(first_session),
      client_(client),
      clock_(clock),
      records_(fences.get_shard_count()) {}

void WriteLeases::grant_lease(const std::shared_ptr<StoredHistory>& history) {
  if (leases_.size() < max_lease_count) {
    history->has_lease = true;
    history->lease_number = ++last_lease_number_;
    leases_[history->lease_number] = {history, std::vector<std::uint8_t>(records_.size())};
  }
}

bool WriteLeases::prepare_shard(ShardId shard) {
  const ShardRecord& record = records_[to_integer(shard)];
  if (!record.has_request && clock_.get_time() >= record.renewal_time + renewal_interval) {
    renew_record(shard, {});
  }
  return clock_.get_time() < record.renewal_time + max_renewal_age;
}

void WriteLeases::add_inline_writes(const StoredHistory& history, ShardId shard, Request& request) {
  std::uint8_t& slot = leases_.at(history.lease_number).last_slots[to_integer(shard)];
  slot = slot % inline_slot_count + 1;
  const std::string& key = fences_.get_local_key(shard);
  request.require_absent(key, make_revocation_field(history.lease_number))
      .set_field(key, make_inline_field(history.lease_number, slot),
                 encode_to_string(history.copy_writes_from(history.stored_end_index)));
}

void WriteLeases::run_maintenance() {
  if (clock_.get_time() < deletion_time_) {
    return;
  }
  deletion_time_ = clock_.get_time() + deletion_interval;
  absl::flat_hash_map<ShardId, std::vector<LeaseNumber>> ended_leases;
  absl::erase_if(leases_, [&](const auto& entry) {
    const auto& [number, lease] = entry;
    if (number > lease.history->last_ended_lease) {
      return false;
    }
    for (std::uint32_t index = 0; index < records_.size(); ++index) {
      if (lease.last_slots[index] != 0 && !records_[index].has_request) {
        ended_leases[ShardId{index}].push_back(number);
      }
    }
    return std::ranges::max(lease.last_slots) == 0;
  });
  for (auto& [shard, numbers] : ended_leases) {
    renew_record(shard, std::move(numbers));
  }
}

void WriteLeases::renew_record(ShardId shard, std::vector<LeaseNumber> ended_leases) {
  const std::size_t index = to_integer(shard);
  const std::string& key = fences_.get_local_key(shard);
  Request request(Consistency::Strong);
  // A time to live is ignored if the record has no field.
  request.set_field(key, "leases", "").set_expiry(key, fence_time_to_live);
  for (const LeaseNumber number : ended_leases) {
    for (std::size_t slot = 1; slot <= inline_slot_count; ++slot) {
      request.delete_field(key, make_inline_field(number, slot));
    }
  }
  records_[index].has_request = true;
  client_.submit_request(first_session_ + index, ++last_request_number_, std::move(request),
                         [this, index, time = clock_.get_time(),
                          ended_leases = std::move(ended_leases)](const Reply& reply) {
                           records_[index].has_request = false;
                           if (reply.is_ok()) {
                             records_[index].renewal_time = time;
                             for (const LeaseNumber number : ended_leases) {
                               leases_.at(number).last_slots[index] = 0;
                             }
                           }
                         });
}

}  // namespace tandemkv::gateway
