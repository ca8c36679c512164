#pragma once

// A consistent cut of all shards, without a pause. Requests and replies carry the epoch along every
// causal path (E1). So if each leader appends its marker exactly when its served epoch reaches the
// same value, whatever follows an entry behind one marker is behind the markers of all shards.

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "shard/logged_cuts.h"
#include "shard/request/executor.h"

namespace tandemkv {

// The cuts that one leader has been told to mark, by label.
class PlannedCuts {
 public:
  PlannedCuts(const RaftState& raft, RaftLeader& leader, Executor& executor,
              LoggedCuts& logged_cuts)
      : raft_(raft), leader_(leader), executor_(executor), logged_cuts_(logged_cuts) {}

  // Has no effect if label is planned already, or if the leader has served epoch, since its log may
  // then have entries that follow the cut (E5). Precondition: the leader serves.
  void plan_cut(const std::string& label, Epoch epoch);
  void forget_cut(const std::string& label);
  // True while a request with the cut's epoch would wait for a quorum (E7).
  [[nodiscard]] bool is_unconfirmed(const std::string& label) const;

  // Call with the epoch of a request before the request runs (E6, CB3), and with that of a tick.
  // Serves the epoch if it is confirmed.
  void mark_cuts(Epoch epoch) {
    if (epoch > leader_.get_served_epoch()) [[unlikely]] {
      append_markers(epoch);
      if (epoch <= leader_.get_confirmed_epoch()) {
        logged_cuts_.raise_served_epoch(epoch);
      }
    }
  }
  // Marks the cut unless a request has. Returns the marker's index, or nothing without a plan.
  std::optional<LogIndex> finish_cut(const std::string& label);

  // See MarkerListener. Precondition: the leader serves. Returns the entry's index.
  LogIndex append_marker(std::string_view label);

 private:
  void append_markers(Epoch max_epoch);

  std::map<std::string, Epoch> unmarked_cuts_;  // Invariant: each exceeds the served epoch.
  std::map<std::string, LogIndex> marker_indexes_;
  const RaftState& raft_;
  RaftLeader& leader_;
  Executor& executor_;
  LoggedCuts& logged_cuts_;
};

}  // namespace tandemkv
