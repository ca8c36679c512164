#include "replication/request_service.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "execution/footprint.h"
#include "replication/leader.h"
#include "replication/request_validation.h"

namespace tandemkv {
namespace {

// Beyond this many writes that wait for room in the backlog, the next is refused at once.
constexpr std::size_t max_room_waiters = 1024;

// Without this limit, loads beyond the store's capacity would queue until each finished after its
// request had timed out.
bool is_store_overloaded(const ReplicaHost& host, const ClientRequest& request) {
  const std::deque<Instant>& start_times = host.cache_account.load_start_times;
  return !start_times.empty() &&
         host.get_time() - start_times.front() > std::chrono::milliseconds(request.timeout_ms) / 4;
}

}  // namespace

RequestService::RequestService(ReplicaHost& host, Replica& replica, Leader& leader,
                               Executor& executor)
    : host_(host),
      replica_(replica),
      state_(replica.state),
      leader_(leader),
      executor_(executor),
      queues_(host) {}

RequestService::~RequestService() {
  for (const auto& [index, pending] : pending_replies_) {
    host_.waiting_bytes -= pending.result.size();
  }
}

void RequestService::handle_request(ConnectionId connection, const ClientRequest& request,
                                    std::string_view encoded_request) {
  Attempt attempt{connection, request, encoded_request};
  run_timed_attempt(attempt);
  if (!queues_.ready_queue.empty()) {
    run_ready_waiters();
  }
}

void RequestService::run_attempt(Attempt& attempt) {
  const ClientRequest& request = attempt.request;
  if (!leader_.admit_epoch(request.epoch) || !leader_.is_serving()) {
    await_admission(attempt);
    return;
  }
  if (request.dependency.is_set() && !state_.log.has_position(request.dependency) &&
      !IS_MUTATED("R2_ignore_dependency")) {
    COVER_BRANCH("R2_rolled_back");
    ++host_.counters.rolled_back_replies;
    send_reply(attempt, {.kind = ReplyKind::RolledBack,
                         .index = state_.log.get_last_index_of(request.dependency.term)});
    return;
  }
  if (const Position completion = request.fast_completion;
      completion.index > state_.get_commit_index() && state_.log.has_position(completion) &&
      !absl::c_linear_search(completed_indexes_, completion.index)) {
    completed_indexes_.push_back(completion.index);
  }
  switch (request.kind) {
    case RequestKind::CausalRead:
      return run_causal_read(attempt);
    case RequestKind::StrongRead:
      return run_strong_read(attempt);
    case RequestKind::Flush:
      return run_flush(attempt);
    case RequestKind::Cancel:
      return run_cancel(attempt);
    case RequestKind::CommitTransaction:
    case RequestKind::AbortTransaction:
      return run_decision(attempt);
    case RequestKind::ConfirmRelease:
      return run_confirmation(attempt);
    case RequestKind::DiscardResults:
      return run_discard(attempt);
    default:
      return run_write(attempt);
  }
}

// The cached time does not advance while a request runs.
void RequestService::run_timed_attempt(Attempt& attempt) {
  SlowRequestLog& log = host_.counters.slow_requests;
  const Duration start_time = host_.counters.read_coarse_clock();
  run_attempt(attempt);
  const Duration run_time = host_.counters.read_coarse_clock() - start_time;
  const Instant now = host_.get_time();
  if (log.is_slow(run_time)) [[unlikely]] {
    log.record_request(now, attempt.request, "ran for", run_time);
  } else if (attempt.waiter != nullptr && !attempt.is_waiting &&
             log.is_slow(now - attempt.waiter->arrival_time)) {
    log.record_request(now, attempt.request, "waited for", now - attempt.waiter->arrival_time);
  }
}

void RequestService::resume_waiter(Waiter& waiter) {
  const auto request = decode_trusted<ClientRequest>(waiter.encoded_request);
  if (has_operations(request.kind)) {
    decode_trusted_operations(request.operations, host_.operations);
  }
  Attempt attempt{waiter.connection, request, waiter.encoded_request, &waiter};
  run_timed_attempt(attempt);
  if (!attempt.is_waiting) {
    host_.counters.queue_wait_time.record_duration(host_.get_time() - waiter.arrival_time);
    queues_.erase_waiter(waiter.id);
  }
}

void RequestService::run_ready_waiters() {
  while (host_.waiter_budget > 0) {
    Waiter* waiter = queues_.pop_waiter(queues_.ready_queue);
    if (waiter == nullptr && !queues_.room_queue.empty() && has_room(Room::Causal)) {
      waiter = queues_.pop_waiter(queues_.room_queue);
    }
    if (waiter == nullptr) {
      return;
    }
    --host_.waiter_budget;
    resume_waiter(*waiter);
  }
}

Waiter* RequestService::suspend_attempt(Attempt& attempt) {
  if (attempt.waiter == nullptr) {
    attempt.waiter =
        queues_.add_waiter(attempt.connection, attempt.request, attempt.encoded_request);
  }
  attempt.is_waiting = attempt.waiter != nullptr;
  if (!attempt.is_waiting) {
    COVER_BRANCH("B2_wait_queue_full");
    send_reply(attempt, {.kind = ReplyKind::Overloaded});
  }
  return attempt.waiter;
}

void RequestService::await_admission(Attempt& attempt) {
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.admission_queue.push_back(waiter->id);
  }
}

void RequestService::await_commit(Attempt& attempt, LogIndex index) {
  leader_.expedite_commit(index);
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.commit_queue.emplace(index, waiter->id);
  }
}

void RequestService::await_lock(Attempt& attempt, const TransactionId& transaction) {
  COVER_BRANCH("T3_request_waits_for_lock");
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.lock_queue.emplace(transaction, waiter->id);
  }
}

void RequestService::await_time(Attempt& attempt, std::int64_t deadline_ms) {
  COVER_BRANCH("X3_request_waits_for_time");
  if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.time_queue.emplace(deadline_ms, waiter->id);
    host_.cluster_clock.request_samples();
  }
}

void RequestService::handle_time_change() {
  if (!queues_.time_queue.empty()) {
    queues_.wake_time_queue(host_.cluster_clock.get_bounds());
    run_ready_waiters();
  }
  if (!queues_.time_queue.empty()) {
    host_.cluster_clock.request_samples();
  }
}

bool RequestService::has_room(Room room) const {
  const Settings& settings = host_.settings;
  const auto is_below = [&](std::size_t value, std::size_t capacity) {
    return 8 * value < to_integer(room) * capacity;
  };
  return is_below(state_.log.get_last_index() - state_.get_commit_index(),
                  settings.max_shard_pending_entries) &&
         is_below(executor_.get_pending_bytes(), settings.max_shard_pending_bytes) &&
         is_below(host_.pending_bytes, settings.max_pending_bytes) &&
         (room == Room::Control || !host_.is_cache_exhausted);
}

// At the cap, writes wait in arrival order for commits to make room, which paces them.
bool RequestService::reserve_entry(Attempt& attempt, Room room) {
  if (leader_.is_paused()) {
    await_admission(attempt);
    return false;
  }
  if (has_room(room)) {
    return true;
  }
  COVER_BRANCH("B1_backlog_full");
  leader_.expedite_commit(state_.log.get_last_index());
  if (queues_.room_queue.size() >= max_room_waiters) {
    send_reply(attempt, {.kind = ReplyKind::Overloaded, .is_contended = true});
  } else if (const Waiter* waiter = suspend_attempt(attempt)) {
    queues_.room_queue.push_back(waiter->id);
  }
  return false;
}

bool RequestService::open_records(Attempt& attempt) {
  if ((attempt.waiter != nullptr && attempt.waiter->has_failed_load) ||
      !leader_.hash_conflict.empty() ||
      (replica_.integrity.get_condition() == CellCondition::Diverged &&
       !IS_MUTATED("D3_diverged_leader_serves"))) [[unlikely]] {
    COVER_BRANCH("D1_request_meets_damage");
    if (replica_.integrity.has_damage() && leader_.has_successor()) {
      await_admission(attempt);  // The transfer of the leadership redirects it.
    } else {
      send_reply(attempt, {.kind = ReplyKind::Damaged});
    }
    return false;
  }
  if (!executor_.find_records()) {
    COVER_BRANCH("request_waits_for_load");
    if (attempt.waiter == nullptr && is_store_overloaded(host_, attempt.request)) {
      COVER_BRANCH("B2_load_queue_slow");
      send_reply(attempt, {.kind = ReplyKind::Overloaded});
    } else if (Waiter* waiter = suspend_attempt(attempt)) {
      executor_.load_records(host_.records, waiter->pins, [this, id = waiter->id](bool is_loaded) {
        if (!is_loaded) {
          queues_.record_failed_load(id);
        }
        queues_.ready_queue.push_back(id);
        run_ready_waiters();
      });
    }
    return false;
  }
  return enforce_deadlines(attempt);
}

// X3: no request runs on a record whose deadline may have passed.
bool RequestService::enforce_deadlines(Attempt& attempt) {
  const ClientRequest& request = attempt.request;
  attempt.time = host_.cluster_clock.get_bounds();
  if (!attempt.time.is_precise && has_time_to_live(host_.operations)) {
    await_time(attempt, 0);
    return false;
  }
  for (Record* record : host_.records) {
    const std::optional<std::int64_t> deadline = executor_.get_deadline(*record);
    if (!deadline || *deadline > attempt.time.latest_ms) {
      continue;
    }
    if (executor_.is_overdue(*record)) {
      if (!reserve_entry(attempt, Room::Control)) {
        return false;
      }
      if (!executor_.expire_record(*record)) {
        await_commit(attempt, state_.log.get_last_index());
        return false;
      }
    } else if (const TransactionId* transaction = executor_.find_lock(*record)) {
      // Parts of transactions that waited could deadlock, so evaluate_write gives them Conflict.
      if (waits_for_locks(request) && !IS_MUTATED("X3_serve_locked_record")) {
        await_lock(attempt, *transaction);
        return false;
      }
    } else if (!IS_MUTATED("X3_serve_within_bounds")) {
      await_time(attempt, *deadline);
      return false;
    }
  }
  return true;
}

// The backlog bounds the replies that wait for their own entries. This bounds all others.
bool RequestService::reserve_reply(const Attempt& attempt) {
  if (pending_replies_.size() < host_.settings.max_shard_waiting_requests &&
      host_.waiting_bytes < host_.settings.max_waiting_bytes) {
    return true;
  }
  COVER_BRANCH("B2_reply_queue_full");
  send_reply(attempt, {.kind = ReplyKind::Overloaded});
  return false;
}

// The transport stops reading from a connection whose output is long, but the reads that already
// wait for loads would still add their results to it.
bool RequestService::reserve_output(const Attempt& attempt, std::size_t result_bytes) {
  if (result_bytes <= host_.settings.large_value_bytes ||
      host_.output_budget.reserve_bytes(attempt.connection, result_bytes, host_.get_time())) {
    return true;
  }
  COVER_BRANCH("B2_output_full");
  send_reply(attempt, {.kind = ReplyKind::Overloaded});
  return false;
}

// R9. B1 bounds the results of pending entries.
bool RequestService::reserve_stored_result(const Attempt& attempt, std::size_t result_bytes) {
  if (result_bytes <= max_small_result_bytes || !host_.has_reached_result_limit()) {
    return true;
  }
  COVER_BRANCH("R9_stored_results_full");
  send_reply(attempt, {.kind = ReplyKind::Overloaded});
  return false;
}

void RequestService::complete_reply(ClientReply& reply) const {
  reply.shard = replica_.get_shard();
  reply.term = leader_.get_term();
  reply.epoch = leader_.get_served_epoch();
  reply.commit_index = leader_.is_serving() ? state_.get_commit_index() : 0;
}

void RequestService::send_reply(ConnectionId connection, ClientReply reply) {
  complete_reply(reply);
  if (reply.kind == ReplyKind::Expired) {
    host_.send_shard_info(connection, reply.shard);
  }
  host_.counters.overloaded_replies += reply.kind == ReplyKind::Overloaded ? 1 : 0;
  host_.transport.send_message(connection, reply);
}

void RequestService::send_reply(const Attempt& attempt, ClientReply reply) {
  reply.tag = attempt.request.tag;
  send_reply(attempt.connection, reply);
}

void RequestService::send_reply_after_commit(const Attempt& attempt, ClientReply reply,
                                             LogIndex index) {
  leader_.expedite_commit(index);
  queue_reply(attempt, reply, index);
}

void RequestService::queue_reply(const Attempt& attempt, ClientReply reply, LogIndex index) {
  reply.view = state_.get_last_view().position;
  if (index <= state_.get_commit_index()) {
    send_reply(attempt, reply);
    return;
  }
  reply.tag = attempt.request.tag;
  host_.waiting_bytes += reply.result.size();
  pending_replies_.emplace_hint(
      pending_replies_.end(), index,
      PendingReply{attempt.connection, reply, std::string(reply.result), host_.get_time()});
}

void RequestService::handle_commit() {
  const LogIndex commit_index = state_.get_commit_index();
  if (!pending_replies_.empty()) {
    auto item = pending_replies_.begin();
    for (; item != pending_replies_.end() && item->first <= commit_index; ++item) {
      PendingReply& pending = item->second;
      host_.waiting_bytes -= pending.result.size();
      host_.counters.commit_wait_time.record_duration(host_.get_time() - pending.start_time);
      pending.reply.result = pending.result;
      send_reply(pending.connection, pending.reply);
    }
    pending_replies_.erase(pending_replies_.begin(), item);
  }
  std::erase_if(completed_indexes_, [&](LogIndex index) { return index <= commit_index; });
  if (!queues_.get_waiters().empty()) {
    queues_.wake_commit_queue(commit_index);
    run_ready_waiters();
  }
}

void RequestService::admit_requests() {
  if (leader_.is_serving()) {
    queues_.wake_admission_queue();
    run_ready_waiters();
  }
}

void RequestService::run_timers() {
  queues_.expire_waiters([&](const Waiter& waiter) {
    COVER_BRANCH("B2_waiter_timed_out");
    SlowRequestLog& log = host_.counters.slow_requests;
    if (const Instant now = host_.get_time(); log.is_slow(now - waiter.arrival_time)) {
      log.record_request(now, decode_trusted<ClientRequest>(waiter.encoded_request),
                         "timed out after", now - waiter.arrival_time);
    }
    send_reply(waiter.connection, {.kind = ReplyKind::TimedOut, .tag = waiter.tag});
  });
  run_ready_waiters();
}

void RequestService::interrupt_requests() {
  ConnectionId informed_connection = ConnectionId::None;
  const auto refuse_request = [&](ConnectionId connection, ReplyKind kind, std::uint64_t tag) {
    if (std::exchange(informed_connection, connection) != connection) {
      host_.send_shard_info(connection, replica_.get_shard());
    }
    host_.transport.send_message(connection,
                                 ClientReply{kind, replica_.get_shard(), tag, replica_.get_term()});
  };
  for (const auto& [id, waiter] : queues_.get_waiters()) {
    refuse_request(waiter.connection, ReplyKind::NotLeader, waiter.tag);
  }
  for (const auto& [index, pending] : pending_replies_) {
    COVER_BRANCH("reply_interrupted");
    refuse_request(pending.connection, ReplyKind::Interrupted, pending.reply.tag);
  }
}

void RequestService::cancel_stale_record(const RequestId& id) {
  if (leader_.is_serving() && !leader_.is_paused() && has_room(Room::Control) &&
      executor_.get_latest().find_request(id).state == RequestState::New &&
      !queues_.has_request(id)) {
    COVER_BRANCH("S4_record_cancelled");
    executor_.append_entry({.kind = EntryKind::Cancel, .id = id});
  }
}

}  // namespace tandemkv
