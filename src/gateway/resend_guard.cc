#include "gateway/resend_guard.h"

#include <algorithm>

#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv::gateway {
namespace {

using namespace std::chrono_literals;

// Clients and TCP split only longer pipelines than this. The gateway can answer the first part of
// such a pipeline before the second arrives, so more input does not confirm those replies.
constexpr std::size_t max_unsplit_pipeline_bytes = kibibyte;
// A client that still sends this long after a reply has received it.
constexpr Duration reply_retention = 10s;
constexpr Duration reply_mark_interval = 1s;
// The time that a proxy which cannot forward a reply gets to close the connection.
constexpr Duration delivery_delay = 100ms;
// The time in which a multiplexed client, which sends each command by itself, completes a resend.
constexpr Duration first_reply_delay = 100ms;
// A client is streaming after this many inputs without a pause.
constexpr std::uint32_t min_streak_length = 16;
constexpr Duration max_streak_pause = 1s;
constexpr Duration activity_update_interval = 500ms;
// Bounds the refusals of a client that opens a connection for each command; see handle_close.
constexpr std::uint32_t max_resend_number = 2;

// It is short, since a client may send a million commands before it reads their errors.
constexpr std::string_view resent_error =
    "RESENT not executed; an earlier send may have been applied";

}  // namespace

ResendGuard::ResendGuard(HistoryStore& store, const std::string& host, const ConnectionState& state,
                         const InputActivity& activity, const Clock& clock)
    : record_(store.get_record(host)),
      heartbeats_(store.get_heartbeats()),
      fences_(store.get_fences()),
      state_(state),
      activity_(activity),
      clock_(clock),
      history_(record_.create_history(state.id)),
      inline_recorder_(history_, record_, store.get_leases(), clock),
      handshake_time_(clock.get_time()) {}

void ResendGuard::begin_input(bool follows_replies) {
  const Instant time = clock_.get_time();
  if (activity_.has_recent_backlog(time)) {
    return;
  }
  const Duration pause = time - history_->change_time;
  if (follows_replies) {
    if (!state_.library->is_multiplexed &&
        (pipeline_bytes_ <= max_unsplit_pipeline_bytes || pause >= inactivity_timeout)) {
      retire_writes();
    }
    pipeline_bytes_ = 0;
  }
  is_first_pipeline_ &= !has_application_reply_;
  if (!is_first_pipeline_) {
    streak_length_ = pause > max_streak_pause ? 0 : std::min(streak_length_ + 1, min_streak_length);
    history_->is_streaming = streak_length_ == min_streak_length;
  }
  history_->input_time = time;
  history_->change_time = time;
  history_->max_expiry_time = Instant::max();
  history_->has_new_input = true;
}

void ResendGuard::retire_writes() {
  history_->remove_all_writes();
  history_->resend_number = 0;
  reply_marks_.clear();
}

void ResendGuard::retire_old_writes() {
  const Instant limit = std::min(history_->input_time, delivery_time_) - reply_retention;
  // A client that is still sending a long pipeline has read none of its replies.
  for (;
       !reply_marks_.empty() && std::max(reply_marks_.front().time, activity_.backlog_time) < limit;
       reply_marks_.pop_front()) {
    history_->remove_writes_before(reply_marks_.front().end_index);
    history_->resend_number = 0;
  }
}

void ResendGuard::add_command(std::string_view command, Plan& plan) {
  pipeline_bytes_ += command.size();
  plan.is_in_first_pipeline = is_first_pipeline_;
  has_long_first_pipeline_ |= is_first_pipeline_ && pipeline_bytes_ > max_unsplit_pipeline_bytes;
  if (state_.transaction) {
    block_fingerprint_ = hash_bytes(encode_to_string(block_fingerprint_, hash_bytes(command)));
    return;
  }
  if (plan.needs_resend_guard()) {
    plan.fingerprint = plan.is_multi_block ? block_fingerprint_ : hash_bytes(command);
  }
  block_fingerprint_ = 0;
}

void ResendGuard::handle_reply(const Plan& plan) {
  const Instant time = clock_.get_time();
  history_->change_time = time;
  has_application_reply_ |= plan.is_from_application();
  if (!state_.has_application_command) {
    handshake_time_ = time;
  }
  if (plan.history_index) {
    inline_recorder_.handle_write_reply();
    if (reply_marks_.empty() || reply_marks_.back().time < time) {
      reply_marks_.push_back({time + reply_mark_interval});
    }
    reply_marks_.back().end_index = *plan.history_index + 1;
  }
}

CandidateWrite ResendGuard::make_candidate(const Plan& plan) const {
  // A multiplexed client's last input may be read after its next connection was accepted.
  return {.fingerprint = plan.fingerprint,
          .shard = plan.shard,
          .library = state_.library,
          .client_name = state_.name,
          .reconnect_time = state_.library->is_multiplexed ? handshake_time_ : history_->open_time,
          .follows_reply = !plan.is_in_first_pipeline && !has_long_first_pipeline_};
}

std::optional<Status> ResendGuard::record_write(Plan& plan) {
  if (!has_searched_) {
    if (std::optional<Status> status = search_predecessors(plan); !status || !status->is_ok()) {
      return status;
    }
    has_searched_ = true;
  } else if (state_.library->resends_on_used_connection && !matcher_ &&
             std::exchange(checked_input_time_, history_->input_time) != history_->input_time) {
    begin_resend(find_failed_predecessors(record_, make_candidate(plan), clock_.get_time()), plan);
  }
  // A refused write is recorded too, since its error can be lost like any reply.
  plan.history_index = history_->end_index;
  history_->append_write(plan.fingerprint);
  if (plan.is_in_first_pipeline) {
    first_pipeline_end_index_ = history_->end_index;
  }
  history_->state = DeliveryState::Pending;
  history_->change_time = clock_.get_time();
  const bool is_renamed =
      history_->library_name != state_.library->name || history_->client_name != state_.name;
  if (is_renamed) {
    inline_recorder_.end_lease();
    history_->library_name = state_.library->name;
    history_->client_name = state_.name;
  }
  // A write that will not run has no request that could store its fingerprint.
  const bool is_refused = matcher_ || plan.is_interrupted || !plan.refusal.empty();
  const bool is_near_limit =
      plan.operation_count + 2 > max_operation_count || plan.byte_count > max_request_bytes / 2;
  inline_recorder_.record_write(plan.shard, is_refused || is_near_limit);
  if (matcher_) {
    plan.may_be_applied = matcher_->match_write(plan.fingerprint);
    if (plan.may_be_applied) {
      plan.refusal = resent_error;
      fence_predecessors(plan.shard);
    }
    if (!plan.may_be_applied || matcher_->is_exhausted()) {
      end_resend();
    }
  }
  return Status();
}

std::optional<Status> ResendGuard::search_predecessors(const Plan& plan) {
  if (!search_) {
    history_->first_fingerprint = plan.fingerprint;
    search_.emplace(record_, heartbeats_, fences_, make_candidate(plan));
  }
  const std::optional<Result<Predecessors>> result = search_->poll_result(clock_.get_time());
  if (!result) {
    return std::nullopt;
  }
  search_.reset();
  if (result->is_ok()) {
    begin_resend(**result, plan);
  }
  return result->get_status();
}

void ResendGuard::begin_resend(const Predecessors& predecessors, const Plan& plan) {
  if (predecessors.empty()) {
    return;
  }
  matcher_.emplace(predecessors, plan.fingerprint);
  resend_time_ = clock_.get_time();
  has_failed_fence_ = false;
  history_->resend_number = max_resend_number + 1;
  for (const std::shared_ptr<StoredHistory>& predecessor : predecessors) {
    const bool is_closed = predecessor->state == DeliveryState::Closed;
    history_->resend_number =
        std::min(history_->resend_number, is_closed ? predecessor->resend_number + 1 : 1);
    if (!is_closed && predecessor->state != DeliveryState::Delivered) {
      unfinished_predecessors_.push_back(predecessor);
    }
  }
}

void ResendGuard::fence_predecessors(ShardId shard) {
  if (fenced_shards_.insert(shard).second) {
    for (const std::shared_ptr<StoredHistory>& predecessor : unfinished_predecessors_) {
      pending_fences_.push_back(fences_.fence_history(*predecessor, shard));
    }
  }
}

void ResendGuard::add_fence_conditions(const Plan& plan, Request& request) {
  if (inline_recorder_.is_inline()) {
    if (std::ranges::find(running_shards_, plan.shard) == running_shards_.end()) {
      running_shards_.push_back(plan.shard);
      inline_recorder_.add_inline_writes(plan.shard, request);
    }
  } else if (running_shards_.empty()) {
    running_shards_.push_back(plan.shard);
    fences_.add_condition(*history_, plan.history_index.value(), plan.shard, request);
  }
}

void ResendGuard::handle_outcome(bool is_applied, bool is_fenced) {
  if (is_fenced) {
    inline_recorder_.end_lease();  // Every later request under that lease would fail too.
  }
  if (!running_shards_.empty()) {
    running_shards_.clear();
    inline_recorder_.handle_outcome(is_applied);
  }
}

void ResendGuard::end_resend() {
  unfinished_predecessors_.clear();
  fenced_shards_.clear();
  finished_matchers_.emplace_back(history_->end_index, std::move(*matcher_));
  matcher_.reset();
}

void ResendGuard::consume_predecessors() {
  while (!finished_matchers_.empty() &&
         finished_matchers_.front().first <= history_->stored_end_index) {
    if (const auto history =
            finished_matchers_.front().second.consume_predecessor(clock_.get_time())) {
      record_.schedule_update(history);
    }
    finished_matchers_.erase(finished_matchers_.begin());
  }
}

bool ResendGuard::poll_storage(Plan& plan) {
  consume_predecessors();
  for (; !pending_fences_.empty(); pending_fences_.pop_back()) {
    const std::optional<Status>& status = *pending_fences_.back();
    if (!status) {
      return false;
    }
    has_failed_fence_ |= !status->is_ok();
  }
  if (has_failed_fence_ && plan.refusal == resent_error) {
    plan.refusal = format_status({ErrorCode::Indeterminate, "resent"}, true);
  }
  if (plan.history_index < get_stored_end_index()) {
    return true;
  }
  if (plan.history_index >= history_->failed_end_index) {
    return false;
  }
  if (plan.refusal.empty()) {
    // Whatever became of the update, plan has not run.
    Status failure = history_->store_failure;
    failure.code = failure.code == ErrorCode::Indeterminate ? ErrorCode::Unavailable : failure.code;
    failure.message.insert(0, "cannot record the write: ");
    plan.refusal = format_status(failure, true);
  }
  return true;
}

bool ResendGuard::is_pipeline_complete() const {
  return state_.library->waits_for_replies() && pipeline_bytes_ <= max_unsplit_pipeline_bytes;
}

bool ResendGuard::must_delay_plan(const Plan& plan) const {
  return !has_application_reply_ && state_.library->resends && state_.library->is_multiplexed &&
         plan.is_from_application() && !plan.needs_resend_guard() &&
         clock_.get_time() < plan.arrival_time + first_reply_delay;
}

bool ResendGuard::is_receiving_resend() {
  if (matcher_ && !activity_.is_backlogged) {
    const Instant time = clock_.get_time();
    if (is_pipeline_complete() ||
        (matcher_->may_be_complete() && activity_.is_idle_for(pipeline_gap, time)) ||
        time >= std::max(resend_time_, activity_.backlog_time) + inactivity_timeout) {
      end_resend();
    }
  }
  return matcher_.has_value();
}

void ResendGuard::discard_writes_from(std::uint64_t index) { history_->remove_writes_from(index); }

bool ResendGuard::has_pending_reply() const {
  return !history_->is_empty() && history_->state == DeliveryState::Pending;
}

void ResendGuard::run_maintenance(bool has_unanswered_command,
                                  const std::function<bool()>& is_output_delivered) {
  consume_predecessors();
  inline_recorder_.end_expired_lease();
  const Instant time = clock_.get_time();
  const bool is_idle = time >= history_->change_time + delivery_delay && !has_unanswered_command;
  const bool is_check_due = is_idle || time >= delivery_time_ + reply_mark_interval;
  if (history_->state == DeliveryState::Delivered ||
      (has_pending_reply() && is_check_due && is_output_delivered())) {
    delivery_time_ = time;
  }
  retire_old_writes();
  bool needs_update = history_->is_empty();
  if (has_pending_reply() && is_idle && delivery_time_ == time) {
    inline_recorder_.end_lease();
    history_->state = DeliveryState::Delivered;
    needs_update = true;
  }
  if (history_->is_streaming && time >= history_->change_time + short_history_lifetime) {
    history_->is_streaming = false;
    needs_update = true;
  }
  // Only its activity lets another gateway rule out a history that has a lease.
  if (needs_update ||
      (history_->has_new_input && (history_->has_lease || time >= activity_update_time_))) {
    activity_update_time_ = time + activity_update_interval;
    record_.schedule_update(history_);
  }
}

void ResendGuard::handle_close(CloseCause cause, bool is_delivered) {
  const Instant time = clock_.get_time();
  const ClientLibrary& library = *state_.library;
  inline_recorder_.end_lease();
  // A shutdown can cost a client the replies that it, or a proxy, has not read yet. A multiplexed
  // client has no timeout, so it may have been paused for any length of time.
  const bool may_lose_reply =
      cause == CloseCause::Shutdown && library.resends &&
      (library.is_multiplexed || time < history_->change_time + short_history_lifetime);
  history_->state = is_delivered && !may_lose_reply ? DeliveryState::Closed : DeliveryState::Failed;
  // A multiplexed client resends after the close, however long it has waited for the reply.
  if (history_->state == DeliveryState::Failed || library.is_multiplexed) {
    history_->change_time = time;
  }
  if (cause == CloseCause::Quit || (is_delivered && !library.resends)) {
    retire_writes();
  } else if (history_->state == DeliveryState::Closed &&
             (history_->resend_number > max_resend_number ||
              (history_->resend_number == 0 && !(library.is_multiplexed && is_first_pipeline_)))) {
    // A pool's next connection, or a program that runs again, begins with the same commands.
    history_->remove_writes_before(first_pipeline_end_index_);
  }
  record_.schedule_update(history_);
}

}  // namespace tandemkv::gateway
