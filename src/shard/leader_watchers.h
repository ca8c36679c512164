#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "raft/raft_state.h"
#include "wire/messages.h"

namespace tandemkv {

// H8: the clients that have recently asked this replica for its leader. They are told of the next
// change, so that they need not poll while that leader is slow, or during an election.
class LeaderWatchers {
 public:
  // Call when connection is told the leader of raft.
  void add_watcher(ConnectionId connection, const RaftState& raft, Instant now) {
    if (now >= next_erase_time_) {
      next_erase_time_ = now + watch_duration;
      absl::erase_if(end_times_, [&](const auto& item) { return item.second < now; });
    }
    end_times_[connection] = now + watch_duration;
    leadership_ = {raft.get_term(), raft.get_leader_node()};
  }

  [[nodiscard]] std::uint32_t get_count() const { return end_times_.size(); }

  // Calls notify(connection) for each watcher, and forgets them, if the leader of raft has changed.
  void announce_change(const RaftState& raft, const Clock& clock, const auto& notify) {
    if (end_times_.empty() || leadership_ == std::pair(raft.get_term(), raft.get_leader_node())) {
      return;
    }
    // A candidacy must not end the watch, or the client would have to poll for its winner. After
    // the loss of a leader, many clients would all ask again at once, and so delay the election.
    if (raft.get_leader_node() == NodeId::None &&
        (leadership_.second == NodeId::None || get_count() >= ShardInfo::large_watcher_count)) {
      return;
    }
    for (const auto& [connection, end_time] : std::exchange(end_times_, {})) {
      if (end_time >= clock.get_time()) {
        notify(connection);
      }
    }
  }

 private:
  // Twice the time for which a client relies on it.
  static constexpr Duration watch_duration = std::chrono::seconds(2);

  absl::btree_map<ConnectionId, Instant> end_times_;
  std::pair<Term, NodeId> leadership_;
  Instant next_erase_time_;
};

}  // namespace tandemkv
