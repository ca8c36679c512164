#pragma once

// The option --merge-writes: consecutive writes of a pipeline run as one atomic request. If that
// has no effect, they run again one by one, so each gets its own error.
//
// If it times out, no command can be answered until its outcome is known: INDETERMINATE would let
// the later writes take effect behind the first, and ABORTED could be false (L2).

#include <cstddef>
#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "gateway/plan.h"
#include "gateway/procedure.h"

namespace tandemkv::gateway {

struct WriteMerge {
  std::vector<const Plan*> writes;
  std::size_t plan_count = 0;  // Includes those between the writes that only reply, such as MULTI.
  std::string decider_key;
  Request conditions;  // If one is false, the writes have no effect, and use no idempotency key.
};

// Whether MergedWrites can run plan.
bool can_run_merged(const Plan& plan);

// written_shard has just applied the write before plans. Only the decider's answer can leave the
// outcome unknown, so it is that shard: an outage that began earlier then withholds no reply.
std::optional<WriteMerge> select_write_merge(const std::deque<Plan>& plans, ShardId written_shard,
                                             const WaitingPops& waiting_pops);

// Runs the writes of a merge as one request.
class MergedWrites {
 public:
  MergedWrites(ProcedureContext& context, WriteMerge merge)
      : context_(context), merge_(std::move(merge)) {}

  // A success has the results of the plans' operations. Any error but Indeterminate has no effect.
  // After InvalidArgument, only a plan's own request can tell its outcome.
  Task<Reply> run_request();
  // Turns the reply of the request into the one that run_request returns.
  void remove_added_results(Reply& reply) const;

 private:
  // Adds the claims of the idempotency keys, and conditions under which their outcomes are right.
  Task<> add_previewed_claims(const Request& writes, Request& request);

  ProcedureContext& context_;
  const WriteMerge merge_;
  std::size_t operation_count_ = 0;  // Of the plans. They are the last of each request.
};

}  // namespace tandemkv::gateway
