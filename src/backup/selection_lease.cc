#include "backup/selection_lease.h"

#include <random>
#include <utility>

#include "backup/tool_requests.h"
#include "common/keys.h"
#include "wire/key_scan.h"

namespace tandemkv {
namespace {

constexpr std::string_view unused_key_prefix = "tandemkv:lease:";

}  // namespace

std::int64_t draw_lease_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::int64_t>(1)(device);
}

SelectionLease::SelectionLease(Client& client, const KeySelection& selection)
    : client_(client),
      selection_(selection),
      id_(draw_lease_id()),
      shards_(get_shard_table(client)) {
  make_batches();
}

void SelectionLease::make_batches() {
  shard_keys_ = shards_.make_key_per_shard();
  batches_.clear();
  condition_count_ = 0;
  std::vector<std::vector<Operation>> shard_reads(shard_keys_.size());
  for (const std::string& key_prefix : selection_.key_prefixes) {
    for (const ShardId shard : shards_.list_prefix_shards(key_prefix)) {
      shard_reads[to_integer(shard)].push_back({OperationKind::GetKeyPrefixVersion,
                                                shard_keys_[to_integer(shard)],
                                                key_prefix,
                                                {},
                                                id_});
    }
  }
  for (const std::string& key : selection_.keys) {
    shard_reads[to_integer(shards_.get_key_shard(key))].push_back(
        {OperationKind::GetVersion, key, {}, {}, id_});
  }
  for (const std::vector<Operation>& reads : shard_reads) {
    condition_count_ += reads.size();
    for (std::size_t index = 0; index < reads.size(); ++index) {
      if (index % (max_operation_count - 1) == 0) {
        batches_.push_back({client_.open_session()});
      }
      batches_.back().reads.push_back(reads[index]);
    }
  }
}

Result<Request> SelectionLease::acquire_records(std::chrono::milliseconds duration) {
  for (;;) {
    Result<std::optional<Request>> conditions = read_versions(duration);
    if (!conditions.is_ok()) {
      return conditions.get_status();
    }
    if (*conditions) {
      return std::move(**conditions);
    }
    release_records();
    // The fences bring the client's table up to date.
    if (Status status = fence_ended_commands(client_, selection_.key_prefixes); !status.is_ok()) {
      return status;
    }
    shards_ = get_shard_table(client_);
    make_batches();
  }
}

Result<std::optional<Request>> SelectionLease::read_versions(std::chrono::milliseconds duration) {
  is_acquired_ = true;
  exchange_requests(std::to_string(duration.count()));
  Request conditions;
  for (Batch& batch : batches_) {
    if (is_refusal(batch.reply.status.code)) {
      batch.reply = execute_with_retries(batch.session, batch.request);
    }
    if (!batch.reply.is_ok()) {
      return batch.reply.status;
    }
    for (std::size_t index = 0; index < batch.reads.size(); ++index) {
      const Operation& read = batch.reads[index];
      const std::string version = batch.reply.results[index + 1].value.value_or("");
      if (read.kind == OperationKind::GetKeyPrefixVersion &&
          !is_prefix_version_of_table(version, shards_)) {
        return std::optional<Request>();
      }
      conditions.add_operation({read.kind == OperationKind::GetVersion
                                    ? OperationKind::RequireVersion
                                    : OperationKind::RequireKeyPrefixVersion,
                                read.key, read.field, version, id_});
    }
  }
  return std::optional(std::move(conditions));
}

void SelectionLease::release_records() {
  if (std::exchange(is_acquired_, false)) {
    exchange_requests("");
  }
}

void SelectionLease::exchange_requests(const std::string& duration_ms) {
  std::size_t pending_count = batches_.size();
  for (Batch& batch : batches_) {
    batch.request = Request();
    // K5 applies to a request that starts with a prefix. Under G4, a renewal would wait for the
    // writes that wait for this lease.
    batch.request.add_operation({OperationKind::GetKeyPrefixVersion, batch.reads.front().key,
                                 unused_key_prefix, duration_ms, id_});
    for (Operation read : batch.reads) {
      read.value = duration_ms;
      batch.request.add_operation(read);
    }
    batch.session.submit_request(batch.request.permit_reserved_keys(), [&](Reply reply) {
      batch.reply = std::move(reply);
      --pending_count;
    });
  }
  while (pending_count > 0) {
    client_.poll_events(retry_interval);
  }
}

}  // namespace tandemkv
