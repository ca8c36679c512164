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
         history.may_contain(write.fingerprint);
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
                                     CandidateWrite write)
    : record_(record),
      heartbeats_(heartbeats),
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
      if (find_relation(*history, history->activity_count, time) != Relation::Unrelated) {
        initial_activity_counts_.emplace(id, history->activity_count);
      }
    }
  }
  Predecessors predecessors;
  bool is_decided = true;
  for (const auto& [id, activity_count] : initial_activity_counts_) {
    const auto entry = record_.get_histories().find(id);
    if (entry == record_.get_histories().end()) {
      continue;
    }
    const std::shared_ptr<StoredHistory>& history = entry->second;
    const Relation relation = find_relation(*history, activity_count, time);
    if (relation == Relation::Unrelated) {
      continue;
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

Relation PredecessorSearch::find_relation(const StoredHistory& history,
                                          std::uint64_t initial_activity_count,
                                          Instant time) const {
  // The first increment may stem from input that preceded the reconnect.
  if (history.is_open() && history.activity_count >= initial_activity_count + 2) {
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
  const bool makes_progress = history.change_time > *first_result_time_ + max_connect_delay;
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
