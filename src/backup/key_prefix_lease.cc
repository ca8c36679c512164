#include "backup/key_prefix_lease.h"

#include <random>
#include <utility>

#include "backup/tool_requests.h"
#include "common/keys.h"
#include "wire/key_scan.h"

namespace tandemkv {
namespace {

std::int64_t draw_lease_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::int64_t>(1)(device);
}

}  // namespace

KeyPrefixLease::KeyPrefixLease(Client& client, const std::vector<std::string>& key_prefixes)
    : client_(client), id_(draw_lease_id()) {
  for (std::string& key : make_key_per_shard(client.get_shard_count())) {
    const ShardId shard{client.get_shard(key)};
    std::vector<std::string> shard_prefixes = key_prefixes;
    std::erase_if(shard_prefixes, [&](const std::string& key_prefix) {
      return find_prefix_shard(key_prefix, client.get_shard_count()).value_or(shard) != shard;
    });
    if (!shard_prefixes.empty()) {
      condition_count_ += shard_prefixes.size();
      shards_.push_back({client.open_session(), std::move(key), std::move(shard_prefixes)});
    }
  }
}

KeyPrefixLease::~KeyPrefixLease() {
  if (is_acquired_) {
    exchange_requests("");
  }
}

Result<Request> KeyPrefixLease::acquire_prefixes(std::chrono::milliseconds duration) {
  is_acquired_ = true;
  exchange_requests(std::to_string(duration.count()));
  Request conditions;
  for (Shard& shard : shards_) {
    if (is_refusal(shard.reply.status.code)) {
      shard.reply = execute_with_retries(shard.session, shard.request);
    }
    if (!shard.reply.is_ok()) {
      return shard.reply.status;
    }
    for (std::size_t index = 0; index < shard.key_prefixes.size(); ++index) {
      conditions.add_operation({OperationKind::RequireKeyPrefixVersion, shard.key,
                                shard.key_prefixes[index],
                                shard.reply.results[index].value.value_or(""), id_});
    }
  }
  return conditions;
}

void KeyPrefixLease::exchange_requests(const std::string& duration_ms) {
  std::size_t pending_count = shards_.size();
  for (Shard& shard : shards_) {
    shard.request = Request();
    for (const std::string& key_prefix : shard.key_prefixes) {
      shard.request.add_operation(
          {OperationKind::GetKeyPrefixVersion, shard.key, key_prefix, duration_ms, id_});
    }
    shard.session.submit_request(shard.request.permit_reserved_keys(), [&](Reply reply) {
      shard.reply = std::move(reply);
      --pending_count;
    });
  }
  while (pending_count > 0) {
    client_.poll_events(retry_interval);
  }
}

}  // namespace tandemkv
