#include "gateway/connection.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "client/client_core.h"
#include "client/idempotency.h"
#include "gateway/blocking_commands.h"
#include "gateway/channel_hub.h"
#include "gateway/command_table.h"
#include "gateway/fence_rounds.h"
#include "gateway/guarded_request.h"
#include "gateway/ordered_write.h"
#include "gateway/pipeline_merge.h"
#include "gateway/receiver_counts.h"
#include "gateway/stored_reply.h"
#include "gateway/transaction.h"
#include "gateway/unresolved_writes.h"
#include "gateway/waiting_pops.h"
#include "wire/idempotency_record.h"
#include "wire/results.h"

namespace tandemkv::gateway {
namespace {

// Beyond either limit, the connection is not read.
constexpr std::size_t max_queued_plan_count = 256;
constexpr std::size_t max_queued_merging_plan_count = 1024;  // A keyed block has at least four.
constexpr std::size_t max_queued_plan_bytes = mebibyte;
// Part of the fixed memory of a connection.
constexpr std::size_t unreserved_plan_bytes = 4 * kibibyte;
// A refused plan holds no values. The whole pipeline should fit, so that its end is seen. This
// is also the limit behind a blocked pop.
constexpr std::size_t max_interrupted_plan_count = 16384;
// With more unsent, a client may be blocked in sending, and closing would stop reading it.
constexpr std::size_t max_closing_output_bytes = 16 * kibibyte;
constexpr Duration memory_check_interval = std::chrono::seconds(1);
constexpr Duration resolution_check_interval = std::chrono::milliseconds(100);

constexpr std::string_view interrupted_error =
    "ABORTED not executed; an earlier write of this connection failed, so writes need a new one";
constexpr std::string_view interrupted_watch_error =
    "ABORTED not executed; an earlier write of this connection failed, so writes need a new one, "
    "and its WATCH keeps it open until EXEC or UNWATCH";
constexpr std::string_view write_timeout_error =
    "TRYAGAIN unavailable: not applied, since an earlier write of this connection timed out";
constexpr std::string_view earlier_send_error =
    "INDETERMINATE not executed, but an earlier send may have been applied; repeat it with its "
    "idempotency key";

Request make_key_lookup(const IdempotencyKey& key) {
  Request request;
  request.get_size(make_idempotency_record_key(key.key), outcome_field);
  return request;
}

}  // namespace

Connection::Connection(ConnectionId id, std::uint64_t session_id, ConnectionServices& services)
    : id_(id),
      services_(services),
      clock_(services.environment.clock),
      client_(services.environment.client),
      state_{.id = session_id,
             .session = session_id,
             .connection = id,
             .remote = services.streams.get_host(id),
             .first_fence_round = services.environment.fence_rounds.get_next_round(),
             .is_read_only = !services.streams.get_rights(id).is_client},
      reservation_(
          services.environment.memory_budget.reserve_bytes(MemoryPool::WaitingRequests, 0)) {}

std::size_t Connection::get_fixed_bytes() { return sizeof(Connection) + unreserved_plan_bytes; }

std::size_t Connection::handle_input(std::string_view input) {
  const Instant time = clock_.get_time();
  interruption_.advance_time(time);
  interruption_.record_input(time);
  // A client that has left would have answered the late replies with a reset.
  if (has_write_timed_out_ && plans_.empty() && !has_untranslated_input_) [[unlikely]] {
    has_write_timed_out_ = !services_.streams.is_output_delivered(id_);
  }
  const std::size_t byte_count = translate_input(input);
  has_untranslated_input_ = byte_count < input.size();
  run_plans();
  return is_closing_ ? input.size() : byte_count;
}

std::size_t Connection::translate_input(std::string_view input) {
  std::size_t offset = 0;
  while (offset < input.size() && !is_closing_) {
    // It must leave the input, where it holds a reservation that others may wait for.
    const bool is_reserved = std::exchange(has_incomplete_command_, false);
    if (!is_reserved && is_queue_full()) {
      interruption_.record_backlog(true, clock_.get_time());
      run_plans();
    }
    if (!is_reserved && services_.streams.is_output_full(id_)) {
      interruption_.record_backlog(true, clock_.get_time());
      break;
    }
    if (!is_reserved && is_queue_full()) {
      is_input_paused_ = true;
      services_.streams.set_input_paused(id_, true);
      break;
    }
    interruption_.record_backlog(false, clock_.get_time());
    const Result<std::size_t> byte_count = services_.parser.parse_command(input.substr(offset));
    if (!byte_count.is_ok()) {
      Plan plan = make_error_plan("ERR Protocol error: " + byte_count.get_status().message);
      plan.action = Plan::Action::Close;
      queue_plan(std::move(plan));
    } else if (*byte_count == 0) {
      has_incomplete_command_ = true;
      interruption_.record_incomplete_command(clock_.get_time());
      services_.streams.expect_message(id_, services_.parser.get_expected_bytes());
      break;
    } else {
      if (const Arguments arguments = services_.parser.get_arguments(); !arguments.empty()) {
        queue_plan(translate_command(arguments, state_, services_.environment));
      }
      offset += *byte_count;
    }
  }
  return offset;
}

void Connection::handle_input_end() {
  has_input_ended_ = true;
  abandon_procedure();
  run_plans();
}

void Connection::handle_reset() {
  is_reset_ = true;
  abandon_procedure();
  run_plans();
}

void Connection::handle_close() {
  is_closed_ = true;
  abandon_procedure();
  run_plans();
}

void Connection::begin_shutdown() {
  is_closing_ = true;
  is_shutting_down_ = true;
  // Further messages would keep its output from ever being delivered.
  services_.environment.channels.remove_connection(id_);
  discard_waiting_plans();
  abandon_procedure();
  run_plans();
}

void Connection::abandon_procedure() {
  if (procedure_context_ != nullptr) {
    procedure_context_->is_abandoned = true;
    procedure_context_->wake_up();
  }
}

void Connection::resume_after_stall() {
  is_stalled_ = false;
  interruption_.record_backlog(!services_.streams.is_readable(id_), clock_.get_time());
  run_plans();
}

void Connection::check_interruption() {
  if (plans_.empty() && !is_closed_ && !is_stalled_) {
    resume_after_stall();
  }
}

bool Connection::is_stream_open() const { return services_.streams.is_open(id_); }

// A blocked pop fails unless its connection is read, since its client could have left unseen.
bool Connection::may_block() const {
  return !plans_.empty() && plans_.front().procedure && plans_.front().procedure->blocking_timeout;
}

std::size_t Connection::get_max_plan_count() const {
  return services_.merges_writes ? max_queued_merging_plan_count : max_queued_plan_count;
}

bool Connection::is_queue_full() const {
  // The keys of the next command depend on the outcome of this block.
  if (!plans_.empty() && plans_.back().selected_database) {
    return true;
  }
  return plans_.size() >= (interruption_.withholds_errors() || may_block()
                               ? max_interrupted_plan_count
                               : get_max_plan_count()) ||
         queued_bytes_ >= (may_block() ? max_command_bytes : max_queued_plan_bytes) ||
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
  // A client that is still sending may read no reply before its whole pipeline has been read.
  return !is_memory_needed &&
         (services_.streams.is_output_full(id_) ||
          (services_.streams.has_spilled_output(id_) && !has_untranslated_input_));
}

void Connection::update_reservation() {
  const std::size_t byte_count = queued_bytes_ + plans_.size() * sizeof(Plan);
  reservation_.set_byte_count(std::max(byte_count, unreserved_plan_bytes) - unreserved_plan_bytes);
  blocked_reservation_.set_byte_count(may_block() ? reservation_.get_byte_count() : 0);
  held_awaited_memory_ &= reservation_.get_byte_count() > 0;
}

// The checks span consecutive pops, since each of those may end before the next check.
bool Connection::poll_awaited_memory() {
  const Instant time = clock_.get_time();
  if (time < memory_check_time_) {
    return false;
  }
  memory_check_time_ = time + memory_check_interval;
  const bool holds_memory =
      plans_.size() > 1 && reservation_.get_byte_count() > 0 &&
      services_.blocked_bytes >=
          services_.environment.memory_budget.get_limit(MemoryPool::WaitingRequests) &&
      services_.streams.has_input_waiters();
  return std::exchange(held_awaited_memory_, holds_memory) && holds_memory;
}

void Connection::queue_plan(Plan plan) {
  is_closing_ |= plan.action == Plan::Action::Close;
  queued_bytes_ += plan.byte_count;
  plan.arrival_time = clock_.get_time();
  const bool is_later_write = plan.has_mutation && interruption_.has_begun() &&
                              !interruption_.covers_arrival(plan.arrival_time);
  if (!plan.refusal.empty() || is_later_write) {
    begin_interruption();
  }
  if (interruption_.covers_arrival(plan.arrival_time)) {
    refuse_plan(plan, state_.watched_keys ? interrupted_watch_error : interrupted_error);
  }
  plans_.push_back(std::move(plan));
  update_reservation();
}

void Connection::discard_waiting_plans() {
  for (; plans_.size() > running_count_; plans_.pop_back()) {
    queued_bytes_ -= plans_.back().byte_count;
  }
  update_reservation();
}

void Connection::begin_interruption() {
  if (!interruption_.has_begun()) {
    services_.interrupted_connections.push_back(id_);
  }
  interruption_.begin_interruption(clock_.get_time());
}

void Connection::close_if_interrupted() {
  const Instant time = clock_.get_time();
  const UnresolvedWrites& unresolved_writes = services_.environment.unresolved_writes;
  // On another connection, EXEC would run without its WATCH. Another gateway would not wait for an
  // indeterminate write, so that connection stays open unless its client needs to write.
  if (!interruption_.has_begun() || is_closed_ || is_closing_ || !is_stream_open() ||
      has_untranslated_input_ || state_.transaction || state_.watched_keys ||
      (!interruption_.has_repeated() && unresolved_writes.has_own_write(state_))) {
    return;
  }
  if (interruption_.is_idle(time) &&
      services_.streams.get_queued_bytes(id_) <= max_closing_output_bytes) {
    // The FIN directly follows the last error, so a pool does not reuse the connection.
    services_.streams.close_after_flush(id_);
    is_closed_ = true;
  } else if (interruption_.has_timed_out(time)) {
    is_closing_ = true;
    is_shutting_down_ = true;
  }
}

void Connection::interrupt_pipeline() {
  begin_interruption();
  for (Plan& plan : plans_) {
    refuse_plan(plan, interrupted_error);
  }
}

void Connection::refuse_plan(Plan& plan, std::string_view error, bool is_indeterminate) {
  if (!plan.uses_session() || !plan.refusal.empty() ||
      (plan.procedure && plan.procedure->is_local)) {
    return;
  }
  plan.refusal = error;
  plan.format_reply = nullptr;
  plan.procedure = nullptr;
  plan.legacy_plan = nullptr;
  plan.selected_database.reset();
  plan.needs_key_lookup = plan.has_idempotency_key && !is_indeterminate;
  const Request released = std::exchange(plan.request, Request());
  if (plan.needs_key_lookup) {
    plan.request = make_key_lookup(find_result_key(released.get_idempotency_keys()));
  }
  queued_bytes_ -= std::exchange(plan.byte_count, plan.request.get_encoded_operations().size());
  queued_bytes_ += plan.byte_count;
}

// The application does not know of a library's resend, so its error must cover earlier sends too.
void Connection::look_up_idempotency_key() {
  running_count_ = 1;
  submit_guarded_request(services_.environment, state_, ++last_request_number_,
                         plans_.front().request, RequestMode::Default,
                         [this](const std::optional<Reply>& reply) {
                           running_count_ = 0;
                           // After a failure, each further lookup could take another timeout.
                           for (std::size_t index = 0;
                                reply && index < (reply->is_ok() ? 1 : plans_.size()); ++index) {
                             if (std::exchange(plans_[index].needs_key_lookup, false) &&
                                 (!reply->is_ok() || reply->results[0].value)) {
                               plans_[index].refusal = earlier_send_error;
                             }
                           }
                           run_plans();
                         });
}

void Connection::run_plans() {
  bool is_waiting = false;
  while (running_count_ == 0 && !plans_.empty() && !is_stalled_ && !is_waiting) {
    is_waiting = !start_first_plan();
  }
  if (plans_.empty()) {
    written_shard_.reset();
  }
  if ((is_waiting || (plans_.empty() && !close_if_finished())) &&
      !std::exchange(is_stalled_, true)) {
    services_.stalled_connections.push_back(id_);
  }
  // Resuming at half the limit spreads its cost over many commands.
  if (is_input_paused_ && !is_queue_full() &&
      (interruption_.withholds_errors() || may_block() ||
       plans_.size() <= get_max_plan_count() / 2)) {
    is_input_paused_ = false;
    services_.streams.set_input_paused(id_, false);
  }
}

bool Connection::close_if_finished() {
  TcpStreams& streams = services_.streams;
  close_if_interrupted();
  if (is_closed_) {
    services_.environment.channels.remove_connection(id_);
    client_.close_session(state_.session);
    services_.finished_connections.push_back(id_);
  } else if (is_closing_ ||
             (has_input_ended_ && (!has_untranslated_input_ || has_incomplete_command_))) {
    // Input that follows the close causes a reset, which discards the replies in transit.
    if (is_shutting_down_ ? !streams.is_output_delivered(id_) : streams.get_queued_bytes(id_) > 0) {
      return false;
    }
    streams.fail_connection(id_, {});
  }
  return true;
}

bool Connection::start_first_plan() {
  const Plan& first = plans_.front();
  // If the stream has failed, handle_close follows.
  if (!is_closed_ && (!is_stream_open() || must_wait_for_output())) {
    return false;
  }
  if ((is_closed_ || is_reset_) &&
      (!(first.has_mutation || first.affects_later_writes()) || !first.refusal.empty())) {
    answer_first_plan([](const Plan& /*plan*/, RespWriter& /*writer*/) {});
  } else if (!first.uses_session()) {
    answer_first_plan([](const Plan& plan, RespWriter& writer) { plan.write_success({}, writer); });
  } else if (first.needs_key_lookup) {
    look_up_idempotency_key();
  } else if (!first.refusal.empty()) {
    interruption_.advance_time(clock_.get_time());
    if (interruption_.withholds_errors() && !is_queue_full() &&
        plans_.size() <= max_interrupted_plan_count / 2) {
      return false;
    }
    answer_first_plan(
        [](const Plan& plan, RespWriter& writer) { writer.write_error(plan.refusal); });
  } else if (first.has_mutation && has_write_timed_out_) {
    // The client may have left long ago, and have written again on another connection.
    refuse_plan(plans_.front(), write_timeout_error);
    interrupt_pipeline();
  } else if (const std::optional<ShardId> shard = std::exchange(written_shard_, {});
             const std::optional<WriteMerge> merge =
                 shard && unmerged_count_ == 0
                     ? select_write_merge(plans_, *shard, services_.environment.waiting_pops)
                     : std::nullopt) {
    run_merged_writes(*merge);
  } else if (first.action == Plan::Action::FlushSession) {
    flush_writes();
  } else if (first.action == Plan::Action::RunProcedure || first.legacy_plan ||
             (first.has_mutation &&
              !services_.environment.waiting_pops.find_affected_keys(first.request).keys.empty())) {
    run_procedure();
  } else {
    submit_plans();
  }
  return true;
}

DetachedTask Connection::run_procedure() {
  running_count_ = 1;
  const Plan& plan = plans_.front();
  ProcedureContext context(services_.environment, state_, last_request_number_, plan.protocol);
  context.is_abandoned = is_closed_ || is_reset_ || has_input_ended_;
  context.may_have_unseen_end = [this] { return services_.streams.may_have_unseen_end(id_); };
  context.holds_awaited_memory = [this] { return poll_awaited_memory(); };
  context.is_shutting_down = [this] { return is_shutting_down_; };
  context.await_resolution = [this, &context] { return await_resolution(context); };
  procedure_context_ = &context;
  ByteBuffer output;
  RespWriter writer(output, plan.protocol);
  Reply reply;  // That of the plan's request if it has no procedure, or else only a failure.
  std::string transient_error;
  bool is_refused = false;
  // A procedure that ended at once would call run_plans from within itself.
  co_await context.wait_until(clock_.get_time());
  try {
    if (!plan.procedure) {
      reply = co_await run_ordered_write(context, plan);
    } else if (plan.procedure->run) {
      co_await plan.procedure->run(context, plan.procedure->arguments, writer);
    } else {
      const auto run = plan.procedure->blocking_timeout ? run_blocking_pop : run_transaction;
      const std::string encoded_reply = co_await run(context, plan);
      writer.write_encoded(encoded_reply);
    }
    co_await finish_ordered_write(context);
  } catch (const CommandError& error) {
    output.clear_contents();
    writer.write_error(plan.format_error(error.text));
    transient_error = plan.has_mutation && error.is_transient ? plan.format_error(error.text) : "";
    is_refused = !error.is_transient;
  } catch (const RequestFailure& error) {
    reply.status = error.status;
  }
  bool is_legacy_repeat = false;
  if (plan.legacy_plan && (is_refused || reply.status.code == ErrorCode::Duplicate ||
                           reply.status.code == ErrorCode::InvalidArgument)) {
    try {
      is_legacy_repeat = co_await has_stored_outcome(context, *plan.legacy_plan);
    } catch (const RequestFailure& error) {
      reply = {error.status};
    }
  }
  procedure_context_ = nullptr;
  if (is_legacy_repeat) {
    run_legacy_plan();
  } else if (!transient_error.empty()) {
    running_count_ = 0;
    refuse_plan(plans_.front(), transient_error);
    interrupt_pipeline();
    run_plans();
  } else if (plan.procedure && reply.is_ok()) {
    running_count_ = 0;
    answer_first_plan([&](const Plan& /*plan*/, RespWriter& connection_writer) {
      connection_writer.write_encoded(output.get_view());
    });
    run_plans();
  } else {
    finish_request(reply);
  }
}

void Connection::run_legacy_plan() {
  Plan& plan = plans_.front();
  Plan legacy_plan = std::move(*plan.legacy_plan);
  legacy_plan.byte_count = plan.byte_count;
  legacy_plan.arrival_time = plan.arrival_time;
  legacy_plan.selected_database = plan.selected_database;
  plan = std::move(legacy_plan);
  running_count_ = 0;
  run_plans();
}

DetachedTask Connection::run_merged_writes(WriteMerge merge) {
  running_count_ = merge.plan_count;
  ProcedureContext context(services_.environment, state_, last_request_number_, state_.protocol);
  MergedWrites writes(context, std::move(merge));
  // A request that failed at once would call run_plans from within itself.
  co_await context.wait_until(clock_.get_time());
  Reply reply = co_await writes.run_request();
  if (reply.status.code == ErrorCode::Indeterminate) {
    reply = co_await await_resolution(context);
    writes.remove_added_results(reply);
  }
  if (reply.is_ok() || reply.status.code == ErrorCode::Indeterminate) {
    handle_reply(reply);
  } else {
    unmerged_count_ = std::exchange(running_count_, 0);
    run_plans();
  }
}

Task<Reply> Connection::await_resolution(ProcedureContext& context) {
  has_write_timed_out_ = true;
  services_.environment.unresolved_writes.add_successors(state_, services_.last_session_id);
  Reply reply{{ErrorCode::Indeterminate, "the outcome of its request is unknown"}};
  services_.resolution_handlers[state_.session] = [&](const Reply& resolution) {
    reply = resolution;
    context.wake_up();
  };
  // N4: a write whose cluster has been replaced is never resolved.
  while (client_.has_unresolved_write(state_.session) && !is_shutting_down_ &&
         client_.get_cluster_status().is_ok()) {
    co_await context.wait_until(clock_.get_time() + resolution_check_interval);
  }
  services_.resolution_handlers.erase(state_.session);
  co_return reply;
}

// A flush conflicts with every write that precedes it. Without a fence_round, nothing else stops
// those.
void Connection::flush_writes() {
  const std::optional<SessionToken>& token = plans_.front().imported_token;
  const std::optional<SessionId> session =
      token ? std::nullopt : services_.environment.unresolved_writes.find_write(state_);
  running_count_ = 1;
  if (token) {
    client_.import_token(state_.session, *token);
  }
  client_.submit_flush(session.value_or(state_.session), ++last_request_number_,
                       [this, has_write = session.has_value()](const Reply& reply) {
                         if (has_write && reply.is_ok()) {
                           flush_writes();
                         } else if (reply.is_ok()) {
                           services_.environment.fence_rounds.await_round(
                               plans_.front().fence_round,
                               [this](const Status& status) { handle_reply({status}); });
                         } else {
                           client_.import_token(state_.session, {});  // Undoes a failed import.
                           handle_reply(reply);
                         }
                       });
}

void Connection::submit_plans() {
  const Plan& first = plans_.front();
  const bool is_unlocked_read = first.is_causal() && first.spans_shards && !first.has_mutation;
  const RequestMode mode = is_unlocked_read         ? RequestMode::UnlockedRead
                           : first.is_plain_write() ? RequestMode::PlainWrite
                                                    : RequestMode::Default;
  running_count_ = unmerged_count_ > 0 || is_unlocked_read ? 1 : select_merge(plans_);
  Request request(is_unlocked_read ? Consistency::Causal : Consistency::Strong);
  if (first.request.permits_reserved_keys() && is_unlocked_read) {
    request.permit_reserved_keys();
  }
  for (std::size_t index = 0; index < running_count_; ++index) {
    append_operations(request, plans_[index].request);
  }
  submit_guarded_request(services_.environment, state_, ++last_request_number_, std::move(request),
                         mode, [this](const std::optional<Reply>& reply) {
                           if (!reply) {
                             running_count_ = 0;
                             run_plans();
                           } else if (is_rejected(*reply) && running_count_ > 1) {
                             unmerged_count_ = std::exchange(running_count_, 0);
                             run_plans();
                           } else {
                             services_.environment.unresolved_writes.add_write(
                                 state_, plans_.front().request);
                             finish_request(*reply);
                           }
                         });
}

void Connection::finish_request(const Reply& reply) {
  const Plan& plan = plans_.front();
  if (reply.is_ok() && plan.has_idempotency_key && !plan.publications.empty()) {
    finish_publications(reply);
  } else {
    handle_reply(reply, /*has_write_failed=*/plan.has_mutation && is_transient(reply));
  }
}

void Connection::finish_publications(const Reply& success) {
  MemoryBudget& budget = services_.environment.memory_budget;
  std::size_t byte_count = 0;
  for (const OperationResult& result : success.results) {
    byte_count += count_result_bytes(result);
  }
  if (byte_count > unreserved_plan_bytes &&
      budget.is_full_for(MemoryPool::Transactions, byte_count)) {
    // Every other error would say that the command was not applied.
    handle_reply(
        {{ErrorCode::Indeterminate,
          "the gateway's memory for results is full; repeat it with its idempotency key"}});
    return;
  }
  const auto reservation =
      std::make_shared<Reservation>(budget.reserve_bytes(MemoryPool::Transactions, byte_count));
  store_receiver_counts(services_.environment, state_.session, ++last_request_number_,
                        plans_.front(), [this, success, reservation](const Status& status) {
                          reservation->set_byte_count(0);
                          status.is_ok() ? handle_reply(success) : handle_reply({status});
                        });
}

void Connection::handle_reply(const Reply& reply, bool has_write_failed) {
  const bool is_indeterminate = reply.status.code == ErrorCode::Indeterminate;
  if (client_.has_unresolved_write(state_.session)) {
    services_.environment.unresolved_writes.add_successors(state_, services_.last_session_id);
    client_.close_session(std::exchange(state_.session, ++services_.last_session_id));
  }
  if (reply.is_interruption() || has_write_failed || is_indeterminate) {
    for (; running_count_ > 0; --running_count_) {
      Plan& plan = plans_[running_count_ - 1];
      refuse_plan(plan, format_status(reply.status, plan.has_mutation), is_indeterminate);
    }
    interrupt_pipeline();
  } else {
    if (services_.merges_writes && reply.is_ok() && plans_.front().has_mutation) {
      written_shard_ = plans_.front().shard;
    }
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
    const std::size_t reply_offset = output->get_size();
    write_reply(plan, writer);
    // EXEC replies with an array exactly if its block has run.
    if (const std::string_view reply = output->get_view().substr(reply_offset);
        plan.selected_database && reply.starts_with('*') && !reply.starts_with("*-")) {
      state_.database = *plan.selected_database;
    }
    if (output->get_size() > max_usual_request_bytes) {
      services_.streams.record_output(id_);
    }
    services_.command_latency.record_duration(clock_.get_time() - plan.arrival_time);
  }
  interruption_.record_reply(!plan.refusal.empty(), clock_.get_time());
  queued_bytes_ -= plan.byte_count;
  unmerged_count_ -= unmerged_count_ > 0 ? 1 : 0;
  plans_.pop_front();
  update_reservation();
}

}  // namespace tandemkv::gateway
