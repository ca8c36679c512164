#include "shard/shard_leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/instrumentation.h"
#include "shard/change_publisher.h"
#include "shard/request/request_validation.h"

namespace tandemkv {

ShardLeader::ShardLeader(const ShardEnvironment& environment, const RaftState& raft,
                         RaftLeader& leader, ShardState& state, Witness& witness,
                         LogRetention& retention, const CellIntegrity& integrity)
    : environment_(environment),
      raft_(raft),
      leader_(leader),
      executor_(environment, raft, leader, state, integrity),
      queues_(environment.clock, environment.memory_budget),
      locks_(environment, raft.get_shard(), executor_, queues_),
      sliced_requests_(environment, raft.get_shard(), executor_, queues_),
      replies_(environment, raft, leader, state),
      gate_(environment, raft, leader, executor_, queues_, locks_, sliced_requests_, replies_),
      rules_(environment, raft, leader, state, witness, executor_, queues_, locks_, replies_, gate_,
             [this, &state, &retention](const Attempt& attempt) {
               if (!publisher_) {
                 publisher_ = std::make_unique<ChangePublisher>(environment_, raft_, leader_, state,
                                                                executor_, replies_,
                                                                expiry_scanner_, retention);
               }
               publisher_->handle_request(attempt.connection, attempt.request);
             }),
      maintenance_(environment, raft, leader, executor_, locks_),
      expiry_scanner_(environment, raft, state, executor_),
      key_scanner_(environment, raft.get_shard(), executor_, state.get_committed(), queues_),
      snapshot_transfers_(environment, raft, leader, state, integrity),
      replay_(environment, raft, executor_, gate_, leader.get_progress(), leader.get_votes()) {
  leader.start_term(std::max(executor_.get_latest().get_entry_epoch(), replay_.get_epoch()));
  replay_.replay_requests([this] { finish_replay(); });
  leader.flush_log();
}

ShardLeader::~ShardLeader() = default;

// L3. The entry precedes the first view, so it has committed when the leader serves.
void ShardLeader::log_own_boot_id() {
  if (!has_logged_boot_id_) {
    has_logged_boot_id_ = true;
    const TermLeader leader{leader_.get_term(), environment_.peers.get_own_state().boot_id};
    executor_.append_entry({.kind = EntryKind::TermLeader, .detail = encode_to_string(leader)});
  }
}

// R13. A deferred request may have completed under the earlier settings, so it must run first (D7).
void ShardLeader::log_settings_version() {
  if (const std::uint64_t version = environment_.info_sender.get_enforced_settings_version();
      version > get_latest().get_settings_version() && get_unreplayed_count() == 0) [[unlikely]] {
    executor_.append_entry(
        {.kind = EntryKind::SettingsVersion, .detail = encode_to_string(version)});
  }
}

void ShardLeader::finish_replay() {
  log_settings_version();
  log_own_boot_id();
  if (get_unreplayed_count() > 0) {
    spdlog::error("node {} serves shard {} without the records of {} writes that it cannot replay",
                  environment_.node_id, raft_.get_shard(), get_unreplayed_count());
  }
  leader_.append_first_view();
}

// Only a failover replays requests. A damaged leader hands over to an undamaged voter by itself, so
// this concerns its own recovery, and voters whose damage may be in other records (D7).
bool ShardLeader::must_repeat_election() const {
  if (!is_damaged(raft_.get_condition())) {
    return !executor_.get_hash_mismatch().is_set();
  }
  // Each attempt doubles the delay.
  constexpr std::uint64_t max_doubling_count = 10;
  const auto oldest_request =
      decode_trusted<ClientRequest>(get_latest().get_unreplayed().get_requests().front().request);
  const std::uint64_t election_count =
      to_integer(leader_.get_term()) - to_integer(oldest_request.view.term);
  const bool is_delay_over = environment_.clock.get_time() - start_time_ >=
                             environment_.settings.get_shard_timeout() *
                                 (1 << std::min(election_count, max_doubling_count));
  const ProgressTracker& progress = leader_.get_progress();
  return is_delay_over && std::ranges::any_of(progress.get_links(), [&](const FollowerLink& link) {
           return link.is_voter && link.node != environment_.node_id && link.is_responsive() &&
                  link.condition == CellCondition::Unreadable && !progress.is_lagging(link);
         });
}

void ShardLeader::handle_request(ConnectionId connection, const ClientRequest& request,
                                 std::string_view encoded_request, Operations operations) {
  if (request.kind == RequestKind::ReadTime) [[unlikely]] {
    anchor_requests_.add_request({connection, request.tag});
    return;
  }
  Attempt attempt{connection, request, encoded_request, operations};
  // I6. Waiting requests would take the capacity that the conversion needs.
  if (environment_.info_sender.has_unconverted_shard() &&
      std::ranges::count(operations, OperationKind::RequireUnclaimed, &Operation::kind) > 0 &&
      get_latest().find_request(request.id).state == RequestState::New) [[unlikely]] {
    gate_.refuse_request(attempt.get_address(), RefusalReason::KeyConversion);
    return;
  }
  run_timed_attempt(attempt);
  // Those that waited for a lock run before a later request can take it again.
  if (!queues_.ready_queue.empty()) {
    run_ready_waiters();
  }
}

// The cached time does not advance while a request runs.
void ShardLeader::run_timed_attempt(Attempt& attempt) {
  SlowRequestLog& log = environment_.counters.slow_requests;
  const Duration start_time = environment_.counters.read_coarse_clock();
  cuts_.mark_cuts(attempt.request.epoch);
  rules_.run_attempt(attempt);
  if (publisher_) {
    publisher_->expedite_new_entries();
  }
  const Duration run_time = environment_.counters.read_coarse_clock() - start_time;
  if (log.is_slow(run_time)) [[unlikely]] {
    log.record_stall(environment_.clock.get_time(), attempt.request, run_time);
  }
}

void ShardLeader::resume_waiter(Waiter& waiter) {
  const auto request = decode_trusted<ClientRequest>(waiter.encoded_request);
  std::vector<Operation>& operations = environment_.scratch.resumed_operations;
  operations.clear();
  if (sliced_requests_.has_evaluation(&waiter)) {
    operations = sliced_requests_.get_operations();
  } else if (has_operations(request.kind)) {
    decode_trusted_operations(request.operations, operations);
  }
  Attempt attempt{waiter.connection, request, waiter.encoded_request, operations, &waiter};
  run_timed_attempt(attempt);
  if (attempt.is_waiting) {
    return;
  }
  const Instant now = environment_.clock.get_time();
  environment_.counters.queue_wait_time.record_duration(now - waiter.arrival_time);
  if (SlowRequestLog& log = environment_.counters.slow_requests;
      log.is_slow(now - waiter.arrival_time)) {
    log.record_request(now, request, "waited for", now - waiter.arrival_time);
  }
  erase_waiter(waiter.id);
}

void ShardLeader::erase_waiter(WaiterId id) {
  locks_.remove_waiter(id);
  queues_.erase_waiter(id);
}

Waiter* ShardLeader::pop_ready_waiter() {
  if (Waiter* waiter = queues_.pop_waiter(queues_.ready_queue)) {
    return waiter;
  }
  for (const WaitReason reason : {WaitReason::Backlog, WaitReason::LargeBacklog}) {
    if (environment_.fair_queue.has_waiter(reason, raft_.get_shard()) &&
        gate_.has_backlog_capacity(AdmissionClass::Causal, reason == WaitReason::LargeBacklog)) {
      return queues_.find_waiter(environment_.fair_queue.pop_waiter(reason, raft_.get_shard()));
    }
  }
  return nullptr;
}

void ShardLeader::run_ready_waiters() {
  WorkScheduler& scheduler = environment_.work_scheduler;
  while (scheduler.may_resume_waiter()) {
    Waiter* const waiter = pop_ready_waiter();
    if (waiter == nullptr) {
      return;
    }
    scheduler.record_resumption(attempt_work +
                                waiter->encoded_request.size() / bytes_per_work_unit);
    resume_waiter(*waiter);
  }
  COVER_BRANCH("B2_waiter_budget_exhausted");
  scheduler.schedule_waiters(raft_.get_shard());
}

void ShardLeader::wake_waiter(WaiterId id) {
  queues_.ready_queue.push_back(id);
  environment_.work_scheduler.schedule_waiters(raft_.get_shard());
}

void ShardLeader::refuse_waiter(const FairQueue::Item& item) {
  const Waiter& waiter = *queues_.find_waiter(item.waiter_id);
  const bool awaits_loop = item.reason == WaitReason::Turn ||
                           (item.reason == WaitReason::Share && item.cost[WriteBytes] == 0);
  gate_.refuse_request({waiter.connection, waiter.tag},
                       awaits_loop ? RefusalReason::WaitQueue : RefusalReason::Backlog);
  erase_waiter(waiter.id);
}

std::size_t ShardLeader::run_slice(std::size_t max_work) {
  executor_.release_entries();
  if (!replay_.is_complete()) {
    return replay_.run_slice(max_work);
  }
  const std::size_t work = (is_expiry_due() ? expiry_scanner_.run_slice(max_work / 2 + 1) : 0) +
                           key_scanner_.run_slice(max_work / 2 + 1) +
                           (publisher_ ? publisher_->run_slice(max_work / 2) : 0);
  return work + sliced_requests_.run_slice(
                    max_work - std::min(work, max_work / 2),
                    [this](Waiter& waiter) { resume_waiter(waiter); },
                    [this] { run_ready_waiters(); });
}

bool ShardLeader::may_change_deadlines() const {
  // D1: no rebuild will follow, and the reads that succeed are right.
  const bool is_unreadable_sole_replica =
      raft_.get_condition() == CellCondition::Unreadable && environment_.replica_count == 1;
  // CB12: a standby may yet get the renewal of a record.
  return leader_.is_serving() && !leader_.is_paused() && executor_.is_primary() &&
         (!is_damaged(raft_.get_condition()) || is_unreadable_sole_replica) &&
         !executor_.get_hash_mismatch().is_set() && get_unreplayed_count() == 0;
}

void ShardLeader::handle_commit() {
  executor_.release_entries();
  replies_.handle_commit();
  rules_.handle_commit();
  role_changes_.handle_commit();
  replay_.resume_requests();
  if (publisher_) {
    publisher_->handle_commit();
  }
  if (!queues_.get_waiters().empty()) {
    queues_.wake_commit_queue(raft_.get_commit_index());
    run_ready_waiters();
  }
}

void ShardLeader::handle_time_change() {
  const auto has_time_waiter = [&] {
    return !queues_.time_queue.empty() || !queues_.confirmation_queue.empty();
  };
  if (has_time_waiter()) {
    queues_.wake_time_queue(environment_.cluster_clock.get_bounds());
    queues_.wake_confirmation_queue(environment_.cluster_clock);
    run_ready_waiters();
  }
  if (has_time_waiter()) {
    environment_.cluster_clock.request_samples();
  }
}

void ShardLeader::admit_requests() {
  if (leader_.is_serving()) {
    if (logged_cuts_.needs_first_cut()) {
      advance_epoch(Epoch::None);
    }
    queues_.wake_admission_queue();
    run_ready_waiters();
  }
}

void ShardLeader::run_timers() {
  replay_.retry_blocked_replay();
  replay_.resume_requests();
  snapshot_transfers_.run_timers(/*is_disputed=*/executor_.get_hash_mismatch().is_set());
  sliced_requests_.run_timers();
  key_scanner_.run_timers();
  anchor_requests_.run_timers();
  rules_.run_timers();
  if (publisher_ && publisher_->has_streams()) {
    publisher_->run_timers();
  } else {
    publisher_ = nullptr;
  }
  queues_.expire_waiters([&](const Waiter& waiter) {
    COVER_BRANCH("B2_waiter_timed_out");
    SlowRequestLog& log = environment_.counters.slow_requests;
    if (const Instant now = environment_.clock.get_time(); log.is_slow(now - waiter.arrival_time)) {
      log.record_request(now, decode_trusted<ClientRequest>(waiter.encoded_request),
                         "timed out after", now - waiter.arrival_time);
    }
    replies_.send_reply({waiter.connection, waiter.tag}, {.kind = ReplyKind::TimedOut});
    locks_.remove_waiter(waiter.id);
  });
  locks_.run_timers();
  queues_.wake_commit_queue(raft_.get_commit_index());  // See Executor::expire_record.
  run_ready_waiters();
  if (leader_.is_serving() && !leader_.is_paused()) {
    log_unlogged_mismatch();
    if (rules_.has_lost_split()) [[unlikely]] {
      repeat_lost_split();
    }
    log_settings_version();
    maintenance_.run_timers();
    if (get_unreplayed_count() > 0 && must_repeat_election()) [[unlikely]] {
      leader_.begin_resignation();
    }
  }
  if (may_change_deadlines()) {
    deadline_assigner_.assign_deadlines();
  }
  if (is_expiry_due()) {
    environment_.work_scheduler.schedule_slice(raft_.get_shard());
  }
}

void ShardLeader::interrupt_requests() {
  for (const auto& [id, waiter] : queues_.get_waiters()) {
    replies_.redirect_request({waiter.connection, waiter.tag}, ReplyKind::NotLeader);
  }
  replies_.interrupt_replies();
  anchor_requests_.interrupt_requests();
  role_changes_.interrupt_changes();
  if (publisher_) {
    publisher_->end_streams();
  }
}

void ShardLeader::pause_writes(Duration duration) {
  leader_.pause_writes(duration);
  admit_requests();
}

Status ShardLeader::append_split(KeyHash first_hash) {
  const ShardId shard = raft_.get_shard();
  const ShardTable& shards = environment_.shards;
  if (shards.get_hash_shard(first_hash) != shard || shards.get_range(shard).first == first_hash) {
    return make_error(ErrorCode::InvalidArgument,
                      "first_hash={} must be in shard {}, but not its first", first_hash, shard);
  }
  if (rules_.has_lost_split()) {
    return make_error(ErrorCode::Conflict, "shard {} must first repeat an earlier split", shard);
  }
  std::vector<KeyHash> split_hashes = shards.get_split_hashes();
  split_hashes.push_back(first_hash);
  return append_split_entry(
      {{first_hash, shards.get_range(shard).last}, Epoch::None, std::move(split_hashes)});
}

std::optional<SplitDetail> find_lost_split(const ShardTable& shards, ShardId shard,
                                           const SplitState& state) {
  const std::vector<KeyHash>& hashes = shards.get_split_hashes();
  for (std::size_t count = state.split_hashes.size() + 1; count <= hashes.size(); ++count) {
    if (const ShardId child = shards.get_child(static_cast<std::uint32_t>(count));
        shards.get_parent(child) == shard) {
      return SplitDetail{
          shards.get_initial_range(child), Epoch::None, {hashes.data(), hashes.data() + count}};
    }
  }
  return std::nullopt;
}

// SP10. The child then starts with the cells of the old disk, whose age the operator has accepted.
void ShardLeader::repeat_lost_split() {
  const std::optional<SplitDetail> detail =
      find_lost_split(environment_.shards, raft_.get_shard(), get_latest().get_split());
  if (detail && append_split_entry(*detail).is_ok()) {
    spdlog::warn("node {} repeats the split of shard {} at hash {}, since its disk is older",
                 environment_.node_id, raft_.get_shard(), detail->child_range.first);
  }
}

Status ShardLeader::append_split_entry(SplitDetail detail) {
  const KeyHash first_hash = detail.child_range.first;
  const ControlState& latest = get_latest();
  // A lock cannot move, since its transaction names this shard. One of a key prefix has all hashes.
  const bool has_moving_lock =
      std::ranges::any_of(latest.get_locks().get_items(), [&](const auto& item) {
        const std::vector<Operation> operations =
            decode_unchecked_operations(item.second.operations);
        return names_key_prefix(operations) ||
               std::ranges::any_of(operations, [&](const Operation& operation) {
                 return get_key_hash(operation.key) >= first_hash;
               });
      });
  has_moving_lock ? rules_.hold_prepares(first_hash) : rules_.release_prepares();
  for (const auto& [is_obstacle, description] :
       std::initializer_list<std::pair<bool, std::string_view>>{
           {!leader_.is_serving() || leader_.is_paused(), "its leader does not serve"},
           {!raft_.is_view_settled(), "its members are changing"},
           {latest.get_split().split_hashes.size() > environment_.shards.get_split_count(),
            "its last split is not complete"},
           {latest.get_hash_mismatch().is_set() || executor_.get_hash_mismatch().is_set() ||
                get_unreplayed_count() > 0,
            "it has damaged records"},
           {environment_.info_sender.has_unconverted_shard(),
            "keys of release 0.1 await their conversion"},
           {has_moving_lock, "a transaction has locked a key that would move"}}) {
    if (is_obstacle) {
      return make_error(ErrorCode::Conflict, "shard {} cannot split now: {}", raft_.get_shard(),
                        description);
    }
  }
  detail.epoch = leader_.get_served_epoch();
  executor_.append_entry({.kind = EntryKind::Split, .detail = encode_to_string(detail)});
  leader_.expedite_commit(raft_.get_log().get_last_index());
  leader_.announce_commit(raft_.get_log().get_last_index());
  return {};
}

void ShardLeader::append_hash_mismatch(const HashMismatch& mismatch) {
  executor_.append_entry({.kind = EntryKind::HashMismatch, .detail = encode_to_string(mismatch)});
  leader_.expedite_commit(raft_.get_log().get_last_index());
  leader_.announce_commit(raft_.get_log().get_last_index());
}

// A conflict from before cluster version 4 is known only to some replicas.
void ShardLeader::log_unlogged_mismatch() {
  const HashMismatch& logged = get_latest().get_hash_mismatch();
  if (raft_.has_unlogged_mismatch() && !logged.is_set()) [[unlikely]] {
    HashMismatch mismatch = executor_.get_hash_mismatch();
    mismatch.marker_index = raft_.get_log().get_last_index();
    append_hash_mismatch(mismatch);
  }
}

}  // namespace tandemkv
