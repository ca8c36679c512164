#include "wire/request_checksum.h"

#include <algorithm>

#include "common/checksum.h"

namespace tandemkv {
namespace {

std::uint64_t add_id(std::uint64_t seed, const RequestId& id) {
  return extend_seed(seed, {id.client.creation_time_us, id.client.random_bits, id.sequence});
}

}  // namespace

std::uint32_t compute_request_checksum(const ClientRequest& request) {
  std::uint64_t seed = extend_seed(
      add_id(to_integer(request.epoch), request.id),
      {to_integer(request.dependency.term), request.dependency.index, request.watermark,
       request.fence_bound, static_cast<std::uint64_t>(request.unused_lease_id),
       request.is_read_only ? 1U : 0U, request.collects_outcomes ? 1U : 0U,
       request.leading_operation_count, request.participants.size(), request.transactions.size()});
  for (const ShardId participant : request.participants) {
    seed = extend_seed(seed, {to_integer(participant)});
  }
  for (const TransactionId& transaction : request.transactions) {
    seed = add_id(extend_seed(seed, {to_integer(transaction.decider)}), transaction.request);
  }
  seed = request.part_outcomes.empty() ? seed : compute_checksum(request.part_outcomes, seed);
  return std::max(static_cast<std::uint32_t>(compute_checksum(request.operations, seed)), 1U);
}

}  // namespace tandemkv
