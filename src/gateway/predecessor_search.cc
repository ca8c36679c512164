#include "gateway/predecessor_search.h"

#include <algorithm>
#include <utility>

namespace tandemkv::gateway {
namespace {

constexpr Duration lookup_interval = std::chrono::milliseconds(20);
// The longest time from a pool's decision to open a connection until the gateway accepts it.
constexpr Duration max_connect_delay = std::chrono::seconds(1);

bool may_include(const WriteHistory& history, const CandidateWrite& write) {
  // A name that the application set with a command is not restored after a reconnect.
  return history.library_name == write.library->name &&
         (write.client_name.empty() || history.client_name.empty() ||
          history.client_name == write.client_name) &&
         (history.has_remote_lease() || history.may_contain(write.fingerprint));
}

}  // namespace

Relation classify_history(const WriteHistory& history, const CandidateWrite& write, Instant time) {
  using enum Relation;
  const bool is_in_use =
      history.is_open() && !history.is_remote && history.input_time > write.reconnect_time;
  if (is_in_use || !may_include(history, write)) {
    return Unrelated;
  }
  const Relation after_timeout =
      time >= history.change_time + inactivity_timeout ? Predecessor : Undecided;
  // A proxy acknowledges replies that it may fail to forward. No fault is visible then, so only a
  // write that has the exact form of an automatic resend is suspected.
  const bool has_form_of_resend = write.library->resends && !write.follows_reply;
  switch (history.state) {
    case DeliveryState::Pending:
      return after_timeout;
    case DeliveryState::Delivered:
      return has_form_of_resend && history.is_streaming ? after_timeout : Unrelated;
    case DeliveryState::Closed:
      return has_form_of_resend ? Predecessor : Unrelated;
    case DeliveryState::Failed:
      break;
  }
  return Predecessor;
}

PredecessorSearch::PredecessorSearch(HistoryRecord& record, Heartbeats& heartbeats,
                                     WriteFences& fences, CandidateWrite write)
    : record_(record),
      heartbeats_(heartbeats),
      fences_(fences),
      write_(std::move(write)),
      lookup_(record.schedule_lookup()) {}

std::optional<Result<Predecessors>> PredecessorSearch::poll_result(Instant time) {
  if (next_lookup_time_ && time >= *next_lookup_time_) {
    next_lookup_time_.reset();
    lookup_ = record_.schedule_lookup();
  }
  if (next_lookup_time_ || record_.get_finished_lookup() < lookup_) {
    return std::nullopt;
  }
  if (!record_.get_read_status().is_ok()) {
    return record_.get_read_status();
  }
  if (!first_result_time_) {
    first_result_time_ = time;
    for (const auto& [id, history] : record_.get_histories()) {
      const InitialState initial{history->activity_count, history->has_remote_lease()};
      if (find_relation(*history, initial, time) != Relation::Unrelated) {
        initial_states_.emplace(id, initial);
      }
    }
  }
  Predecessors predecessors;
  bool is_decided = true;
  for (const auto& [id, initial] : initial_states_) {
    const auto entry = record_.get_histories().find(id);
    if (entry == record_.get_histories().end()) {
      continue;
    }
    const std::shared_ptr<StoredHistory>& history = entry->second;
    const Relation relation = find_relation(*history, initial, time);
    if (relation == Relation::Unrelated) {
      continue;
    }
    if (history->has_remote_lease()) {
      if (history->failed_revocation && history->revocation_failure_time > *first_result_time_) {
        return history->failed_revocation->failure;
      }
      if (relation == Relation::Predecessor && !history->running_revocation) {
        fences_.revoke_leases(record_, history->get_gateway_id(), time);
      }
      is_decided = false;
    }
    // A pending history usually changes before a load would finish.
    if (!history->is_loaded() &&
        (relation == Relation::Predecessor || history->state != DeliveryState::Pending)) {
      record_.load_fingerprints(history);
    }
    is_decided &= relation == Relation::Predecessor && history->is_loaded();
    predecessors.push_back(history);
  }
  if (!is_decided) {
    next_lookup_time_ = time + lookup_interval;
    return std::nullopt;
  }
  remove_idle_pool_members(predecessors);
  return predecessors;
}

Relation PredecessorSearch::find_relation(const StoredHistory& history, const InitialState& initial,
                                          Instant time) const {
  // The first increment may stem from input that preceded the reconnect. Under a lease the second
  // may too, since input does not wait for the header that is in flight.
  if (history.is_open() &&
      history.activity_count >= initial.activity_count + (initial.has_remote_lease ? 3 : 2)) {
    return Relation::Unrelated;
  }
  // See the invariant of InlineRecorder.
  if (history.failed_revocation &&
      !history.failed_revocation->failed_shards.contains(write_.shard) &&
      !history.may_contain(write_.fingerprint)) {
    return Relation::Unrelated;
  }
  const Relation relation = classify_history(history, write_, time);
  // A gateway that has stopped cannot record the failure of its idle connections.
  if (relation == Relation::Unrelated && history.is_remote &&
      history.state == DeliveryState::Delivered && may_include(history, write_)) {
    using enum Heartbeats::Liveness;
    const Heartbeats::Liveness liveness =
        heartbeats_.poll_liveness(history.get_gateway_id(), *first_result_time_);
    if (liveness != Running) {
      return liveness == Stopped ? Relation::Predecessor : Relation::Undecided;
    }
  }
  // The peer of a connection that keeps delivering the replies of a long pipeline still reads.
  // The end of a lease also changes the header, but shows nothing about the peer.
  const bool makes_progress =
      !initial.has_remote_lease && history.change_time > *first_result_time_ + max_connect_delay;
  return relation == Relation::Undecided && makes_progress ? Relation::Unrelated : relation;
}

// A pool opens a connection when all others are busy, and those may be idle afterward. If a proxy
// had cut them, each would have been replaced.
void PredecessorSearch::remove_idle_pool_members(Predecessors& predecessors) const {
  const auto is_idle_member = [&](const std::shared_ptr<StoredHistory>& history) {
    return !write_.library->is_multiplexed && !history->is_remote &&
           history->state == DeliveryState::Delivered &&
           history->change_time + max_connect_delay >= write_.reconnect_time &&
           may_include(*history, write_);
  };
  std::size_t idle_count = 0;
  Instant idle_time = Instant::max();
  for (const auto& [id, history] : record_.get_histories()) {
    if (is_idle_member(history)) {
      ++idle_count;
      idle_time = std::min(idle_time, history->input_time);
    }
  }
  std::size_t opened_count = 0;
  for (const auto& [id, history] : record_.get_histories()) {
    if (history->first_fingerprint == write_.fingerprint && history->open_time >= idle_time &&
        !is_idle_member(history)) {
      ++opened_count;
    }
  }
  if (opened_count < idle_count) {
    std::erase_if(predecessors, is_idle_member);
  }
}

Predecessors find_failed_predecessors(const HistoryRecord& record, const CandidateWrite& write,
                                      Instant time) {
  Predecessors predecessors;
  for (const auto& [id, history] : record.get_histories()) {
    if (history->state == DeliveryState::Failed && history->is_loaded() &&
        classify_history(*history, write, time) == Relation::Predecessor) {
      predecessors.push_back(history);
    }
  }
  return predecessors;
}

}  // namespace tandemkv::gateway
