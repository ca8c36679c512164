#include "gateway/record_lease.h"

#include <algorithm>
#include <chrono>
#include <random>

#include "client/client_core.h"
#include "common/keys.h"
#include "runtime/random_seed.h"

namespace tandemkv::gateway {
namespace {

// A lease hides the contention, so two attempts without one test it again after this time.
constexpr Duration contention_duration = std::chrono::seconds(1);
constexpr std::size_t max_contended_record_count = 4 * max_operation_count;

std::int64_t draw_lease_id() {
  static std::mt19937_64 random(make_random_seed());
  return static_cast<std::int64_t>(random() | 1);
}

// A release must not delay the connection's next command. These sessions lie between those of the
// connections and that of the subscriber directory.
SessionId allocate_release_session() {
  static SessionId last_session = SessionId{1} << 59;
  return ++last_session;
}

}  // namespace

void ContendedRecords::add_records(const Words& keys, Instant now) {
  if (now >= deadline_ || key_hashes_.size() >= max_contended_record_count) {
    key_hashes_.clear();
    deadline_ = now + contention_duration;
  }
  for (const std::string& key : keys) {
    key_hashes_.insert(hash_bytes(key));
  }
}

Words ContendedRecords::select_records(const Words& keys, Instant now) const {
  Words selected_keys;
  for (const std::string& key : keys) {
    if (now < deadline_ && key_hashes_.contains(hash_bytes(key))) {
      selected_keys.push_back(key);
    }
  }
  return selected_keys;
}

RecordLease::RecordLease(ProcedureContext& context) : context_(context), id_(draw_lease_id()) {}

RecordLease::~RecordLease() {
  for (const auto& [shard, key] : keys_) {
    Request request;
    request.permit_reserved_keys();
    request.add_operation({OperationKind::GetVersion, key, {}, {}, id_});
    context_.environment.client.submit_request(allocate_release_session(), 1, std::move(request),
                                               nullptr);
  }
}

std::set<ShardId> RecordLease::list_shards() const {
  std::set<ShardId> shards;
  for (const auto& [shard, key] : keys_) {
    shards.insert(shard);
  }
  return shards;
}

Task<> RecordLease::acquire_records(Words& keys, Duration duration) {
  const std::string duration_ms = std::to_string(duration / std::chrono::milliseconds(1));
  const auto get_shard = [&](const std::string& key) {
    return context_.environment.get_key_shard(key);
  };
  // One invalid key, or too many, would fail the request of a whole shard.
  absl::flat_hash_set<std::string> unique_keys;
  std::erase_if(keys, [&](const std::string& key) {
    return key.empty() || key.size() > max_key_bytes || unique_keys.size() == max_operation_count ||
           !unique_keys.insert(key).second;
  });
  std::map<ShardId, Request> requests;
  for (const std::string& key : keys) {
    requests[get_shard(key)].add_operation({OperationKind::GetVersion, key, {}, duration_ms, id_});
  }
  for (auto& [shard, request] : requests) {
    request.permit_reserved_keys();
    const std::string key(request.get_operations().front().key);
    try {
      co_await context_.require_success(std::move(request));
      keys_[shard] = key;
    } catch (const RequestFailure&) {  // An attempt that uses the shard reports its failure itself.
    }
  }
  std::erase_if(keys, [&](const std::string& key) { return !keys_.contains(get_shard(key)); });
}

}  // namespace tandemkv::gateway
