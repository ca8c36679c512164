#include "client/session_scheduler.h"

#include <utility>

#include "client/condition_message.h"
#include "client/session_token.h"
#include "client/validated_read.h"
#include "common/check.h"
#include "common/instrumentation.h"

namespace tandemkv {

SessionScheduler::SessionScheduler(ClientContext& context, ShardRouter& router, ShardCaller& caller,
                                   RequestIds& ids)
    : context_(context),
      router_(router),
      caller_(caller),
      planner_(context),
      tracker_(context, router, caller, *this),
      coordinator_(context, router, caller, ids) {}

SessionScheduler::SessionState& SessionScheduler::get_session(SessionId id) {
  SessionState*& session = sessions_[id];
  if (session == nullptr) {
    session = &session_pool_.acquire_slot([](SessionState& /*slot*/, std::size_t /*index*/) {});
    session->id = id;
    session->is_closed = false;
  }
  return *session;
}

void SessionScheduler::release_if_idle(SessionState& session) {
  if (session.tasks.empty() && !session.dependency.is_set() && !session.fast_completion.is_set() &&
      session.unresolved_task == nullptr &&
      (session.is_closed ||
       (session.lost_writes.empty() && session.undelivered_interruptions.empty()))) {
    if (session.is_closed) {
      required_terms_.erase(session.id);
    }
    session.lost_writes = {};
    session.undelivered_interruptions.clear();
    sessions_.erase(session.id);
    session_pool_.release_slot(session);
  }
}

void SessionScheduler::require_term(SessionId id, const ServedTerm& served) {
  required_terms_.erase(id);
  if (served.is_set()) {
    required_terms_[id] = served;
  }
}

void SessionScheduler::close_session(SessionId id) {
  if (const auto found = sessions_.find(id); found != sessions_.end()) {
    found->second->is_closed = true;
    release_if_idle(*found->second);
  } else {
    required_terms_.erase(id);
  }
}

void SessionScheduler::acknowledge_reply(SessionId id, RequestNumber number) {
  if (const auto found = sessions_.find(id); found != sessions_.end()) {
    std::erase_if(found->second->undelivered_interruptions,
                  [&](const Interruption& interruption) { return interruption.number == number; });
    release_if_idle(*found->second);
  }
}

void SessionScheduler::wake_first_task(SessionState& session) {
  if (!session.tasks.empty() && session.tasks.front().call_count == 0) {
    context_.timers.schedule_now(session.tasks.front().timer);
  }
}

void SessionScheduler::wake_waiting_tasks() {
  for (std::size_t index = 0; index < task_pool_.get_slot_count(); ++index) {
    if (QueuedTimer& timer = task_pool_.get_slot(index).timer; timer.is_linked()) {
      context_.timers.schedule_now(timer);
    }
  }
}

void SessionScheduler::submit_request(SessionId session, RequestNumber number, Request request,
                                      std::optional<ShardId> fixed_shard, ReplyCallback callback,
                                      Delivery delivery, const PlanOptions& options) {
  Task& task = create_task(session, number, std::move(callback), delivery,
                           request.get_timeout().value_or(context_.options.default_timeout));
  if (!request.get_conflict_retry()) {
    task.retry_deadline = {};
  }
  task.plan.options = options;
  // A refused request needs its plan too, which says whether it is a write (L2).
  if (Status status = planner_.plan_request(request, fixed_shard, task.plan); !status.is_ok()) {
    task.reply.status = std::move(status);
  }
  if (task.reply.is_ok()) {
    task.request = std::move(request);
  }
  enqueue_task(task);
}

void SessionScheduler::submit_flush(SessionId session, RequestNumber number, ReplyCallback callback,
                                    Delivery delivery) {
  enqueue_task(create_task(session, number, std::move(callback), delivery,
                           context_.options.default_timeout));
}

void SessionScheduler::refuse_request(SessionId session, RequestNumber number, Status error,
                                      ReplyCallback callback, Delivery delivery) {
  Task& task =
      create_task(session, number, std::move(callback), delivery, context_.options.default_timeout);
  task.reply.status = std::move(error);
  task.plan.has_mutation = true;
  enqueue_task(task);
}

SessionScheduler::Task& SessionScheduler::create_task(SessionId session, RequestNumber number,
                                                      ReplyCallback callback, Delivery delivery,
                                                      std::chrono::milliseconds timeout) {
  Task& task = task_pool_.acquire_slot([this](Task& slot, std::size_t /*index*/) {
    slot.timer.callback = [this, &slot] {
      if (slot.refusal_count == 0) {
        advance_task(slot);
      } else if (!repeat_refused_part(slot)) {
        finish_task(slot);
      }
    };
  });
  ++unanswered_count_;
  task.session = &get_session(session);
  task.number = number;
  task.callback = callback ? std::move(callback) : [](const Reply& /*reply*/) {};
  task.is_admitted = false;
  task.is_indeterminate = false;
  task.attempts = {};
  task.refused_parts.clear();
  task.is_repeating_parts = false;
  task.part_result_bytes = 0;
  task.refusal_count = 0;
  task.delivery = delivery;
  if (timeout.count() <= 0 || timeout > max_request_timeout) {
    task.reply.status = make_error(ErrorCode::InvalidArgument, "timeout is {} ms; expected 1 to {}",
                                   timeout.count(), max_request_timeout.count());
    timeout = context_.options.default_timeout;
  } else if (unanswered_count_ > context_.options.max_pending_request_count) {
    task.reply.status =
        make_error(ErrorCode::Overloaded, "the client has reached max_pending_request_count={}",
                   context_.options.max_pending_request_count);
  }
  task.submission_time = context_.get_time();
  task.deadline = std::chrono::floor<TimerQueue::Resolution>(task.submission_time + timeout);
  task.retry_deadline = task.deadline - Duration(timeout) / 8;
  return task;
}

void SessionScheduler::enqueue_task(Task& task) {
  if (task.session->tasks.empty() || task.reply.status.code == ErrorCode::Overloaded ||
      context_.is_closed) {
    context_.timers.schedule_now(task.timer);
  } else {
    context_.timers.schedule_at(task.timer, task.deadline);
  }
  queued_count_ += task.session->tasks.empty() ? 0 : 1;
  task.session->tasks.push_back(task);
  for (Interruption& interruption : task.session->undelivered_interruptions) {
    COVER_BRANCH("L2_submitted_before_delivery");
    if (context_.get_time() >= interruption.warning_time) {
      interruption.warning_time = Instant::max();
      get_warning_handler(context_.options)(fmt::format(
          "all requests of session {} fail until the program reads the error of request {} or of a "
          "later one",
          task.session->id, interruption.number));
    }
    mark_follower(task, interruption);
  }
}

// Runs when task becomes the first of its session, when a wait ends, and at its deadline.
void SessionScheduler::advance_task(Task& task) {
  SessionState& session = *task.session;
  const bool is_first = &session.tasks.front() == &task;
  if (task.reply.is_ok() && has_outdated_plan(task)) [[unlikely]] {
    plan_task_again(task);
  }
  // N4. A write whose cluster is gone is never resolved, so waiting for it would hide the cause.
  if (task.reply.is_ok() && needs_resolution(task)) [[unlikely]] {
    task.reply.status = context_.replacement_error;
  }
  if (!task.reply.is_ok()) {
    finish_task(task);
  } else if (is_first && !session.lost_writes.empty()) {
    fail_task(task, {ErrorCode::RolledBack, {}});
  } else if (!context_.rollback_error.is_ok()) {
    fail_task(task, context_.rollback_error);
  } else if (context_.is_closed) {
    fail_task(task, {ErrorCode::Unavailable, "the client was closed"});
  } else if (!required_terms_.empty() && is_first && !verify_required_term(task)) {
    return;
  } else if (context_.get_time() >= task.deadline) {
    fail_task(task, {ErrorCode::Unavailable,
                     session.unresolved_task != nullptr
                         ? "the request timed out behind an indeterminate write of its session"
                         : "the request timed out before it was sent"});
  } else if (!is_first) {
    context_.timers.schedule_at(task.timer, task.deadline);
  } else if (needs_resolution(task)) {
    await_resolution(task);
  } else if (!admit_task(task)) {
    finish_task(task);
  } else if (needs_barrier(task)) {
    start_barrier(task);
  } else if (task.plan.kind == RequestKind::Flush) {
    finish_task(task);
  } else {
    start_calls(task);
  }
}

// N6. A copy that has not reached the term looks like a lagging replica, so the request times out.
bool SessionScheduler::verify_required_term(Task& task) {
  constexpr Duration check_interval = std::chrono::milliseconds(1);
  const auto item = required_terms_.find(task.session->id);
  if (item == required_terms_.end()) {
    return true;
  }
  const ServedTerm served = item->second;
  const std::optional<bool> is_present = router_.verify_term(served);
  const Instant now = context_.get_time();
  if (is_present.value_or(false)) {
    required_terms_.erase(task.session->id);
    return true;
  }
  if (!is_present.has_value() && !context_.replacement_error.is_ok()) {
    fail_task(task, context_.replacement_error);
  } else if (is_present.has_value() || now >= task.deadline) {
    fail_task(task,
              make_error(is_present ? ErrorCode::InvalidArgument : ErrorCode::Unavailable,
                         "the cluster {} replaced by a copy from before the session token: no "
                         "replica of shard {} has shown the token's leader of term {}",
                         is_present ? "was" : "is unreachable, or was", served.shard, served.term));
  } else {
    const Duration delay = std::max(check_interval, (now - task.submission_time) / 8);
    context_.timers.schedule_at(task.timer, std::min(task.deadline, now + delay));
  }
  return false;
}

// SP4. Precondition: no attempt of the old plan can take effect.
void SessionScheduler::plan_task_again(Task& task) {
  COVER_BRANCH("SP8_request_planned_again");
  task.plan = {.options = task.plan.options};
  task.validation.reset();
  task.refused_parts.clear();
  task.is_repeating_parts = false;
  task.part_result_bytes = 0;
  task.reply.status = planner_.plan_request(task.request, std::nullopt, task.plan);
}

// B2: once per request, and before its barrier and all of its parts, so a refusal wastes no work.
bool SessionScheduler::admit_task(Task& task) {
  if (task.plan.kind == RequestKind::Flush || std::exchange(task.is_admitted, true)) {
    return true;
  }
  const auto admit_to_shard = [&](ShardId shard) {
    Status status = caller_.admit_request(shard, task.submission_time, task.deadline);
    if (!status.is_ok()) [[unlikely]] {
      task.reply.status = std::move(status);
    }
    return task.reply.is_ok();
  };
  return task.plan.parts.empty()
             ? admit_to_shard(task.plan.shard)
             : std::ranges::all_of(task.plan.parts, admit_to_shard, &RequestPart::shard);
}

// R5: a write of unknown outcome could still take effect after task.
bool SessionScheduler::needs_resolution(const Task& task) {
  const Task* unresolved_task = task.session->unresolved_task;
  if (unresolved_task == nullptr) {
    return false;
  }
  // With two tables, different shards can have the same key.
  return task.plan.kind != RequestKind::CausalRead ||
         task.plan.split_count != unresolved_task->plan.split_count ||
         task.plan.uses_shard(unresolved_task->plan.shard) ||
         std::ranges::any_of(unresolved_task->plan.parts, [&](const RequestPart& part) {
           return task.plan.uses_shard(part.shard);
         });
}

// H6. The cancellation of the write keeps the router's knowledge of its shard current.
void SessionScheduler::await_resolution(Task& task) {
  constexpr Duration check_interval = std::chrono::milliseconds(100);
  const RequestPlan& plan = task.session->unresolved_task->plan;
  ShardId shard = plan.shard;
  for (const RequestPart& part : plan.parts) {
    shard = router_.get_outage(part.shard) > router_.get_outage(shard) ? part.shard : shard;
  }
  if (router_.get_outage(shard) >= get_max_outage(task.deadline - task.submission_time)) {
    fail_task(task, make_error(ErrorCode::Unavailable,
                               "the request follows an indeterminate write of its session, and {}",
                               router_.describe_outage(shard)));
  } else {
    context_.timers.schedule_at(task.timer,
                                std::min(task.deadline, context_.get_time() + check_interval));
  }
}

// R4, T1, E4: only its own shard can tell that an uncommitted dependency has been lost.
bool SessionScheduler::needs_barrier(const Task& task) const {
  if (!task.session->dependency.is_set()) {
    return false;
  }
  if (task.plan.kind == RequestKind::Flush) {
    return true;
  }
  // SP8: the written key may now be in a child, where even a read would miss a loss.
  if (task.session->dependency_split_count < task.plan.split_count) {
    return true;
  }
  if (task.plan.kind == RequestKind::CausalRead) {
    return false;
  }
  if (task.plan.is_transaction()) {
    return !coordinator_.can_carry_dependency(task.plan, task.attempts,
                                              task.session->dependency_shard);
  }
  return task.plan.shard != task.session->dependency_shard || task.plan.parts.size() > 1;
}

void SessionScheduler::start_barrier(Task& task) {
  task.call_count = 1;
  tracker_.flush_dependency(task.session->dependency_shard, task.session->dependency, task.deadline,
                            [this, &task](const Status& status) {
                              task.call_count = 0;
                              task.reply.status = status;
                              advance_task(task);
                            });
}

void SessionScheduler::start_calls(Task& task) {
  const RequestPlan& plan = task.plan;
  task.reply.results.resize(plan.operation_count);
  task.dependency = task.session->dependency;
  if (plan.is_transaction()) {
    task.call_count = 1;
    coordinator_.start_transaction(
        {plan, task.reply, task.attempts, task.deadline, task.is_indeterminate,
         task.session->dependency_shard, task.dependency},
        [this, &task](const CallResult& result) { handle_result(task, nullptr, result); });
  } else if (plan.parts.empty()) {
    start_part(task, plan.shard, task.request.get_encoded_operations(), nullptr);
  } else {
    if (plan.validates_versions && !task.validation) [[unlikely]] {
      task.validation = std::make_unique<ReadValidation>(ReadValidation{plan_version_reads(plan)});
    }
    for (const RequestPart& part : task.validation ? task.validation->parts : plan.parts) {
      start_part(task, part.shard, part.operations, &part);
    }
  }
}

void SessionScheduler::start_part(Task& task, ShardId shard, std::string_view operations,
                                  const RequestPart* part) {
  SessionState& session = *task.session;
  ClientRequest request{.kind = task.plan.kind, .shard = shard, .operations = operations};
  request.settings_version_bound = task.plan.options.settings_version_bound;
  if (session.dependency_shard == shard) {
    request.dependency = session.dependency;
  }
  if (session.fast_completion_shard == shard) {
    request.fast_completion = std::exchange(session.fast_completion, {});
  }
  ++task.call_count;
  const CallOptions options{.is_task_indeterminate = &task.is_indeterminate};
  // std::function stores two pointers without an allocation, but not three.
  if (part == nullptr) {
    caller_.start_call(
        std::move(request), task.deadline,
        [this, &task](const CallResult& result) { handle_result(task, nullptr, result); }, options);
  } else {
    caller_.start_call(
        std::move(request), task.deadline,
        [this, &task, part](const CallResult& result) { handle_result(task, part, result); },
        options);
  }
}

// B2. The other parts may have filled the node's memory, and would do so in every attempt.
bool SessionScheduler::repeat_refused_part(Task& task) {
  // A refused part may have an earlier failed operation. Any other error is final.
  const ErrorCode code = task.reply.status.code;
  if (task.refused_parts.empty() || (code != ErrorCode::Ok && code != ErrorCode::ConditionFailed &&
                                     code != ErrorCode::InvalidArgument)) {
    return false;
  }
  if (context_.is_closed) {
    task.reply = {.status = {ErrorCode::Unavailable, "the client was closed"}};
    return false;
  }
  COVER_BRANCH("B2_refused_part_repeated");
  const RequestPart* const part = task.refused_parts.back();
  task.refused_parts.pop_back();
  task.is_repeating_parts = true;
  start_part(task, part->shard, part->operations, part);
  return true;
}

// B2. Concurrent large reads would otherwise all fail, each after it has received most of its
// results. One that has received little fails early.
bool SessionScheduler::postpone_refused_part(Task& task, const RequestPart& part) {
  if (task.part_result_bytes <= max_usual_request_bytes) {
    return false;
  }
  const Instant retry_time = context_.get_time() + context_.draw_retry_delay(task.refusal_count++);
  if (retry_time >= task.deadline - (task.deadline - task.submission_time) / 8) {
    return false;
  }
  task.refused_parts.push_back(&part);
  task.call_count = 0;
  context_.timers.schedule_at(task.timer, retry_time);
  return true;
}

void SessionScheduler::handle_result(Task& task, const RequestPart* part,
                                     const CallResult& result) {
  if (!result.is_final) {
    task.is_indeterminate = true;
    if (task.plan.has_mutation) {
      task.session->unresolved_task = &task;
    }
    answer_caller(task, {.status = result.status});
    return;
  }
  if (result.status.code == ErrorCode::RolledBack) {
    tracker_.resolve_term(result.reply.shard, {task.dependency.term, result.reply.index});
  } else if (result.status.is_ok() && task.callback && task.plan.has_mutation) {
    track_write(task, result.reply);
  }
  if (task.is_repeating_parts && result.status.code == ErrorCode::Overloaded &&
      postpone_refused_part(task, *part)) {
    return;
  }
  task.part_result_bytes += result.reply.result.size();
  if (task.validation) [[unlikely]] {
    task.validation->has_version_changed |= has_version_changed(*part, result);
  }
  task.refusal_count = 0;
  if (part != nullptr && task.plan.kind == RequestKind::CausalRead &&
      result.status.code == ErrorCode::Overloaded && !task.is_repeating_parts) {
    task.refused_parts.push_back(part);
  } else if (!task.plan.is_transaction()) {
    merge_part_result(task.plan, result,
                      part != nullptr ? part->operation_indexes : std::span<const std::uint32_t>(),
                      task.reply);
    if (task.plan.reserves_results && task.call_count > 1) [[unlikely]] {
      reserve_part_results(*context_.result_budget, *part, 1, task.reply, task.reservation);
    } else {
      task.reservation.reset();
    }
  }
  if (--task.call_count == 0 && !repeat_refused_part(task) && !continue_validation(task) &&
      !retry_task(task)) {
    finish_task(task);
  }
}

// A write whose condition failed has a log entry too, and its reply depends on earlier entries.
void SessionScheduler::track_write(Task& task, const ClientReply& reply) {
  SessionState& session = *task.session;
  const Position position{reply.term, reply.index};
  if (reply.kind == ReplyKind::Executed) {
    session.dependency_shard = reply.shard;
    session.dependency = position;
    session.dependency_split_count = task.plan.split_count;
    tracker_.add_write(reply.shard, {position, session.id, task.number, true});
  } else if (reply.kind == ReplyKind::Fast) {
    task.reply.used_fast_path = true;
    session.fast_completion_shard = reply.shard;
    session.fast_completion = position;
    tracker_.add_write(reply.shard, {position, session.id, task.number, false});
  }
}

bool SessionScheduler::continue_validation(Task& task) {
  constexpr std::uint32_t max_failure_count = 4;
  if (!task.validation) [[likely]] {
    return false;
  }
  ReadValidation& validation = *task.validation;
  if (validation.has_version_changed) {
    COVER_BRANCH("SP8_read_version_changed");
    validation = {.parts = plan_version_reads(task.plan),
                  .failure_count = validation.failure_count + 1};
  } else if (task.reply.is_ok() && !validation.is_second_round) {
    validation.parts = plan_validated_reads(task.plan, task.reply);
    validation.is_second_round = true;
  } else {
    return false;
  }
  // Only locks end the read of records that change during every round trip.
  if (validation.failure_count == max_failure_count) {
    task.validation.reset();
    task.plan.validates_versions = false;
    task.plan.kind = RequestKind::StrongWrite;
  }
  task.reply = {};
  task.refused_parts.clear();
  task.is_repeating_parts = false;
  task.part_result_bytes = 0;
  context_.timers.schedule_now(task.timer);
  return true;
}

bool SessionScheduler::retry_task(Task& task) {
  if (task.reply.status.code != ErrorCode::Conflict) {
    return false;
  }
  if (!task.callback) {
    task.reply.status.code = ErrorCode::Unavailable;  // The resolution of an attempt that failed.
    return false;
  }
  if (has_outdated_plan(task)) {
    task.reply = {};
    context_.timers.schedule_now(task.timer);
    return true;
  }
  const Instant retry_time =
      context_.get_time() + context_.draw_retry_delay(task.attempts.conflict_count++);
  if (retry_time >= task.retry_deadline || context_.is_closed) {
    return false;
  }
  COVER_BRANCH("client_retries_transaction");
  task.reply = {};
  context_.timers.schedule_at(task.timer, retry_time);
  return true;
}

void SessionScheduler::fail_task(Task& task, Status status) {
  task.reply.status = std::move(status);
  finish_task(task);
}

void SessionScheduler::finish_task(Task& task) {
  Reply reply = std::exchange(task.reply, {});
  if (!reply.is_ok()) {
    reply.results = {};
  }
  if (reply.status.code == ErrorCode::ConditionFailed) {
    describe_false_condition(task.request, reply);
  }
  const bool is_indeterminate = reply.status.code == ErrorCode::Indeterminate;
  if (task.callback && !(is_indeterminate && task.plan.has_mutation)) {
    answer_caller(task, std::move(reply));
    release_task(task);
    return;
  }
  SessionState& session = *task.session;
  if (task.callback) {
    session.unresolved_task = &task;
    answer_caller(task, reply);
  }
  if (task.plan.has_mutation) {
    const SessionId id = session.id;
    if (session.unresolved_task == &task) {
      session.unresolved_task = nullptr;
      wake_first_task(session);
      release_if_idle(session);
    }
    reply.request_number = task.number;
    if (reply.status.code == ErrorCode::Overloaded ||
        reply.status.code == ErrorCode::Unauthorized) {
      reply.status.code = ErrorCode::Unavailable;  // The cause stays in the message.
    }
    if (context_.options.on_resolved) {
      context_.options.on_resolved(id, reply);
    }
  }
  release_task(task);
}

void SessionScheduler::record_reply(const Task& task, const Reply& reply) {
  const Instant now = context_.get_time();
  const Duration duration = now - task.submission_time;
  context_.metrics.record_reply(task.plan.kind, reply, duration);
  if (context_.metrics.slow_requests.is_slow(duration)) [[unlikely]] {
    std::string operations = task.request.get_encoded_operations();
    for (const RequestPart& part : task.plan.parts) {
      operations += part.operations;
    }
    const bool is_read = task.plan.is_transaction() && !task.plan.has_mutation;
    context_.metrics.slow_requests.record_request(
        now,
        {.kind = is_read ? RequestKind::StrongRead : task.plan.kind,
         .shard = task.plan.shard,
         .operations = operations},
        fmt::format("returned {} after", get_error_name(reply.status.code)), duration);
  }
}

// Afterward task.session is valid only if task is that session's unresolved_task.
void SessionScheduler::answer_caller(Task& task, Reply reply) {
  SessionState& session = *task.session;
  reply.request_number = task.number;
  const bool is_follower = reply.interrupted_by != 0;
  if (reply.status.code == ErrorCode::RolledBack && !is_follower && !session.lost_writes.empty()) {
    reply.lost_writes = std::exchange(session.lost_writes, {});
    reply.status.message = fmt::format(
        "a failover lost {} earlier causal writes of the session; the request was not "
        "applied",
        reply.lost_writes.size());
  } else if (reply.status.code == ErrorCode::Indeterminate && !task.plan.has_mutation) {
    reply.status.code = ErrorCode::Unavailable;
  }
  // If a follower interrupted too, a session that always has a request queued would never recover.
  if (!is_follower && is_interrupting(reply.status.code, task.plan.has_mutation)) {
    reply.interrupted_by = task.number;
    interrupt_session(task, reply.status.code);
  }
  const bool is_first = &session.tasks.front() == &task;
  task.unlink();
  queued_count_ -= session.tasks.empty() ? 0 : 1;
  if (is_first) {
    wake_first_task(session);
  }
  const SessionId id = session.id;
  --unanswered_count_;
  release_if_idle(session);
  record_reply(task, reply);
  const ReplyCallback callback = std::exchange(task.callback, nullptr);
  if (task.delivery == Delivery::ByHandler && reply.is_interruption()) {
    context_.interruption_handler(id, callback, std::move(reply));
  } else {
    callback(std::move(reply));
  }
}

// task need not be the first: it can time out, or be refused, while an earlier one still runs.
void SessionScheduler::interrupt_session(Task& task, ErrorCode code) {
  SessionState& session = *task.session;
  constexpr Duration warning_delay = std::chrono::seconds(10);
  const Interruption interruption{task.number, code, context_.get_time() + warning_delay};
  for (auto follower = std::next(session.tasks.iterator_to(task)); follower != session.tasks.end();
       ++follower) {
    COVER_BRANCH("L2_queued_behind_interruption");
    mark_follower(*follower, interruption);
  }
  if (task.delivery != Delivery::AtCallback) {
    session.undelivered_interruptions.push_back(interruption);
  }
}

// The task stays queued, so that its reply follows the interrupting one.
void SessionScheduler::mark_follower(Task& task, const Interruption& interruption) {
  CHECK_INVARIANT(task.call_count == 0, "request {} was sent before request {} had its reply",
                  task.number, interruption.number);
  if (task.reply.status.code != ErrorCode::InvalidArgument) {
    task.reply.interrupted_by = interruption.number;
    task.reply.status = interruption.make_follower_error();
  }
}

void SessionScheduler::release_task(Task& task) {
  task.timer.unlink();
  task.plan = {};
  task.validation.reset();
  // Assigning an empty string would keep the buffer.
  const Request request = std::move(task.request);
  task_pool_.release_slot(task);
}

void SessionScheduler::handle_confirmed_write(ShardId shard, const UnconfirmedWrite& write) {
  const auto found = sessions_.find(write.session);
  if (found == sessions_.end()) {
    return;
  }
  SessionState& session = *found->second;
  if (session.dependency_shard == shard && session.dependency == write.position) {
    session.dependency = {};
  }
  if (session.fast_completion_shard == shard && session.fast_completion == write.position) {
    session.fast_completion = {};
  }
  release_if_idle(session);
}

void SessionScheduler::handle_lost_writes(SessionId id, const std::vector<RequestNumber>& numbers) {
  SessionState& session = get_session(id);
  context_.metrics.lost_write_count += numbers.size();
  session.dependency = {};
  session.lost_writes.insert(session.lost_writes.end(), numbers.begin(), numbers.end());
  wake_first_task(session);
  release_if_idle(session);
  if (context_.options.on_lost_writes) {
    context_.options.on_lost_writes(id, numbers);
  }
}

}  // namespace tandemkv
