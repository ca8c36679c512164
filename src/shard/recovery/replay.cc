#include "shard/recovery/replay.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "common/instrumentation.h"
#include "migration/witness_records.h"
#include "shard/recovery/voter_copies.h"
#include "shard/request/transaction_parts.h"

namespace tandemkv {
namespace {

// S7: prefers the copies that have a checksum. That omits the settings bound, of which the weakest
// counts.
std::string_view select_copy(WitnessCopies copies, std::size_t threshold) {
  const auto get_rank = [](const WitnessCopies::value_type& copy) {
    const auto request = decode_trusted<ClientRequest>(copy.second);
    return std::tuple(request.checksum != 0, request.settings_version_bound == 0,
                      request.settings_version_bound);
  };
  const auto max_rank = get_rank(std::ranges::max(copies, {}, get_rank));
  std::erase_if(copies, [&](const auto& copy) { return get_rank(copy) < max_rank; });
  return select_replay_copy(copies, std::min(threshold, copies.size()));
}

}  // namespace

Replay::Replay(const ShardEnvironment& environment, const RaftState& raft, Executor& executor,
               const RequestGate& gate, const ProgressTracker& progress,
               const std::vector<Vote>& votes)
    : environment_(environment),
      raft_(raft),
      executor_(executor),
      gate_(gate),
      progress_(progress) {
  const std::size_t threshold = get_replay_threshold(environment.replica_count);
  for (const UnreplayedRequest& item : executor.get_latest().get_unreplayed().get_requests()) {
    const auto request = decode_trusted<ClientRequest>(item.request);
    requests_.push_back(item.request);
    epoch_ = std::max(epoch_, request.epoch);
    if (item.locks_only_fields) {
      overlapping_ids_.insert(request.id);
    }
  }
  // Voters have sent only the records that are stamped with this log's last view entry.
  std::vector<VoterCopies> voters;
  std::map<RequestId, WitnessCopies> copies_by_id;
  for (const Vote& vote : votes) {
    std::vector<std::string> intact_copies;
    for (const auto& [id, copy] : voters.emplace_back(vote.witness_records).get_intact_copies()) {
      copies_by_id[id].emplace_back(decode_trusted<ClientRequest>(copy).witness_time_ms, copy);
      intact_copies.emplace_back(copy);
    }
    // A restarted witness can also hold records that it had dropped.
    overlapping_ids_.merge(find_overlapping_ids(
        intact_copies, [this](const auto& request) { return is_logged(request); }));
  }
  // S2, S3: a request completes early only after the view's leader has recorded it durably.
  const auto leader_vote = std::ranges::find_if(votes, [&](const Vote& vote) {
    return vote.node == raft.find_view_leader() && vote.trust == Trust::Verified;
  });
  has_leader_vote_ = leader_vote != votes.end();
  // S7: a request that reaches the threshold only with bad copies may be incomplete, and conflict
  // with a complete one. So these run last, in the order of their similarity to such a copy.
  std::multimap<std::size_t, std::string_view> uncertain_requests;
  for (const auto& [id, copies] : copies_by_id) {
    const std::string_view encoded_request = select_copy(copies, threshold);
    const auto request = decode_trusted<ClientRequest>(encoded_request);
    std::size_t copy_count = 0;
    std::size_t lacking_count = 0;  // Of verified voters.
    for (std::size_t index = 0; index < votes.size(); ++index) {
      const bool may_have_request = voters[index].may_have_request(id);
      copy_count += may_have_request ? 1 : 0;
      lacking_count += !may_have_request && votes[index].trust == Trust::Verified ? 1 : 0;
    }
    // A witness that has missed a conflict accepts writes to its records (D4). Such a write need
    // not be deferred if threshold verified voters lack it, since it then has no superquorum (S3).
    decode_trusted_operations(request.operations, operations_);
    if (copy_count < threshold || is_deferred(id) ||
        (lacking_count >= threshold && is_disputed())) {
      continue;
    }
    if (copies.size() >= threshold) {
      requests_.emplace_back(encoded_request);
    } else {
      std::size_t difference = SIZE_MAX;
      for (const VoterCopies& voter : voters) {
        if (!voter.get_intact_copies().contains(id)) {
          difference = std::min(difference, voter.count_different_bytes(encoded_request));
        }
      }
      uncertain_requests.emplace(difference, encoded_request);
    }
    if (has_leader_vote_ &&
        !voters[static_cast<std::size_t>(leader_vote - votes.begin())].may_have_request(id)) {
      incomplete_ids_.insert(id);
    }
    epoch_ = std::max(epoch_, request.epoch);
  }
  for (const auto& [difference, encoded_request] : uncertain_requests) {
    requests_.emplace_back(encoded_request);
  }
}

ClientRequest decode_witness_record(std::string_view encoded_request) {
  auto request = decode_trusted<ClientRequest>(encoded_request);
  if (!request.transactions.empty()) {
    request.kind = RequestKind::Prepare;  // A follower's copy has the kind Witness.
  }
  return request;
}

ClientRequest Replay::open_request(const std::string& encoded_request) {
  ClientRequest request = decode_witness_record(encoded_request);
  decode_trusted_operations(request.operations, operations_);
  executor_.find_records(operations_, records_);
  return request;
}

void Replay::replay_requests(std::function<void()> callback) {
  if (requests_.empty()) {
    callback();
    return;
  }
  callback_ = std::move(callback);
  std::vector<Record*> records;
  for (const std::string& encoded_request : requests_) {
    open_request(encoded_request);
    records.insert(records.end(), records_.begin(), records_.end());
  }
  is_loading_ = true;
  executor_.load_records(records, {}, pins_, std::bind_front(&Replay::handle_load, this),
                         [this, lifetime = std::weak_ptr(lifetime_)](Record& record) {
                           if (!lifetime.expired()) {
                             unload_if_overfull(record);
                           }
                         });
}

// U3. The records stay pinned until the replay ends, but only their deadlines must stay loaded.
void Replay::unload_if_overfull(Record& record) {
  if (!environment_.admission.is_cache_overfull()) [[likely]] {
    return;
  }
  std::string name(overflow_cell_prefix);
  for (std::string previous_name; name != previous_name && name != cell_name_end;) {
    previous_name = name;
    name = executor_.get_cache().unload_cells(record, previous_name, cell_name_end);
  }
}

// U3. Only an evaluation that has made progress unloads, so a step of any size completes. A store
// that hangs delays the failover by at most the stall timeout per unloading.
bool Replay::limit_loaded_cells() {
  const CacheAccount& account = environment_.cache_account;
  const std::uint64_t loaded_bytes = executor_.get_cache().get_loaded_bytes();
  const std::size_t step_count = evaluator_->count_completed_steps();
  if (loaded_bytes - unload_point_.loaded_bytes <= account.max_record_bytes / 2 ||
      step_count <= unload_point_.step_count || !environment_.admission.is_cache_overfull()) {
    return true;
  }
  if (std::ranges::any_of(records_, [&](const Record* record) {
        return record->store_batch > account.durable_store_batch;
      })) {
    const Instant now = environment_.clock.get_time();
    const Instant start_time = unload_point_.store_wait_start_time.value_or(now);
    unload_point_.store_wait_start_time = start_time;
    environment_.checkpoint_signals.request_batch_submission();
    return now - start_time >= environment_.settings.get_stall_timeout();
  }
  for (Record* record : records_) {
    unload_if_overfull(*record);
  }
  unload_point_ = {loaded_bytes, step_count};
  return true;
}

// B1. Witnesses record requests that no leader has admitted, and each may make a large entry.
// Those entries can commit before the view, which is what frees the witnesses' records.
bool Replay::reserve_capacity() {
  if (appended_bytes_ <= get_free_bytes() && !has_large_result_) [[likely]] {
    return true;
  }
  // A backlog of earlier terms commits only together with an entry of this one.
  const Log& log = raft_.get_log();
  const bool has_only_old_backlog = executor_.get_pending_bytes() > 0 &&
                                    log.get_position(log.get_last_index()).term < raft_.get_term();
  if (!has_only_old_backlog && !ignores_backlog_ &&
      !gate_.has_backlog_capacity(AdmissionClass::Strong)) {
    COVER_BRANCH("F2_replay_awaits_backlog");
    const Instant now = environment_.clock.get_time();
    wait_start_time_ = wait_start_time_.value_or(now);
    ignores_backlog_ = now - *wait_start_time_ >= environment_.settings.get_stall_timeout() &&
                       may_commit_need_view();
    return false;
  }
  wait_start_time_.reset();
  if (has_large_result_ && !permit_) {
    permit_ = environment_.work_scheduler.acquire_evaluation_permit();
    if (!permit_) {
      environment_.work_scheduler.schedule_slice(raft_.get_shard());
      return false;
    }
  }
  return true;
}

// V2: an unverified voter can count as verified once it has logged a view.
bool Replay::may_commit_need_view() const {
  return executor_.get_pending_bytes() > 0 &&
         std::ranges::any_of(progress_.get_links(), [&](const FollowerLink& link) {
           return link.is_voter && link.trust != Trust::Verified &&
                  environment_.peers.get_peer(link.node).is_alive;
         });
}

void Replay::resume_requests() {
  if (wait_start_time_ || (evaluator_ && unload_point_.store_wait_start_time)) [[unlikely]] {
    environment_.work_scheduler.schedule_slice(raft_.get_shard());
  }
}

// After a failed load the leader goes on without the requests that it may omit. If there is none,
// it defers the unreadable ones (D7), or resigns (D2).
void Replay::handle_load(bool is_loaded) {
  if (!is_loaded) {
    permit_ = nullptr;
    has_large_result_ = false;
  }
  if (!is_loaded && defers_unreadable_requests_) {
    evaluator_.reset();
    defer_request(requests_.front());
    requests_.pop_front();
  }
  if (is_loaded || defers_unreadable_requests_) {
    is_loading_ = false;
    run_slice(environment_.work_scheduler.get_slice_work());
    return;
  }
  const auto is_optional = [this](const std::string& encoded_request) {
    const auto request = decode_trusted<ClientRequest>(encoded_request);
    return is_logged(request) || incomplete_ids_.contains(request.id);
  };
  if (std::ranges::none_of(requests_, is_optional)) {
    is_blocked_ = true;
    return;
  }
  COVER_BRANCH("D2_replay_omits_requests");
  evaluator_.reset();
  pins_.release_records();
  std::erase_if(requests_, is_optional);
  replay_requests(std::exchange(callback_, nullptr));
}

bool Replay::awaits_leader_vote() const {
  constexpr std::uint64_t max_election_count = 8;
  const NodeId view_leader = raft_.find_view_leader();
  const bool has_witness_record = std::ranges::any_of(requests_, [&](const std::string& request) {
    return !is_deferred(decode_trusted<ClientRequest>(request).id);
  });
  return has_witness_record && !has_leader_vote_ && view_leader != NodeId::None &&
         environment_.peers.get_peer(view_leader).is_alive &&
         to_integer(raft_.get_term()) <
             to_integer(raft_.get_last_view().position.term) + max_election_count;
}

void Replay::retry_blocked_replay() {
  if (!is_blocked_) [[likely]] {
    return;
  }
  if (!is_damaged(raft_.get_condition())) {
    // Such a leader never resigns (D2). A scrub may have read all cells.
    is_blocked_ = false;
    evaluator_.reset();
    pins_.release_records();
    replay_requests(std::exchange(callback_, nullptr));
  } else if (raft_.get_condition() == CellCondition::Unreadable && !awaits_leader_vote()) {
    is_blocked_ = false;
    evaluator_.reset();
    defers_unreadable_requests_ = true;
    handle_load(/*is_loaded=*/true);
  }
}

bool Replay::is_disputed() const { return executor_.get_hash_mismatch().may_differ(operations_); }

// pins_ holds every record that was readable. The writes to one record keep their order (S6).
bool Replay::must_defer() {
  return (defers_unreadable_requests_ && executor_.find_records(operations_, records_) > 0) ||
         deferred_.shares_record(operations_) || is_disputed();
}

void Replay::defer_request(const std::string& encoded_request) {
  const RequestId id = decode_trusted<ClientRequest>(encoded_request).id;
  UnreplayedRequest item{encoded_request, overlapping_ids_.contains(id)};
  if (!is_deferred(id)) {
    COVER_BRANCH("D7_request_deferred");
    executor_.append_entry(
        {.kind = EntryKind::UnreplayedRequest, .detail = encode_to_string(item)});
    appended_bytes_ += encoded_request.size();
  }
  deferred_.add_request(std::move(item));
}

bool Replay::is_logged(const ClientRequest& request) const {
  const ControlState& latest = executor_.get_latest();
  return !is_deferred(request.id) && latest.find_request(request.id).state != RequestState::New;
}

// No request runs before the view, so no record changes between two slices.
std::size_t Replay::run_slice(std::size_t max_work) {
  if (is_loading_) {
    return 0;  // The leader of an earlier term has scheduled the shard.
  }
  std::size_t work = 0;
  for (; !requests_.empty(); requests_.pop_front()) {
    if (!evaluator_ && !reserve_capacity()) {
      return work;
    }
    if (!evaluator_ && !begin_request(requests_.front())) {
      permit_ = nullptr;
      has_large_result_ = false;
      continue;
    }
    const SliceEnd slice_end =
        evaluator_->run_slice({max_work - std::min(work, max_work), work == 0});
    work += evaluator_->get_slice_work();
    // The replays of many shards would otherwise each hold such a result.
    if (!has_large_result_ && evaluator_->get_result_buffer().get_size() > get_free_bytes()) {
      has_large_result_ = true;
      if (!reserve_capacity()) {
        evaluator_.reset();
        return work;
      }
    }
    switch (slice_end) {
      case SliceEnd::WorkLimit:
        COVER_BRANCH("F2_replay_sliced");
        environment_.work_scheduler.schedule_slice(raft_.get_shard());
        return work;
      case SliceEnd::MissingCells:
        if (!limit_loaded_cells()) {
          return work;
        }
        is_loading_ = true;
        executor_.load_cells(evaluator_->list_missing_cells(),
                             std::bind_front(&Replay::handle_load, this));
        return work;
      case SliceEnd::Complete:
        break;
    }
    const ClientRequest request = open_request(requests_.front());
    Evaluation evaluation = evaluator_->get_evaluation();
    limit_shared_result(request, evaluation);
    executor_.append_write(request, operations_, evaluation, /*is_replay=*/true,
                           /*locks_only_fields=*/overlapping_ids_.contains(request.id));
    ++environment_.counters.replayed_writes;
    appended_bytes_ += evaluation.result.size() + evaluation.effects.size();
    evaluator_.reset();
    permit_ = nullptr;
    has_large_result_ = false;
    for (Record* record : records_) {
      unload_if_overfull(*record);
    }
  }
  pins_.release_records();
  std::exchange(callback_, nullptr)();
  return work;
}

bool Replay::begin_request(const std::string& encoded_request) {
  const ClientRequest request = open_request(encoded_request);
  if (!is_logged(request) && must_defer()) {
    defer_request(encoded_request);
    return false;
  }
  const ReplayAction action =
      choose_replay_action(request, operations_,
                           {.control = executor_.get_latest(),
                            .is_logged = is_logged(request),
                            .has_dependency = raft_.get_log().has_position(request.dependency),
                            .is_overdue = has_deadline_until(executor_.get_versions(), records_,
                                                             request.witness_time_ms)});
  if (action == ReplayAction::Skip) {
    if (is_deferred(request.id)) {
      // It cannot have completed, and only an entry with its id releases its records.
      executor_.append_entry({.kind = EntryKind::Cancel, .id = request.id});
    }
    return false;
  }
  COVER_BRANCH("F2_replayed");
  if (request.kind == RequestKind::Prepare) {
    COVER_BRANCH("F2_prepare_replayed");
  }
  if (action == ReplayAction::FailWithConflict) {
    executor_.append_write(request, operations_,
                           {.outcome = ErrorCode::Conflict, .has_ineffective_mutation = true},
                           /*is_replay=*/true);
    ++environment_.counters.replayed_writes;
    return false;
  }
  evaluator_ = std::make_unique<Evaluator>();
  unload_point_ = {executor_.get_cache().get_loaded_bytes()};
  executor_.begin_evaluation(*evaluator_, make_replay_input(request, {operations_, records_}));
  return true;
}

// F2. A decider's part is executed despite a lock, and then fails with Conflict (T2).
ReplayAction choose_replay_action(const ClientRequest& request, Operations operations,
                                  const ReplayState& state) {
  const ControlState& latest = state.control;
  // T9: the request may have completed under the leader that granted a lock without record reads.
  const bool is_locked = latest.get_locks().find_conflict(operations) != nullptr;
  if (state.is_logged) {
    COVER_BRANCH("F2_request_in_log");
  } else if (request.is_fenced(latest.get_fence_index())) {
    // A write that ran before the fence precedes it in this log, so this one never ran (R10).
    COVER_BRANCH("F2_record_fenced");
  } else if (request.is_outdated(latest.get_settings_version())) {
    COVER_BRANCH("F2_record_outdated");  // Likewise (R13).
  } else if (latest.get_split().has_moved_key(operations)) {
    COVER_BRANCH("F2_record_moved");  // The same holds for a split (SP4).
  } else if (latest.get_role().role != ShardRole::Primary) {
    COVER_BRANCH("F2_record_of_other_role");  // And for the end of the primary role (CB12).
  } else if (!state.has_dependency) {
    COVER_BRANCH("F2_dependency_lost");
  } else if (request.participants.empty() && is_locked) {
    COVER_BRANCH("F2_record_locked");
  } else if (state.is_overdue) {
    // It is not complete (X5), and would see a record after its deadline.
    COVER_BRANCH("F2_record_overdue");
  } else {
    return is_locked ? ReplayAction::FailWithConflict : ReplayAction::Evaluate;
  }
  return ReplayAction::Skip;
}

}  // namespace tandemkv
