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
    std::string violation = check_splits(replica->get_state().get_committed().get_split());
    if (violation.empty() && replica->get_leader() != nullptr &&
        progress.leader_term != replica->get_term()) {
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
  return check_ownership(history, entry, index);
}

// A sole replica may have trimmed a split entry before its node is observed.
std::string ReplicaInvariants::check_splits(const SplitState& split) {
  const auto [new_hash, old_hash] = std::ranges::mismatch(split.split_hashes, split_hashes_);
  if (new_hash != split.split_hashes.end() && old_hash != split_hashes_.end()) {
    return fmt::format("it has split_hashes={}, but the committed splits are {}",
                       fmt::join(split.split_hashes, ","), fmt::join(split_hashes_, ","));
  }
  split_hashes_.insert(split_hashes_.end(), new_hash, split.split_hashes.end());
  return {};
}

std::string ReplicaInvariants::check_ownership(ShardHistory& history, const Entry& entry,
                                               LogIndex index) {
  if (entry.kind == EntryKind::Split) {
    history.moved_ranges[index] = decode_trusted<SplitDetail>(entry.detail).child_range;
  }
  std::string violation;
  for (const auto& [split_index, range] : history.moved_ranges) {
    const bool is_later = split_index < index;
    visit_effects(entry.effects, [&, moved_range = range](const Effect& effect, bool) {
      if (is_later && !effect.key.starts_with(result_record_prefix) &&
          moved_range.has_hash(get_key_hash(effect.key))) {
        violation =
            fmt::format("index={} changes the moved key {}", index, quote_bytes(effect.key));
      }
    });
  }
  return violation;
}

}  // namespace tandemkv::simulator
