#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/client_context.h"
#include "client/idempotency.h"
#include "client/shard_caller.h"
#include "tandemkv/request.h"

namespace tandemkv {

// The operations of a request that belong to one shard.
struct RequestPart {
  ShardId shard{};
  std::string operations;
  // In the whole request. The operations of an idempotency key have no result, and index 0.
  std::vector<std::uint32_t> operation_indexes;
  std::uint32_t key_operation_count = 0;  // Those of idempotency keys or versions, which are first.
  // In a transaction: of the first few keys, without those of idempotency keys.
  absl::InlinedVector<std::uint64_t, 2> record_hashes;
};

// What a submission adds to its Request. Every plan of the request has the same values.
struct PlanOptions {
  std::uint64_t settings_version_bound = 0;  // For the ClientRequest of each part.
  bool is_from_reader = false;               // T10: it must defer no cancellation.
  bool is_unlocked_read = false;             // See ClientCore::submit_bounded_request.
};

// A validated request, divided by shard.
struct RequestPlan {
  PlanOptions options;
  RequestKind kind = RequestKind::Flush;  // Of each part, or of a transaction's decider part.
  ShardId shard{};                        // Of the first part.
  bool has_mutation = false;
  bool has_idempotency_key = false;
  bool has_several_keys = false;
  std::uint64_t fingerprint = 0;  // If has_idempotency_key.
  std::size_t operation_count = 0;
  std::size_t split_count = 0;           // Of the table from which it was made.
  std::optional<ShardId> named_decider;  // From Request::set_decider.
  bool retries_conflicts = true;
  bool validates_versions = false;  // See validated_read.h.
  bool reserves_results =
      false;  // The client has a budget, and an operation returns stored values.
  // The part of the result key is first. Empty if the request's own encoding goes to
  // shard unchanged.
  std::vector<RequestPart> parts;
  // I4: a split has made the keyed request invalid. It only reads its keys, and gets this error if
  // they are unused.
  Status refusal;

  // On one shard too, several idempotency keys can need further requests (I1, I3).
  [[nodiscard]] bool is_transaction() const {
    return (parts.size() > 1 || has_several_keys) && kind == RequestKind::StrongWrite;
  }
  [[nodiscard]] bool uses_shard(ShardId other_shard) const;
};

class RequestPlanner {
 public:
  explicit RequestPlanner(const ClientContext& context) : context_(context) {}

  // Returns InvalidArgument if request cannot run.
  // fixed_shard, if set, is the shard of every key.
  Status plan_request(const Request& request, std::optional<ShardId> fixed_shard,
                      RequestPlan& plan);

 private:
  Status assign_shards(const Request& request, std::optional<ShardId> fixed_shard,
                       RequestPlan& plan);
  [[nodiscard]] ShardId get_founding_shard(std::string_view key) const {
    return context_.shards.get_earlier_shard(get_key_hash(key), 0);
  }
  [[nodiscard]] std::size_t count_keys_in_founding_shard(std::string_view key) const;
  [[nodiscard]] bool has_split_separated_keys() const;
  Status split_operations(RequestPlan& plan);

  const ClientContext& context_;
  IdempotencyPlanner idempotency_planner_;
  // Scratch space, one item per operation.
  std::vector<Operation> operations_;
  std::vector<ShardId> shards_;
};

// For a request with idempotency keys. votes holds the encoded PartOutcomes of the other parts.
std::string encode_key_part(const RequestPlan& plan, std::string_view votes);

// The size of the votes that encode_key_part includes. Larger ones make the part fail.
std::size_t get_max_vote_bytes(const RequestPlan& plan);

// I3: returns the request that stores failures, which are encoded PartOutcomes, under all
// idempotency keys of plan. It fails with Duplicate if one of them is in use.
RequestPlan plan_failure_claim(const RequestPlan& plan, std::string_view failures);

// Returns the operations that test the idempotency keys of part, except the first skipped_count.
std::string encode_key_lookup(const RequestPart& part, std::size_t skipped_count);

// Adds copy_count times the results of part in reply to reservation. If budget lacks room, it sets
// reply.status to Overloaded and returns false. It frees the results of a reply that has failed.
bool reserve_part_results(MemoryBudget& budget, const RequestPart& part, std::size_t copy_count,
                          Reply& reply, std::optional<Reservation>& reservation);

// Adds the result of one part to reply, whose results has one item per operation. Of several
// errors, it keeps the most informative. operation_indexes is empty for an undivided request.
void merge_part_result(const RequestPlan& plan, const CallResult& result,
                       std::span<const std::uint32_t> operation_indexes, Reply& reply);

}  // namespace tandemkv
