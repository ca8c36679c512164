#include "gateway/procedure.h"

#include "client/client_core.h"
#include "common/keys.h"
#include "gateway/guarded_request.h"

namespace tandemkv::gateway {
namespace {

// Like the fixed memory of a connection, this is bounded by their number.
constexpr std::size_t max_unchecked_bytes = 4 * kibibyte;

Reply check_execution(Reply reply) {
  if (!reply.is_ok() && !is_rejected(reply)) {
    throw RequestFailure{reply.status};
  }
  return reply;
}

}  // namespace

std::int64_t require_integer(std::string_view text) {
  const std::optional<std::int64_t> value = parse_integer(text);
  if (!value) {
    throw CommandError{std::string(integer_error)};
  }
  return *value;
}

void ProcedureTimers::resume_due_procedures(Instant time) {
  // The limit leaves a procedure that is due again at once to the next iteration.
  for (std::size_t count = waiters_.size(); count > 0 && get_deadline() <= time; --count) {
    ProcedureContext& context = *waiters_.extract(waiters_.begin()).mapped();
    context.timer_.reset();
    context.resumption_.set_value();
  }
}

Task<Reply> ProcedureContext::run_request(Request request, RequestMode mode) {
  std::optional<Reply> reply;
  while (!reply) {
    Future<std::optional<Reply>> future;
    submit_guarded_request(
        environment, state, ++last_request_number_, request, mode,
        [&](std::optional<Reply> result) { future.set_value(std::move(result)); });
    reply = co_await future;
  }
  environment.unresolved_writes.add_write(state, request);
  if (awaits_resolutions && environment.client.has_unresolved_write(state.session)) {
    reply = co_await await_resolution();
    if (is_rejected(*reply)) {
      reply->status = {ErrorCode::Unavailable, "the write timed out, and was not applied"};
    }
  }
  co_return check_execution(std::move(*reply));
}

Task<Reply> ProcedureContext::execute_request(Request request, bool is_plain_write) {
  return run_request(std::move(request),
                     is_plain_write ? RequestMode::PlainWrite : RequestMode::Default);
}

Task<Reply> ProcedureContext::read_without_locks(Request request) {
  return run_request(std::move(request), RequestMode::UnlockedRead);
}

Task<Reply> ProcedureContext::require_success(Request request) {
  Reply reply = co_await execute_request(std::move(request));
  if (!reply.is_ok()) {
    throw RequestFailure{reply.status};
  }
  co_return reply;
}

Reservation ProcedureContext::reserve_bytes(std::size_t byte_count) const {
  if (byte_count > max_unchecked_bytes &&
      environment.memory_budget.is_full_for(MemoryPool::Transactions, byte_count)) {
    throw CommandError{std::string(transaction_memory_error), /*is_final=*/false,
                       /*is_transient=*/true};
  }
  return environment.memory_budget.reserve_bytes(MemoryPool::Transactions, byte_count);
}

Task<> ProcedureContext::wait_until(Instant deadline) {
  timer_ = environment.timers.waiters_.emplace(deadline, this);
  co_await resumption_;
}

void ProcedureContext::wake_up() {
  if (timer_) {
    environment.timers.waiters_.erase(*timer_);
    timer_ = environment.timers.waiters_.emplace(get_time(), this);
  }
}

Procedure& add_procedure(Command& command) {
  Plan& plan = command.plan;
  plan.action = Plan::Action::RunProcedure;
  plan.procedure = std::make_shared<Procedure>();
  for (const std::string_view argument : command.arguments) {
    plan.procedure->arguments.emplace_back(argument);
    plan.byte_count += sizeof(std::string) + argument.size();
  }
  plan.procedure->fingerprint = compute_command_fingerprint(command.arguments);
  return *plan.procedure;
}

}  // namespace tandemkv::gateway
