#include "shard/request/request_validation.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "cluster/map_record.h"
#include "common/check.h"
#include "common/config_keys.h"
#include "common/keys.h"
#include "data/footprint.h"
#include "wire/key_scan.h"
#include "wire/operations.h"
#include "wire/subscriptions.h"

namespace tandemkv {
namespace {

constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
// These are added to the wall time in ms, and no correct client reaches them: epochs advance by one
// per election, and the second is 70,000 years.
constexpr std::uint64_t epoch_allowance = std::uint64_t{1} << 32;
constexpr std::uint64_t creation_time_allowance_ms = std::uint64_t{1} << 51;
constexpr std::uint64_t max_clock_difference_ms = std::uint64_t{1} << 42;  // 139 years.
constexpr std::uint64_t max_sequence = std::uint64_t{1} << 62;

Status validate_key_scan(const ClientRequest& request, const ShardTable& shards,
                         const Operation& operation) {
  const Result<ScanCursor> start = find_scan_start(operation, shards);
  if (start.is_ok() &&
      (!shards.has_data_shard(request.shard) ||
       !shards.get_initial_range(request.shard).has_hash(start->first_hash) ||
       (request.kind != RequestKind::CausalRead && request.kind != RequestKind::StrongRead))) {
    return make_error(invalid, "a key scan must be a read of shard {}",
                      shards.get_hash_shard(start->first_hash));
  }
  return start.get_status();
}

Status validate_operations(const ClientRequest& request, const ClusterConfig& config,
                           const ShardTable& shards, Operations operations) {
  if (operations.front().kind == OperationKind::ScanKeys) [[unlikely]] {
    return validate_key_scan(request, shards, operations.front());
  }
  const bool is_read =
      request.kind == RequestKind::CausalRead || request.kind == RequestKind::StrongRead;
  std::string_view previous_key;
  for (const Operation& operation : operations) {
    if (operation.key != previous_key && !shards.may_route_key(request.shard, operation.key)) {
      return make_error(invalid, "key {} is not in shard {}", quote_bytes(operation.key),
                        request.shard);
    }
    if (operation.key.starts_with(result_record_prefix)) [[unlikely]] {
      return make_error(invalid, "key {} has a reserved prefix", quote_bytes(operation.key));
    }
    // G3: it would exempt the mutations of a request with a log entry from every test of them.
    if (operation.kind == OperationKind::Preview && !is_read) [[unlikely]] {
      return make_error(invalid, "a request of kind={} cannot be a preview", request.kind);
    }
    previous_key = operation.key;
  }
  if ((is_read || request.is_read_only) && has_mutation(operations)) {
    return make_error(invalid, "a read request holds a mutation");
  }
  if (request.shard == config.get_metadata_shard()) [[unlikely]] {
    return validate_map_write(operations, shards);
  }
  return request.kind == RequestKind::CausalWrite
             ? check_strong_only_fields(operations, config.strong_only_fields)
             : Status{};
}

// T6. The part of a shard is the only holder of the transaction's lock there.
bool has_valid_part_list(const ClientRequest& request) {
  const std::vector<TransactionId>& parts = request.transactions;
  const auto is_local = [&](const TransactionId& part) { return part.decider == request.shard; };
  return parts.size() <= 1 ||
         (parts.size() <= max_listed_part_count && parts.front().request.sequence != 0 &&
          absl::c_count_if(parts, is_local) == 1 &&
          absl::c_find_if(parts, is_local)->request == request.id);
}

// The table may lack a child. See names_unknown_shard.
bool may_be_data_shard(ShardId shard, const ShardTable& table) {
  return shard != table.get_metadata_shard() && to_integer(shard) <= max_shard_count;
}

// If the shard does not exist, T4 could never release the lock.
bool names_unknown_shard(const ClientRequest& request, std::uint32_t id_count) {
  const auto is_unknown = [&](ShardId shard) { return to_integer(shard) >= id_count; };
  return std::ranges::any_of(request.participants, is_unknown) ||
         std::ranges::any_of(request.transactions, is_unknown, &TransactionId::decider);
}

// T4 keeps the list, and sends one request for each item.
bool has_valid_participants(const ClientRequest& request, const ShardTable& table) {
  if (request.participants.empty() || request.participants.size() >= max_shard_count) {
    return request.participants.empty();
  }
  absl::InlinedVector<ShardId, 8> shards(request.participants.begin(), request.participants.end());
  shards.push_back(request.shard);
  absl::c_sort(shards);
  return absl::c_adjacent_find(shards) == shards.end() &&
         absl::c_all_of(shards, [&](ShardId shard) { return may_be_data_shard(shard, table); });
}

}  // namespace

Status validate_request(const ClientRequest& request, const ClusterConfig& config,
                        const ShardTable& shards, std::vector<Operation>& operations,
                        std::uint32_t known_id_count) {
  using enum RequestKind;
  operations.clear();  // Those of an earlier request may point to freed bytes.
  const RequestKind kind = request.kind;
  if (kind < CausalRead || kind > ReadTime) {
    return make_error(invalid, "request kind={} is out of range", kind);
  }
  if (!shards.has_shard(request.shard)) [[unlikely]] {
    return {ErrorCode::Unavailable, {}};
  }
  if (!has_valid_participants(request, shards)) {
    return make_error(invalid, "the {} participants of a request are not distinct other shards",
                      request.participants.size());
  }
  const auto has_decider = [&](const TransactionId& id) {
    return may_be_data_shard(id.decider, shards);
  };
  if (request.transactions.size() > max_transaction_id_count ||
      (request.max_lock_wait_ms != 0 && request.view.is_set()) ||
      request.cancel_mode > CancelMode::Wound ||
      (request.leading_operation_count != 0 && request.transactions.size() < 2) ||
      !absl::c_all_of(request.transactions, has_decider) ||
      (kind == Prepare && request.transactions.empty()) ||
      ((kind == Prepare || kind == Witness) && !has_valid_part_list(request)) ||
      ((kind == CommitTransaction || kind == AbortTransaction) &&
       request.transactions.size() != 1) ||
      // A witness record with a transaction is replayed as a prepare (F2).
      (kind == StrongWrite && !request.transactions.empty()) ||
      (!request.participants.empty() && kind != StrongWrite && kind != Witness)) {
    return make_error(invalid, "the transaction of a request of kind={} is malformed", kind);
  }
  if (names_unknown_shard(request, std::max(known_id_count, shards.get_id_count()))) [[unlikely]] {
    return {ErrorCode::Conflict, {}};
  }
  if (kind == Subscribe) [[unlikely]] {
    return validate_subscription_update(request, shards);
  }
  if (!has_operations(kind)) {
    return {};
  }
  Status status = decode_operations(request.operations, operations);
  return status.is_ok() ? validate_operations(request, config, shards, operations) : status;
}

Status check_request_counters(const ClientRequest& request, std::int64_t wall_time_ms,
                              std::optional<Epoch> known_epoch) {
  std::uint64_t creation_time_us = request.id.client.creation_time_us;
  std::uint64_t sequence = std::max(request.id.sequence, request.watermark);
  // T4 sends these ids in requests. One that the decider refused would keep its lock for ever.
  for (const TransactionId& transaction : request.transactions) {
    creation_time_us = std::max(creation_time_us, transaction.request.client.creation_time_us);
    sequence = std::max(sequence, transaction.request.sequence);
  }
  const auto now_ms = static_cast<std::uint64_t>(std::max<std::int64_t>(wall_time_ms, 0));
  const auto refuse_value = [](std::string_view name, std::uint64_t value, std::uint64_t limit) {
    return make_error(value - limit > max_clock_difference_ms ? invalid : ErrorCode::Overloaded,
                      "{}={} exceeds the present limit of {}", name, value, limit);
  };
  if (const std::uint64_t limit =
          known_epoch ? to_integer(std::max(*known_epoch, get_max_untrusted_epoch(wall_time_ms)))
                      : now_ms + epoch_allowance;
      to_integer(request.epoch) > limit) {
    return refuse_value("epoch", to_integer(request.epoch), limit);
  }
  if (const std::uint64_t limit = now_ms + creation_time_allowance_ms;
      creation_time_us / 1000 > limit) {
    return refuse_value("a client id's creation_time_ms", creation_time_us / 1000, limit);
  }
  return sequence > max_sequence
             ? make_error(invalid, "sequence or watermark={} exceeds max_sequence={}", sequence,
                          max_sequence)
             : Status{};
}

}  // namespace tandemkv
