#include "worker/wal_history.h"

#include <algorithm>
#include <iterator>

namespace tandemkv {
namespace {

// Each has a few bytes per shard, and every checkpoint stores them.
constexpr std::size_t max_index_entries = 64;

}  // namespace

void WalHistory::discard_beyond_end() {
  std::erase_if(index_, [&](const WalIndexEntry& entry) {
    return entry.boundary.position >= wal_.get_durable_end().position;
  });
}

void WalHistory::add_index_entry() {
  WalIndexEntry entry{wal_.get_durable_end(),
                      std::vector<LogEnd>(replicas_.get_initial_placement().size())};
  for (const Replica* replica : replicas_.get_replicas()) {
    entry.log_ends[to_integer(replica->get_shard())] = {
        replica->get_state().get_generation(),
        replica->get_raft_state().get_log().get_last_index()};
  }
  index_.push_back(std::move(entry));
  if (index_.size() > max_index_entries) {
    // A search then starts at the preceding entry, so the one with the closest neighbors goes.
    const auto get_distance = [](auto middle) {
      return std::next(middle)->boundary.position.segment -
             std::prev(middle)->boundary.position.segment;
    };
    auto closest = index_.begin() + 1;
    for (auto candidate = closest; candidate + 1 != index_.end(); ++candidate) {
      closest = get_distance(candidate) < get_distance(closest) ? candidate : closest;
    }
    index_.erase(closest);
  }
}

const WalBoundary* WalHistory::find_start(const Replica& replica, LogIndex index) const {
  const auto entry = std::find_if(index_.rbegin(), index_.rend(), [&](const WalIndexEntry& other) {
    const LogEnd& end = other.log_ends[to_integer(replica.get_shard())];
    return end.last_index < index && end.generation == replica.get_state().get_generation();
  });
  return entry == index_.rend() ? nullptr : &entry->boundary;
}

void WalHistory::discard_through(WalPosition position) {
  std::erase_if(index_,
                [&](const WalIndexEntry& entry) { return entry.boundary.position <= position; });
}

void WalHistory::release_segments(std::uint64_t max_bytes) {
  while (!index_.empty() && wal_.count_bytes_from(index_.front().boundary.position) > max_bytes) {
    index_.erase(index_.begin());
  }
  follow_wal();
  WalPosition start = index_.back().boundary.position;
  for (Replica* replica : replicas_.get_replicas()) {
    const RaftState& raft = replica->get_raft_state();
    const std::vector<StoredIndex>& stored_indexes = raft.get_hard_state().stored_indexes;
    for (const Member& member : raft.get_last_view().members) {
      // V7's index survives a restart, but its last announcement may have been lost.
      const auto stored = std::ranges::find(stored_indexes, member.node, &StoredIndex::node);
      const LogIndex index = std::max(stored == stored_indexes.end() ? 0 : stored->index,
                                      replica->get_raft().get_replicated_index());
      if (const WalBoundary* boundary = find_start(*replica, index + 1)) {
        start = std::min(start, boundary->position);
      }
    }
  }
  std::erase_if(index_,
                [&](const WalIndexEntry& entry) { return entry.boundary.position < start; });
  wal_.retain_segments(start);
}

}  // namespace tandemkv
