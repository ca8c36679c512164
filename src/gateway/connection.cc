#include "gateway/connection.h"

#include <algorithm>
#include <utility>

#include "gateway/command_table.h"
#include "gateway/pipeline_merge.h"

namespace tandemkv::gateway {
namespace {

// Beyond either limit, the connection is not read.
constexpr std::size_t max_queued_plan_count = 256;
constexpr std::size_t max_queued_plan_bytes = mebibyte;
// Part of the fixed memory of a connection.
constexpr std::size_t unreserved_plan_bytes = 4 * kibibyte;
// An interrupted plan holds no request. The whole pipeline should fit, so that its end is seen.
constexpr std::size_t max_interrupted_plan_count = 16384;
// After a merged transaction fails, a connection merges only within shards for this long.
constexpr Duration transaction_merge_pause = std::chrono::seconds(1);

constexpr std::string_view interrupted_error =
    "ABORTED not executed; an earlier pipelined command failed";
constexpr std::string_view possible_resend_error =
    "INDETERMINATE not executed, but an earlier send may have been applied: ";
constexpr std::string_view stale_write_error =
    "TRYAGAIN the gateway was paused, so the client may have sent this command again elsewhere";

// The request was executed and had no effect.
bool is_rejected(const Reply& reply) {
  return reply.status.code == ErrorCode::ConditionFailed ||
         reply.status.code == ErrorCode::InvalidArgument;
}

// The request had no effect, and may succeed later.
bool is_transient(const Reply& reply) {
  return reply.status.code == ErrorCode::Conflict || reply.status.code == ErrorCode::Unavailable ||
         reply.status.code == ErrorCode::Overloaded;
}

// The application does not know of a library's resend, so its error must cover the first send too.
bool may_be_keyed_resend(const Plan& plan, const ClientLibrary& library) {
  return plan.has_idempotency_key && (plan.is_in_first_pipeline || library.resends);
}

}  // namespace

Connection::Connection(ConnectionId id, std::uint64_t session_id, ConnectionServices& services)
    : id_(id),
      services_(services),
      clock_(services.environment.clock),
      state_{.id = session_id, .is_read_only = !services.streams.get_rights(id).is_client},
      guard_(services.histories, services.streams.get_remote_host(id), state_, activity_, clock_),
      session_(session_id, services.environment.config.shard_count, services.environment.client,
               services.environment.memory_budget),
      reservation_(
          services.environment.memory_budget.reserve_bytes(MemoryPool::WaitingRequests, 0)) {}

std::size_t Connection::get_fixed_bytes() { return sizeof(Connection) + unreserved_plan_bytes; }

std::size_t Connection::handle_input(std::string_view input) {
  // During a shutdown, only the first input can confirm replies. More must not delay the close.
  if (close_cause_ != CloseCause::None && has_unqueued_input_) {
    return input.size();
  }
  update_interruption();
  update_backlog(false);
  guard_.begin_input(!has_unanswered_input() && services_.streams.get_queued_bytes(id_) == 0);
  activity_.input_time = clock_.get_time();
  const std::size_t byte_count = translate_input(input);
  has_unqueued_input_ = byte_count < input.size();
  run_plans();
  return close_cause_ == CloseCause::None ? byte_count : input.size();
}

std::size_t Connection::translate_input(std::string_view input) {
  std::size_t offset = 0;
  while (offset < input.size() && close_cause_ == CloseCause::None) {
    // It must leave the input, where it holds a reservation that others may wait for.
    const bool is_reserved = std::exchange(has_incomplete_command_, false);
    if (!is_reserved && is_queue_full()) {
      update_backlog(true);
      run_plans();
    }
    if (!is_reserved && services_.streams.is_output_full(id_)) {
      update_backlog(true);
      break;
    }
    if (!is_reserved && is_queue_full()) {
      is_input_paused_ = true;
      services_.streams.set_input_paused(id_, true);
      break;
    }
    update_backlog(false);
    const Result<std::size_t> byte_count = services_.parser.parse_command(input.substr(offset));
    if (!byte_count.is_ok()) {
      Plan plan = make_error_plan("ERR Protocol error: " + byte_count.get_status().message);
      plan.action = Plan::Action::Close;
      close_cause_ = CloseCause::ProtocolError;
      queue_plan(std::move(plan));
    } else if (*byte_count == 0) {
      has_incomplete_command_ = true;
      services_.streams.expect_message(id_, services_.parser.get_expected_bytes());
      break;
    } else {
      if (const Arguments arguments = services_.parser.get_arguments(); !arguments.empty()) {
        Plan plan = translate_command(arguments, state_, services_.environment);
        guard_.add_command(input.substr(offset, *byte_count), plan);
        close_cause_ = plan.action == Plan::Action::Close ? CloseCause::Quit : CloseCause::None;
        queue_plan(std::move(plan));
      }
      offset += *byte_count;
    }
  }
  return offset;
}

void Connection::handle_close() {
  is_closed_ = true;
  const bool is_delivered = !has_unanswered_input() && (state_.library->closes_with_reset ||
                                                        services_.streams.is_output_delivered(id_));
  discard_waiting_plans();
  guard_.handle_close(close_cause_, is_delivered);
  run_plans();
}

void Connection::begin_shutdown() {
  if (!is_closed_) {
    close_cause_ = CloseCause::Shutdown;
    discard_waiting_plans();
    run_plans();
  }
}

void Connection::resume_after_stall() {
  is_stalled_ = false;
  if (!is_closed_) {
    run_plans();
  }
}

void Connection::run_maintenance() {
  if (!is_stream_open()) {
    return;
  }
  update_backlog(!services_.streams.is_readable(id_));
  update_interruption();
  const auto is_output_delivered = [this] { return services_.streams.is_output_delivered(id_); };
  guard_.run_maintenance(!plans_.empty(), is_output_delivered);
  if (close_cause_ == CloseCause::Shutdown && plans_.empty() && !guard_.has_pending_reply() &&
      is_output_delivered()) {
    services_.streams.fail_connection(id_, {});
  }
}

// The client may have resent a write to another gateway, which found no record of it. This
// connection can still look open then: its close may be behind unread input, or held by a proxy.
void Connection::handle_process_pause() {
  if (!state_.library->waits_for_replies()) {
    return;
  }
  stale_input_time_ = clock_.get_time() + pipeline_gap;
  for (std::size_t index = running_count_; index < plans_.size(); ++index) {
    if (Plan& plan = plans_[index]; plan.needs_resend_guard() && plan.refusal.empty()) {
      plan.refusal = stale_write_error;
    }
  }
}

bool Connection::is_stream_open() const { return services_.streams.is_open(id_); }

bool Connection::is_queue_full() const {
  return plans_.size() >=
             (interruption_time_ ? max_interrupted_plan_count : max_queued_plan_count) ||
         queued_bytes_ >= max_queued_plan_bytes ||
         (reservation_.get_byte_count() > 0 &&
          services_.environment.memory_budget.is_half_full(MemoryPool::WaitingRequests));
}

bool Connection::must_wait_for_output() const {
  const MemoryBudget& budget = services_.environment.memory_budget;
  // That pool stays full only while no spill file can be written.
  if (budget.is_full(MemoryPool::Output) && plans_.front().uses_session()) {
    return true;
  }
  // Large commands run regardless if their memory is needed, since the client may never read.
  const bool is_memory_needed = queued_bytes_ > plans_.size() * unreserved_plan_bytes &&
                                budget.is_full(MemoryPool::WaitingRequests);
  return !is_memory_needed && services_.streams.is_output_full(id_);
}

void Connection::update_reservation() {
  const std::size_t byte_count = queued_bytes_ + plans_.size() * sizeof(Plan);
  reservation_.set_byte_count(std::max(byte_count, unreserved_plan_bytes) - unreserved_plan_bytes);
}

bool Connection::has_unanswered_input() const {
  return !plans_.empty() || has_unqueued_input_ || state_.transaction;
}

void Connection::update_backlog(bool is_backlogged) {
  if (std::exchange(activity_.is_backlogged, is_backlogged)) {
    activity_.backlog_time = clock_.get_time();
  }
}

void Connection::queue_plan(Plan plan) {
  const Instant time = clock_.get_time();
  queued_bytes_ += plan.byte_count;
  plan.arrival_time = time;
  if (interruption_time_ || time < interruption_end_time_) {
    mark_interrupted(plan);
  } else if (time < stale_input_time_ && plan.needs_resend_guard()) {
    plan.refusal = stale_write_error;
    stale_input_time_ = {};
  }
  plans_.push_back(std::move(plan));
  update_reservation();
}

void Connection::discard_waiting_plans() {
  for (; plans_.size() > running_count_ && !plans_.back().may_be_applied; plans_.pop_back()) {
    const Plan& plan = plans_.back();
    if (plan.history_index) {
      guard_.discard_writes_from(*plan.history_index);
    }
    queued_bytes_ -= plan.byte_count;
    has_unqueued_input_ = true;
  }
  recorded_count_ = plans_.size();
  update_reservation();
}

void Connection::record_writes() {
  Status failure;
  for (; recorded_count_ < plans_.size(); ++recorded_count_) {
    Plan& plan = plans_[recorded_count_];
    if (!plan.needs_resend_guard()) {
      continue;
    }
    if (failure.is_ok()) {
      std::optional<Status> status = guard_.record_write(plan);
      if (!status) {
        return;
      }
      failure = std::move(*status);
    }
    if (!failure.is_ok()) {
      plan.refusal = is_transient({failure}) ? std::string(possible_resend_error) + failure.message
                                             : format_status(failure, true);
    }
  }
}

// L2. The errors are withheld until the pipeline has ended, so a command that the client sends in
// response to them is not mistaken for a part of it.
void Connection::interrupt_pipeline() {
  interruption_time_ = clock_.get_time();
  for (Plan& plan : plans_) {
    mark_interrupted(plan);
  }
}

void Connection::mark_interrupted(Plan& plan) {
  if (plan.uses_session()) {
    plan.is_interrupted = true;
    if (may_be_keyed_resend(plan, *state_.library) && plan.refusal.empty()) {
      plan.refusal = std::string(possible_resend_error) + "repeat it with its idempotency key";
    }
    queued_bytes_ -= std::exchange(plan.byte_count, 0);
    const Request released = std::move(plan.request);
    plan.format_reply = nullptr;
  }
}

void Connection::update_interruption() {
  if (!interruption_time_ || activity_.is_backlogged || guard_.is_receiving_resend()) {
    return;
  }
  const Instant time = clock_.get_time();
  if (guard_.is_pipeline_complete() || activity_.is_idle_for(pipeline_gap, time)) {
    interruption_time_.reset();
  } else if (time >= std::max(*interruption_time_, activity_.backlog_time) + 2 * pipeline_gap) {
    // The client never pauses, so more commands are on their way while the errors are.
    interruption_time_.reset();
    interruption_end_time_ = time + pipeline_gap;
  }
}

void Connection::run_plans() {
  if (is_closed_) {
    if (running_count_ == 0) {
      session_.close_session();
      services_.finished_connections.push_back(id_);
    }
    return;
  }
  record_writes();
  while (running_count_ == 0 && !plans_.empty() && !is_stalled_) {
    if (!start_first_plan()) {
      is_stalled_ = true;
      services_.stalled_connections.push_back(id_);
    }
  }
  // Resuming at half the limit spreads its cost over many commands.
  if (is_input_paused_ && !is_queue_full() &&
      (interruption_time_ || plans_.size() <= max_queued_plan_count / 2)) {
    is_input_paused_ = false;
    services_.streams.set_input_paused(id_, false);
  }
}

bool Connection::start_first_plan() {
  Plan& first = plans_.front();
  const bool is_close = first.action == Plan::Action::Close;
  // If the stream has failed, handle_close follows.
  if (!is_stream_open() || recorded_count_ == 0 || guard_.must_delay_plan(first) ||
      (is_close ? services_.streams.get_queued_bytes(id_) > 0 : must_wait_for_output())) {
    return false;
  }
  if (!first.uses_session()) {
    answer_first_plan([](const Plan& plan, RespWriter& writer) { plan.write_success({}, writer); });
    if (is_close) {
      services_.streams.fail_connection(id_, {});
    }
    return true;
  }
  if (first.history_index && (first.may_be_applied || !first.is_interrupted) &&
      !guard_.poll_storage(first)) {
    return false;
  }
  if (!first.refusal.empty() && !first.is_interrupted) {
    interrupt_pipeline();
  }
  if (first.is_interrupted) {
    update_interruption();
    if (interruption_time_ && !is_queue_full() && plans_.size() <= max_interrupted_plan_count / 2) {
      return false;
    }
    answer_first_plan([](const Plan& plan, RespWriter& writer) {
      writer.write_error(plan.refusal.empty() ? interrupted_error : plan.refusal);
    });
  } else if (first.action == Plan::Action::FlushSession) {
    running_count_ = 1;
    session_.submit_flush([this](const Reply& reply) { handle_reply(reply); });
  } else {
    submit_plans();
  }
  return true;
}

void Connection::submit_plans() {
  const Merge merge =
      unmerged_count_ > 0
          ? Merge()
          : select_merge(plans_,
                         {.permits_transaction = clock_.get_time() >= transaction_merge_time_,
                          .stored_end_index = guard_.get_stored_end_index()});
  running_count_ = merge.plan_count;
  Plan& first = plans_.front();
  Request request(first.request.get_consistency());
  if (merge.plan_count == 1) {
    std::swap(request, first.request);
  } else {
    for (std::size_t index = 0; index < merge.plan_count; ++index) {
      append_operations(request, plans_[index].request);
    }
  }
  request.set_conflict_retry(!merge.is_transaction);
  const std::size_t fence_index = add_fence_conditions(request);
  const bool has_mutation = std::ranges::any_of(
      plans_.begin(), plans_.begin() + static_cast<std::ptrdiff_t>(running_count_),
      &Plan::has_mutation);
  session_.submit_request(
      std::move(request), has_mutation,
      [this, fence_index, is_transaction = merge.is_transaction](const Reply& reply) {
        const bool is_fenced = reply.status.code == ErrorCode::ConditionFailed &&
                               reply.failed_operation_index >= fence_index;
        guard_.handle_outcome(reply.is_ok(), is_fenced);
        const bool is_contended = is_transaction && is_transient(reply);
        if (is_contended) {
          transaction_merge_time_ = clock_.get_time() + transaction_merge_pause;
        }
        if (is_fenced) {
          refuse_running_plans(
              {ErrorCode::Unavailable, "another connection has resent this command"});
          run_plans();
        } else if (is_contended || (is_rejected(reply) && running_count_ > 1)) {
          unmerged_count_ = std::exchange(running_count_, 0);
          run_plans();
        } else {
          handle_reply(reply);
        }
      });
}

std::size_t Connection::add_fence_conditions(Request& request) {
  std::size_t operation_count = 0;
  for (std::size_t index = 0; index < running_count_; ++index) {
    operation_count += plans_[index].operation_count;
  }
  for (std::size_t index = 0; index < running_count_ && operation_count < max_operation_count;
       ++index) {
    if (plans_[index].history_index) {
      guard_.add_fence_conditions(plans_[index], request);
    }
  }
  return operation_count;
}

void Connection::refuse_running_plans(const Status& status) {
  for (; running_count_ > 0; --running_count_) {
    Plan& plan = plans_[running_count_ - 1];
    plan.refusal = is_transient({status}) && may_be_keyed_resend(plan, *state_.library)
                       ? std::string(possible_resend_error) + status.message
                       : format_status(status, plan.has_mutation);
    plan.may_be_applied = status.code == ErrorCode::Indeterminate;
  }
}

void Connection::handle_reply(const Reply& reply) {
  if (reply.is_interruption() || reply.status.code == ErrorCode::Indeterminate ||
      (is_transient(reply) && state_.library->resends_after_tryagain)) {
    refuse_running_plans(reply.status);
  } else {
    Results results = reply.results;
    for (; running_count_ > 0; --running_count_) {
      answer_first_plan([&](const Plan& plan, RespWriter& writer) {
        if (reply.is_ok() && reply.is_repeat && plan.refuses_repeat) {
          plan.write_failure({{ErrorCode::Duplicate, "this command was already applied"}}, writer);
        } else if (reply.is_ok()) {
          plan.write_success(results.first(plan.operation_count), writer);
          results = results.subspan(plan.operation_count);
        } else {
          plan.write_failure(reply, writer);
        }
      });
    }
  }
  run_plans();
}

void Connection::answer_first_plan(const auto& write_reply) {
  const Plan& plan = plans_.front();
  if (ByteBuffer* output = services_.streams.get_output(id_)) {
    RespWriter writer(*output, plan.protocol);
    write_reply(plan, writer);
    if (output->get_size() > max_usual_request_bytes) {
      services_.streams.record_output(id_);
    }
    guard_.handle_reply(plan);
    services_.command_latency.record_duration(clock_.get_time() - plan.arrival_time);
  } else {
    has_unqueued_input_ = true;
  }
  queued_bytes_ -= plan.byte_count;
  unmerged_count_ -= unmerged_count_ > 0 ? 1 : 0;
  --recorded_count_;
  plans_.pop_front();
  update_reservation();
}

}  // namespace tandemkv::gateway
