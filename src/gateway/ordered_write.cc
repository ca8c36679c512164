#include "gateway/ordered_write.h"

#include <optional>
#include <utility>

#include "gateway/guarded_request.h"
#include "gateway/merged_writes.h"
#include "gateway/waiting_pops.h"

namespace tandemkv::gateway {
namespace {

// A keyed write whose records change after this many previews runs without its guard.
constexpr int max_conflict_count = 3;

// An addition takes nothing from a blocked pop, so it proceeds after this time instead of failing.
Instant get_ordering_deadline(const ProcedureContext& context) {
  return context.get_time() + context.environment.request_timeout / 4;
}

// Executes the request of plan behind guard. Returns nothing, and has no effect, if it must be
// repeated. conflict_count counts the repeats that other writes have caused.
Task<std::optional<Reply>> execute_guarded(ProcedureContext& context, const Plan& plan,
                                           Request guard, int& conflict_count) {
  const std::size_t guard_size = guard.get_operations().size();
  if (guard_size > 0 && plan.has_idempotency_key && conflict_count < max_conflict_count &&
      can_run_merged(plan)) {
    // In the request itself, the guard would change the fingerprint and store its failure (I1).
    WriteMerge merge{.writes = {&plan}, .conditions = std::move(guard)};
    MergedWrites writes(context, std::move(merge));
    Reply reply = co_await writes.run_request();
    const ErrorCode code = reply.status.code;
    if (code == ErrorCode::ConditionFailed || code == ErrorCode::Conflict) {
      if (code == ErrorCode::Conflict || reply.failed_operation_index >= guard_size) {
        ++conflict_count;
      }
      co_return std::nullopt;
    }
    if (code == ErrorCode::Ok) {
      co_return reply;
    }
    if (code != ErrorCode::InvalidArgument) {
      throw RequestFailure{reply.status};
    }
  } else if (!plan.has_idempotency_key &&
             guard_size + plan.operation_count <= max_operation_count) {
    guard.add_operations(plan.request);
    Reply reply = co_await context.execute_request(std::move(guard), plan.is_plain_write());
    if (reply.status.code == ErrorCode::ConditionFailed &&
        reply.failed_operation_index < guard_size) {
      co_return std::nullopt;
    }
    remove_guard_results(reply, guard_size);
    co_return reply;
  }
  co_return co_await context.execute_request(plan.request, plan.is_plain_write());
}

}  // namespace

// A removal keeps its turn from the read of the blocked pops to its own end, so that no addition of
// this gateway makes its guard fail.
Task<Reply> run_ordered_write(ProcedureContext& context, const Plan& plan) {
  WaitingPops& pops = context.environment.waiting_pops;
  WaitingPops::AffectedKeys affected = pops.find_affected_keys(plan.request);
  WaitQueue::Waiter waiter(context, WaitQueue::ResourceKind::Record, affected.keys,
                           {.is_shared = !affected.may_remove_items});
  std::optional<Reply> reply;
  if (affected.may_remove_items) {
    co_await waiter.require_turn(context.deadline);
    const Instant deadline = context.get_time() + context.environment.request_timeout;
    for (int conflict_count = 0; !reply;) {
      if (context.get_time() >= deadline) {
        throw make_unserved_failure();
      }
      co_await pops.require_served_pops(context, affected.keys);
      reply = co_await execute_guarded(context, plan, pops.make_item_guard(affected.keys),
                                       conflict_count);
    }
  } else {
    co_await waiter.wait_for_turn(get_ordering_deadline(context));
    reply = co_await context.execute_request(plan.request, plan.is_plain_write());
  }
  context.affected_keys = std::move(affected.keys);
  co_return std::move(*reply);
}

Task<> finish_ordered_write(ProcedureContext& context) {
  co_await context.environment.waiting_pops.serve_blocked_pops(context, context.affected_keys,
                                                               get_ordering_deadline(context));
}

}  // namespace tandemkv::gateway
