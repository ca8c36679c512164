#include "simulator/cluster/replica_invariants.h"

#include <algorithm>

#include "common/keys.h"

namespace tandemkv::simulator {

std::string ReplicaInvariants::check_node(const Node& node) {
  for (const Replica* replica : node.get_replicas()) {
    Progress& progress = progress_[{node.get_id(), replica->get_shard()}];
    const LogIndex commit_index = replica->get_raft_state().get_commit_index();
    if (progress.boot_id != node.get_boot_id() || commit_index < progress.commit_index) {
      progress = {.boot_id = node.get_boot_id()};
    }
    std::string violation;
    if (replica->get_leader() != nullptr && progress.leader_term != replica->get_term()) {
      progress.leader_term = replica->get_term();
      violation = check_leader(shards_[replica->get_shard()], *replica);
    }
    while (violation.empty() && progress.commit_index < commit_index) {
      violation = check_entry(shards_[replica->get_shard()], *replica, ++progress.commit_index);
    }
    if (!violation.empty()) {
      return fmt::format("node {} in shard {}: {}", node.get_id(), replica->get_shard(), violation);
    }
  }
  return {};
}

std::string ReplicaInvariants::check_leader(ShardHistory& history, const Replica& replica) {
  const Term term = replica.get_term();
  if (!history.leader_terms.insert(term).second) {
    return fmt::format("term={} has a second leader", term);
  }
  for (LogIndex index = history.entries.size(); index > 0; --index) {
    const CommittedEntry& entry = history.entries[index - 1];
    if (entry.commit_term < term) {
      return replica.get_raft_state().get_log().has_position({entry.term, index})
                 ? ""
                 : fmt::format("the leader of term={} lacks committed index={}", term, index);
    }
  }
  return {};
}

std::string ReplicaInvariants::check_entry(ShardHistory& history, const Replica& replica,
                                           LogIndex index) {
  const Log& log = replica.get_raft_state().get_log();
  const Term term = log.get_position(index).term;
  if (index > history.entries.size()) {
    history.entries.push_back({term, replica.get_term()});
  }
  CommittedEntry& committed = history.entries[index - 1];
  if (committed.term != term) {
    return fmt::format("index={} is committed with term={} and with term={}", index, term,
                       committed.term);
  }
  // The replica discards a bad entry before it applies it.
  if (index <= log.get_base_index() || replica.get_raft_state().find_bad_entry(index, index) != 0) {
    return {};
  }
  const std::uint64_t hash = hash_bytes(log.get_entry(index)) | 1;
  if (committed.hash != 0) {
    return committed.hash == hash ? "" : fmt::format("committed index={} has two contents", index);
  }
  committed.hash = hash;
  const auto entry = decode_trusted<Entry>(log.get_entry(index));
  cuts_.add_entry(replica.get_shard(), index, entry);
  if (entry.has_request() && !history.request_indexes.emplace(entry.id, index).second) {
    return fmt::format("index={} and index={} have the same request id",
                       history.request_indexes[entry.id], index);
  }
  return {};
}

}  // namespace tandemkv::simulator
