#include "client/shard_caller.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/instrumentation.h"
#include "wire/operations.h"
#include "wire/request_checksum.h"

namespace tandemkv {
namespace {

using std::chrono::milliseconds;

// A tag is the index of the call's slot plus this times the number of the slot's past attempts.
constexpr std::uint64_t tag_generation_step = std::uint64_t{1} << 32;
constexpr std::uint64_t unused_tag = ~std::uint64_t{0};
constexpr Duration background_server_timeout = std::chrono::seconds(5);
// The leader's refusal, and a cancellation after it, should arrive before the deadline.
constexpr Duration max_timeout_margin = milliseconds(100);
constexpr Duration initial_probe_interval = milliseconds(20);
constexpr Duration max_probe_interval = milliseconds(250);

bool is_write(RequestKind kind) {
  return kind == RequestKind::CausalWrite || kind == RequestKind::StrongWrite;
}

// R5, T6: the request can commit a change without a further message of this client.
bool is_decisive(const ClientRequest& request) {
  return is_write(request.kind) || request.is_parallel_prepare();
}

bool is_numbered(RequestKind kind) { return is_write(kind) || kind == RequestKind::Prepare; }

bool is_witnessed(RequestKind kind) {
  return kind == RequestKind::StrongWrite || kind == RequestKind::Prepare;
}

// B2. The other kinds come from followers, or follow a wait that is no sign of an overload.
bool measures_input_queue(ReplyKind kind) {
  return kind == ReplyKind::Executed || kind == ReplyKind::Fast || kind == ReplyKind::Committed ||
         kind == ReplyKind::Overloaded || kind == ReplyKind::Cancelled;
}

// A control request is idempotent, and is retried after every refusal.
bool is_control(RequestKind kind) {
  return kind >= RequestKind::Flush && kind != RequestKind::Prepare;
}

std::uint32_t get_server_timeout_ms(Instant now, Instant deadline) {
  const Duration remaining =
      deadline == Instant::max() ? background_server_timeout : deadline - now;
  const Duration timeout = remaining - std::min(remaining / 8, max_timeout_margin);
  return static_cast<std::uint32_t>(std::max<std::int64_t>(timeout.count() / 1000, 1));
}

// reason is empty if the leader did not refuse the request, but let it time out.
Status make_refusal_error(std::optional<RefusalReason> reason, ShardId shard,
                          std::string_view advice = {}) {
  if (!reason) {
    return make_error(ErrorCode::Unavailable,
                      "shard {} did not execute the request within its timeout{}", shard, advice);
  }
  const RefusalText text = get_refusal_text(*reason);
  if (reason == RefusalReason::NotPrimary) {
    return make_error(ErrorCode::Unavailable, "shard {} serves no client ({}): {}", shard,
                      text.name, text.description);
  }
  return make_error(ErrorCode::Overloaded, "shard {} is overloaded ({}): {}", shard, text.name,
                    text.description);
}

// A transaction handles it like any other part that was not evaluated (I4), and the scheduler then
// plans the request again.
CallResult make_moved_result(ShardId shard) {
  return {make_error(ErrorCode::Conflict, "a split has moved a key out of shard {}", shard),
          {.kind = ReplyKind::Moved, .shard = shard}};
}

}  // namespace

ShardCaller::ShardCaller(ClientContext& context, NodeLinks& links, ShardRouter& router,
                         RequestIds& ids)
    : context_(context),
      links_(links),
      router_(router),
      ids_(ids),
      witness_policy_(context, links),
      shards_(context.shards.get_id_count()) {}

void ShardCaller::start_call(ClientRequest request, Instant deadline, CallCallback callback,
                             CallOptions options) {
  Call& call = calls_.acquire_slot([this](Call& slot, std::size_t index) {
    CHECK_INVARIANT(index < tag_generation_step, "call index={} does not fit in a tag", index);
    slot.request.tag = index;
    slot.timer.callback = [this, &slot] { handle_timer(slot); };
  });
  static_cast<CallProgress&>(call) = {.has_caller_id = request.id.sequence != 0,
                                      .options = options};
  request.tag = call.request.tag;
  call.request = std::move(request);
  call.start_time = context_.get_time();
  call.deadline = deadline;
  call.callback = std::move(callback);
  router_.add_call(call.request.shard);
  dispatch_call(call);
}

void ShardCaller::await_leader(ShardId shard, Instant deadline, CallCallback callback) {
  start_call({.kind = RequestKind::Probe, .shard = shard}, deadline, std::move(callback));
}

// A request that would mostly wait in the node's socket takes capacity and then times out.
Status ShardCaller::admit_request(ShardId shard, Instant submission_time, Instant deadline) {
  const Instant now = context_.get_time();
  const ShardRoute& route = router_.get_route(shard);
  if (route.has_ready_leader() && !route.leader->input_queue.admit_request(
                                      now, deadline - submission_time, now - submission_time))
      [[unlikely]] {
    return make_refusal_error(RefusalReason::InputQueue, shard);
  }
  return {};
}

// R12. The attempt would carry a new fence_bound, and so pass a fence that follows the report.
bool ShardCaller::is_abandoned_write(const Call& call) {
  return is_numbered(call.request.kind) && call.options.is_task_indeterminate != nullptr &&
         *call.options.is_task_indeterminate;
}

// Precondition: call is in no list.
void ShardCaller::dispatch_call(Call& call) {
  if (is_abandoned_write(call)) [[unlikely]] {
    COVER_BRANCH("R12_abandoned_write_withheld");
    call.state = CallState::Backoff;
    call.deadline = context_.get_time();
    context_.timers.schedule_now(call.timer);
    return;
  }
  const ShardRoute& route = router_.get_route(call.request.shard);
  ShardCalls& shard = shards_[to_integer(call.request.shard)];
  schedule_timer(call, call.deadline);
  if (!route.has_ready_leader()) {
    hold_call(call);
    return;
  }
  if (call.request.kind == RequestKind::Probe) {  // From await_leader.
    finish_call(call, {});
    return;
  }
  if (has_reply(call.request.kind)) {
    call.stamp = route.leader->input_queue.stamp_request(context_.get_time());
  }
  call.state = CallState::Sent;
  shard.sent_calls.push_back(call);
  send_attempt(call, route);
  if (!has_reply(call.request.kind)) {
    call.callback = nullptr;
    finish_call(call, {});
  }
}

void ShardCaller::send_attempt(Call& call, const ShardRoute& route) {
  ClientRequest& request = call.request;
  request.term = route.term;
  request.epoch = context_.epoch;
  request.timeout_ms = get_server_timeout_ms(context_.get_time(), call.deadline);
  if (is_numbered(request.kind)) {
    CHECK_INVARIANT(!is_abandoned_write(call),
                    "a request of kind={} follows its task's indeterminate reply", request.kind);
    if (request.id.sequence == 0) {
      request.id = ids_.allocate_id(request.shard);
    }
    request.watermark = ids_.get_watermark(request.shard, request.id.client);
    request.fence_bound = context_.options.is_fenceable ? route.commit_index + 1 : 0;
  }
  // A retry skips the witnesses, which may hold the records of the earlier attempt.
  call.has_witness_records = is_witnessed(request.kind) && !call.has_uncertain_attempt &&
                             !request.waits_for_lock && call.options.uses_witnesses &&
                             witness_policy_.is_fast_path_possible(route, request);
  request.view = call.has_witness_records ? route.view : Position{};
  const bool has_checksum = is_witnessed(request.kind) || request.kind == RequestKind::CausalWrite;
  request.checksum = has_checksum ? compute_request_checksum(request) : 0;
  if (is_causal(request.kind)) {
    time_anchor_.stamp_request(request);
  }
  links_.send_request(*route.leader, request);
  if (call.has_witness_records || request.kind == RequestKind::StrongRead) {
    call.poll.reset_poll(route.view, route.voters);
    poll_silent_voters(call, call.has_witness_records ? RequestKind::Witness : RequestKind::Probe);
  }
}

void ShardCaller::poll_silent_voters(Call& call, RequestKind kind) {
  ClientRequest message = kind == RequestKind::Witness
                              ? call.request
                              : ClientRequest{.shard = call.request.shard, .tag = call.request.tag};
  message.kind = kind;
  const NodeLink* leader = router_.get_route(message.shard).leader;
  for (NodeLink* voter : call.poll.get_silent_voters()) {
    if (voter == leader) {
      continue;
    }
    if (links_.connect_responsive_link(*voter, message.shard)) {
      links_.send_request(*voter, message);
    } else {
      call.poll.add_rejection();
    }
  }
}

// Takes call out of its list. is_refused says that the leader executed nothing in this attempt.
void ShardCaller::end_attempt(Call& call, bool is_refused) {
  call.unlink();
  if (call.state == CallState::Sent && (!is_refused || call.has_witness_records)) {
    call.has_uncertain_attempt = true;
  }
  call.state = CallState::Backoff;
  call.has_witness_records = false;
  call.has_leader_reply = false;
  call.request.tag += tag_generation_step;
}

void ShardCaller::schedule_timer(Call& call, Instant time) {
  time = std::min(time, call.deadline);
  if (time == Instant::max()) {
    call.timer.unlink();
  } else {
    context_.timers.schedule_at(call.timer, time);
  }
}

// Precondition: end_attempt was called.
void ShardCaller::retry_later(Call& call) {
  schedule_timer(call, context_.get_time() + context_.draw_retry_delay(call.retry_count++));
}

void ShardCaller::hold_call(Call& call) {
  const ShardId shard = call.request.shard;
  ShardCalls& calls = shards_[to_integer(shard)];
  call.state = CallState::Held;
  if (call.deadline == Instant::max()) {
    calls.held_background_calls.push_back(call);
    return;
  }
  calls.held_calls.push_back(call);
  if (router_.get_outage(shard) >= get_max_outage(call.deadline - call.start_time)) {
    router_.confirm_outage(shard);
  }
}

// SP4: the parent may have executed an uncertain attempt, so only its answer can end that call.
bool ShardCaller::has_moved_key(const Call& call) const {
  const ClientRequest& request = call.request;
  if ((call.has_uncertain_attempt && is_numbered(request.kind)) ||
      !context_.shards.has_data_shard(request.shard)) {
    return false;
  }
  const HashRange range = context_.shards.get_range(request.shard);
  return has_operations(request.kind) &&
         std::ranges::any_of(decode_unchecked_operations(request.operations),
                             [&](const Operation& operation) {
                               return operation.kind != OperationKind::ScanKeys &&
                                      !range.has_hash(get_key_hash(operation.key));
                             });
}

// A new client knows only the founding shards, and their leaders may be down or far away.
void ShardCaller::follow_splits() {
  shards_.resize(context_.shards.get_id_count());
  IntrusiveList<Call> moved_calls;
  for (ShardCalls& calls : shards_) {
    for (auto item = calls.held_calls.begin(); item != calls.held_calls.end();) {
      if (Call& call = *item++; has_moved_key(call)) {
        call.unlink();
        moved_calls.push_back(call);
      }
    }
  }
  while (!moved_calls.empty()) {
    COVER_BRANCH("SP8_held_call_moved");
    Call& call = take_front(moved_calls);
    finish_call(call, make_moved_result(call.request.shard));
  }
}

void ShardCaller::hold_sent_calls(ShardId shard) {
  ShardCalls& calls = shards_[to_integer(shard)];
  while (!calls.sent_calls.empty()) {
    Call& call = calls.sent_calls.front();
    end_attempt(call, false);
    hold_call(call);
    schedule_timer(call, call.deadline);
  }
}

void ShardCaller::send_held_calls(ShardId shard) {
  IntrusiveList<Call> held_calls;
  held_calls.swap(shards_[to_integer(shard)].held_background_calls);
  held_calls.splice(held_calls.end(), shards_[to_integer(shard)].held_calls);
  while (!held_calls.empty()) {
    dispatch_call(take_front(held_calls));
  }
}

void ShardCaller::fail_held_calls(ShardId shard, Duration outage, const Status& reason) {
  IntrusiveList<Call> held_calls;
  held_calls.swap(shards_[to_integer(shard)].held_calls);
  while (!held_calls.empty()) {
    Call& call = take_front(held_calls);
    if (outage < get_max_outage(call.deadline - call.start_time)) {
      shards_[to_integer(shard)].held_calls.push_back(call);
    } else {
      abandon_call(call, reason);
    }
  }
}

void ShardCaller::expire_calls() {
  for (std::size_t index = 0; index < calls_.get_slot_count(); ++index) {
    Call& call = calls_.get_slot(index);
    if (call.state != CallState::Free && call.deadline != Instant::max()) {
      abandon_call(call, {ErrorCode::Unavailable, "the client was closed"});
    }
  }
}

void ShardCaller::close_client_ids() {
  for (ShardId shard{}; to_integer(shard) < shards_.size(); shard = get_successor(shard)) {
    const std::optional<ClientId> client = ids_.retire_idle_client(shard);
    if (client && router_.get_route(shard).has_ready_leader()) {
      start_call({.kind = RequestKind::CloseClient, .shard = shard, .id = {*client}},
                 Instant::max(), nullptr);
    }
  }
}

void ShardCaller::handle_reply(NodeLink& sender, const ClientReply& reply) {
  const std::size_t index = reply.tag % tag_generation_step;
  if (index >= calls_.get_slot_count()) {
    if (reply.kind == ReplyKind::TimeAnswer) {
      time_anchor_.handle_time_answer(reply);
    }
    return;
  }
  Call& call = calls_.get_slot(index);
  if (call.request.tag == reply.tag &&
      (call.state == CallState::Sent || call.state == CallState::Probing)) {
    if (measures_input_queue(reply.kind)) {
      links_.record_reply(sender, call.stamp);
    }
    if (reply.kind == ReplyKind::Executed) {
      links_.record_round_trip(sender, call.stamp.time);
    }
    if (reply.depends_on_time) {
      time_anchor_.handle_dependent_reply(reply, call.stamp.time);
    }
    handle_call_reply(call, sender, reply);
  } else if (measures_input_queue(reply.kind) && reply.kind != ReplyKind::Committed) {
    sender.input_queue.record_late_reply(context_.options.default_timeout, context_.get_time());
  }
}

// V10. A former machine of the voter takes itself for verified until it has logged those views.
bool ShardCaller::has_committed_views(const Call& call, const ClientReply& answer) {
  return answer.view >= call.poll.get_view() ||
         (call.has_leader_reply && answer.view.term == answer.term &&
          answer.index >= call.leader_reply.commit_index);
}

void ShardCaller::handle_call_reply(Call& call, NodeLink& sender, const ClientReply& reply) {
  if (reply.is_contended && is_witnessed(call.request.kind)) {
    witness_policy_.record_contention(call.request);
  }
  switch (reply.kind) {
    case ReplyKind::Executed:
    case ReplyKind::Fast:
      handle_provisional_reply(call, sender, reply);
      break;
    case ReplyKind::Committed:
      finish_call(call, {.reply = reply});
      break;
    case ReplyKind::Cancelled:
    case ReplyKind::Forgotten:
    case ReplyKind::Expired:
      handle_unusable_id(call, reply);
      break;
    case ReplyKind::Moved:
      finish_call(call, make_moved_result(call.request.shard));
      break;
    case ReplyKind::UnknownShard:
      end_attempt(call, true);
      retry_later(call);
      break;
    case ReplyKind::RolledBack:
      finish_call(call, {{ErrorCode::RolledBack, {}}, reply});
      break;
    case ReplyKind::Invalid:
      // R5: the settings or the credentials may have permitted an earlier attempt. A refused
      // cancellation says nothing about that attempt either.
      // Witnesses of a later release may have recorded what their leader finds malformed.
      if ((call.has_uncertain_attempt ||
           (call.has_witness_records && reply.outcome == ErrorCode::InvalidArgument)) &&
          (call.is_cancelling || is_decisive(call.request))) {
        handle_refusal(call, reply);
      } else {
        finish_call(call, {{reply.outcome, std::string(reply.result)}, reply});
      }
      break;
    case ReplyKind::NotLeader:
    case ReplyKind::Interrupted:
      end_attempt(call, reply.kind == ReplyKind::NotLeader);
      router_.forget_leader(call.request.shard);
      dispatch_call(call);
      break;
    case ReplyKind::Overloaded:
    case ReplyKind::TimedOut:
    case ReplyKind::Damaged:
    case ReplyKind::OutdatedSettings:
      handle_refusal(call, reply);
      break;
    case ReplyKind::Dequeued:
      if (call.request.is_leading_prepare()) {
        call.callback({.reply = reply, .is_final = false});
      }
      break;
    case ReplyKind::Fenced:
      // The router takes the commit index from this reply before the timer runs. A write that was
      // reported as indeterminate has become a cancellation, so it never passes a fence (R10).
      COVER_BRANCH("client_repeats_fenced_attempt");
      end_attempt(call, true);
      context_.timers.schedule_now(call.timer);
      break;
    case ReplyKind::Accepted:
    case ReplyKind::ProbeAnswer:
      if (reply.term == call.request.term && has_committed_views(call, reply)) {
        call.poll.add_answer(sender, reply.trust);
        complete_if_confirmed(call);
      }
      break;
    case ReplyKind::TimeAnswer:  // No call asks for it.
      break;
    case ReplyKind::Rejected:
      // The leader may consider the entry fast, and then leaves its commit to the batch window.
      call.poll.add_rejection();
      if (const ShardRoute& route = router_.get_route(call.request.shard);
          !call.poll.expects_superquorum() && route.has_ready_leader() &&
          !std::exchange(call.has_requested_flush, true)) {
        links_.send_request(*route.leader, {.kind = RequestKind::Flush,
                                            .shard = call.request.shard,
                                            .tag = unused_tag,
                                            .term = call.request.term});
      }
      break;
  }
}

// The result of such a reply is not committed, so it is valid only in the attempt's term.
void ShardCaller::handle_provisional_reply(Call& call, NodeLink& sender, const ClientReply& reply) {
  const RequestKind kind = call.request.kind;
  if (reply.term != call.request.term) {
    end_attempt(call, false);
    retry_later(call);
    return;
  }
  if (is_causal(kind)) {
    finish_call(call, {.reply = reply});
    return;
  }
  if (kind == RequestKind::StrongRead) {
    if (reply.view != call.poll.get_view()) {
      COVER_BRANCH("client_repeats_strong_read_in_new_view");
      end_attempt(call, true);
      retry_later(call);
      return;
    }
    call.state = CallState::Probing;
    schedule_timer(call, context_.get_time() + initial_probe_interval);
  } else if (!call.has_witness_records || reply.view != call.poll.get_view()) {
    return;
  }
  call.has_leader_reply = true;
  call.leader_result = reply.result;
  call.leader_reply = reply;
  call.leader_reply.result = call.leader_result;
  call.poll.add_answer(sender, Trust::Verified);
  complete_if_confirmed(call);
}

void ShardCaller::complete_if_confirmed(Call& call) {
  if (!call.has_leader_reply ||
      !(call.has_witness_records ? call.poll.has_superquorum() : call.poll.has_quorum())) {
    return;
  }
  const std::string result = std::move(call.leader_result);
  call.leader_reply.result = result;
  finish_call(call, {.reply = call.leader_reply});
}

void ShardCaller::handle_unusable_id(Call& call, const ClientReply& reply) {
  ClientRequest& request = call.request;
  if (is_control(request.kind) && !call.is_cancelling) {
    finish_call(call, {.reply = reply});
    return;
  }
  if (reply.kind == ReplyKind::Expired) {
    COVER_BRANCH("client_id_expired");
    ids_.retire_client(request.shard, request.id.client);
  }
  // The witness records of the current attempt do not count: this leader has not replayed them,
  // and a later one skips them (F2).
  if (reply.kind != ReplyKind::Cancelled && call.has_uncertain_attempt) {
    finish_call(call,
                {make_error(ErrorCode::Indeterminate,
                            "shard {} no longer holds the outcome of the request", request.shard)});
  } else if (call.is_cancelling) {
    finish_call(call, {std::move(call.refusal_error)});
  } else if (call.has_caller_id) {
    finish_call(call, {{ErrorCode::Conflict, "a lock of the transaction timed out"}, reply});
  } else {
    COVER_BRANCH("client_retries_under_new_id");
    end_attempt(call, true);
    call.has_uncertain_attempt = false;
    release_id(request.shard, std::exchange(request.id, {}));
    retry_later(call);
  }
}

void ShardCaller::handle_refusal(Call& call, const ClientReply& reply) {
  end_attempt(call, true);
  const std::optional<RefusalReason> reason =
      reply.kind == ReplyKind::Overloaded ? std::optional(reply.refusal_reason) : std::nullopt;
  const bool is_lock_timeout = call.request.waits_for_lock && reply.kind == ReplyKind::TimedOut;
  const auto make_conflict = [] {
    return Status{ErrorCode::Conflict, "another transaction holds a lock"};
  };
  if (reply.is_deferred_cancellation() && !call.is_cancelling) {
    finish_call(call, {.reply = reply});
  } else if (is_control(call.request.kind) ||
             (reply.kind == ReplyKind::TimedOut && call.request.timeout_ms > max_leader_wait_ms &&
              call.request.max_lock_wait_ms == 0)) {
    retry_later(call);
  } else if (is_decisive(call.request) && call.has_uncertain_attempt) {
    COVER_BRANCH("client_cancels_refused_write");
    call.refusal_error = reply.kind == ReplyKind::Invalid
                             ? Status{reply.outcome, std::string(reply.result)}
                         : is_lock_timeout ? make_conflict()
                                           : make_refusal_error(reason, call.request.shard);
    start_cancellation(call);
  } else if (is_lock_timeout) {
    finish_call(call, {make_conflict()});
  } else if (reply.kind == ReplyKind::Damaged) {
    finish_call(
        call,
        {make_error(ErrorCode::Unavailable,
                    "the stored data of shard {} is damaged, and no intact replica is available",
                    call.request.shard)});
  } else {
    finish_call(call, {make_refusal_error(reason, call.request.shard,
                                          router_.get_advice(call.request.shard))});
  }
}

void ShardCaller::handle_timer(Call& call) {
  const Instant now = context_.get_time();
  if (now >= call.deadline) {
    abandon_call(call, make_error(ErrorCode::Unavailable, "the request timed out: {}",
                                  router_.describe_outage(call.request.shard)));
  } else if (call.state == CallState::Backoff) {
    dispatch_call(call);
  } else if (router_.get_route(call.request.shard).view != call.poll.get_view()) {
    end_attempt(call, true);
    dispatch_call(call);
  } else {
    COVER_BRANCH("client_repeats_probes");
    if (links_.admit_retry()) {
      poll_silent_voters(call, RequestKind::Probe);
    }
    schedule_timer(call, now + context_.draw_backoff(initial_probe_interval, ++call.retry_count,
                                                     max_probe_interval));
  }
}

// Another prepare needs no cancellation: without its decider's part, its lock ends in an abort
// (T4).
void ShardCaller::abandon_call(Call& call, const Status& reason) {
  end_attempt(call, false);
  const bool is_uncertain =
      (is_decisive(call.request) || call.is_cancelling) && call.has_uncertain_attempt;
  if (!is_uncertain) {
    finish_call(call, {reason});
    return;
  }
  COVER_BRANCH("client_write_is_indeterminate");
  call.deadline = Instant::max();
  call.refusal_error = make_refusal_error(std::nullopt, call.request.shard);
  start_cancellation(call);
  call.callback({.status = {ErrorCode::Indeterminate, reason.message}, .is_final = false});
}

void ShardCaller::start_cancellation(Call& call) {
  call.is_cancelling = true;
  call.request = {.kind = RequestKind::Cancel,
                  .shard = call.request.shard,
                  .tag = call.request.tag,
                  .id = call.request.id};
  dispatch_call(call);
}

// R9. The cancellation of an unused id only carries the watermark.
void ShardCaller::release_id(ShardId shard, const RequestId& id, std::size_t result_bytes) {
  if (!ids_.release_id(shard, id, result_bytes > max_small_result_bytes)) {
    return;
  }
  COVER_BRANCH("R9_results_released");
  const RequestId unused_id = ids_.allocate_id(shard);
  const std::uint64_t watermark = ids_.get_watermark(shard, unused_id.client);
  ids_.release_id(shard, unused_id, false);
  start_call({.kind = RequestKind::Cancel, .shard = shard, .id = unused_id, .watermark = watermark},
             Instant::max(), nullptr);
}

void ShardCaller::finish_call(Call& call, const CallResult& result) {
  const ClientRequest& request = call.request;
  if ((is_numbered(request.kind) || call.is_cancelling) && request.id.sequence != 0) {
    if (result.status.is_ok()) {
      ids_.record_execution(request.shard, request.id);
    }
    release_id(request.shard, request.id, result.reply.result.size());
  }
  router_.remove_call(request.shard);
  call.unlink();
  call.timer.unlink();
  call.state = CallState::Free;
  call.request.tag += tag_generation_step;
  const CallCallback callback = std::exchange(call.callback, nullptr);
  calls_.release_slot(call);
  if (callback) {
    callback(result);
  }
}

}  // namespace tandemkv
