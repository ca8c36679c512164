#include "replication/request_validation.h"

#include <absl/algorithm/container.h>

#include "common/check.h"
#include "common/keys.h"
#include "execution/footprint.h"
#include "wire/operations.h"

namespace tandemkv {
namespace {

constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
// Epochs advance by one per election, so no real one comes near this and none can overflow.
constexpr Epoch max_epoch{std::uint64_t{1} << 48};
// An expired id raises the floor of all later ids (R7), which therefore needs room above it.
constexpr std::uint64_t max_creation_time_us = std::uint64_t{1} << 62;

Status validate_operations(const ClientRequest& request, const ClusterConfig& config,
                           Operations operations) {
  std::string_view previous_key;
  for (const Operation& operation : operations) {
    if (operation.key != previous_key && request.shard != config.get_metadata_shard() &&
        get_key_shard(operation.key, config.shard_count) != request.shard) {
      return make_error(invalid, "key {} is not in shard {}", quote_bytes(operation.key),
                        request.shard);
    }
    previous_key = operation.key;
  }
  if ((request.kind == RequestKind::CausalRead || request.kind == RequestKind::StrongRead) &&
      has_mutation(operations)) {
    return make_error(invalid, "a read request holds a mutation");
  }
  return request.kind == RequestKind::CausalWrite
             ? check_strong_only_fields(operations, config.strong_only_fields)
             : Status{};
}

}  // namespace

Status validate_request(const ClientRequest& request, const ClusterConfig& config,
                        std::vector<Operation>& operations) {
  using enum RequestKind;
  const RequestKind kind = request.kind;
  if (kind < CausalRead || kind > DiscardResults || request.epoch > max_epoch) {
    return make_error(invalid, "request kind={} or epoch={} is out of range", kind, request.epoch);
  }
  if (request.id.client.creation_time_us > max_creation_time_us) {
    return make_error(invalid, "creation_time_us={} of the client id is out of range",
                      request.id.client.creation_time_us);
  }
  const auto is_data_shard = [&](ShardId shard) { return shard < config.get_metadata_shard(); };
  const auto has_decider = [&](const TransactionId& id) { return is_data_shard(id.decider); };
  if (!absl::c_all_of(request.participants, is_data_shard) ||
      !absl::c_all_of(request.transactions, has_decider) ||
      (kind >= Prepare && kind <= AbortTransaction && request.transactions.size() != 1) ||
      // A witness record with a transaction is replayed as a prepare (F2).
      (kind == StrongWrite && !request.transactions.empty()) ||
      (!request.participants.empty() && kind != StrongWrite && kind != Witness)) {
    return make_error(invalid, "the transaction of a request of kind={} is malformed", kind);
  }
  if (!has_operations(kind)) {
    return {};
  }
  Status status = decode_operations(request.operations, operations);
  return status.is_ok() ? validate_operations(request, config, operations) : status;
}

}  // namespace tandemkv
