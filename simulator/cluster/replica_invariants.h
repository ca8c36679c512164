#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "node/node.h"
#include "simulator/cluster/cut_checker.h"

namespace tandemkv::simulator {

// Checks the replicas' internal state, which reveals a violation before any client can see it:
// each term has one leader, committed entries agree, a leader holds every entry that an earlier
// term committed, and no request id has two committed entries. Splits form one sequence, and no
// entry changes a key that another shard owns.
class ReplicaInvariants {
 public:
  // Call after each iteration of node's loop. Returns a description of a violation, or "".
  std::string check_node(const Node& node);

  // The highest that any replica has reached.
  LogIndex get_commit_index(ShardId shard) { return shards_[shard].entries.size(); }
  [[nodiscard]] const CutChecker& get_cuts() const { return cuts_; }
  // Of the split entries that have committed.
  [[nodiscard]] const std::vector<KeyHash>& get_split_hashes() const { return split_hashes_; }

 private:
  struct CommittedEntry {
    Term term = Term::None;
    Term commit_term = Term::None;  // The entry was committed in this term or earlier.
    std::uint64_t hash = 0;         // 0 until a replica is seen to hold the entry's bytes.
  };
  struct ShardHistory {
    std::set<Term> leader_terms;
    std::vector<CommittedEntry> entries;  // From index 1.
    std::map<RequestId, LogIndex> request_indexes;
    std::map<LogIndex, HashRange> moved_ranges;  // By the index of their split entries.
  };
  struct Progress {
    BootId boot_id = BootId::None;
    Term leader_term = Term::None;
    LogIndex commit_index = 0;
  };

  static std::string check_leader(ShardHistory& history, const Replica& replica);
  std::string check_entry(ShardHistory& history, const Replica& replica, LogIndex index);
  std::string check_splits(const SplitState& split);
  static std::string check_ownership(ShardHistory& history, const Entry& entry, LogIndex index);

  std::map<ShardId, ShardHistory> shards_;
  std::vector<KeyHash> split_hashes_;
  std::map<std::pair<NodeId, ShardId>, Progress> progress_;
  CutChecker cuts_;
};

}  // namespace tandemkv::simulator
