#include "worker/wal_history.h"

#include <algorithm>
#include <iterator>

namespace tandemkv {
namespace {

// Each has a few bytes per shard, and every checkpoint stores them.
constexpr std::size_t max_index_entries = 64;

// W2: no snapshot could replace these entries. A damaged leader sends none (D2), and in a conflict
// it would erase one of the versions (D4).
bool needs_unlimited_retention(const Replica& replica) {
  return replica.get_integrity().has_damage() || replica.get_hash_mismatch().is_set();
}

}  // namespace

std::vector<WalIndexEntry>::const_reverse_iterator find_entry_before(
    const std::vector<WalIndexEntry>& index, std::int64_t time_ms) {
  // A node that starts beside a wrong clock can store a late time, so the times are not sorted.
  const auto first_later_entry = std::ranges::find_if(
      index, [&](const WalIndexEntry& other) { return other.time_ms >= time_ms; });
  const auto entry = std::ranges::max_element(std::make_reverse_iterator(first_later_entry),
                                              index.rend(), {}, &WalIndexEntry::time_ms);
  // The entries of release 0.2.0 have no time, so they may be later than time_ms.
  return entry == index.rend() || entry->time_ms == 0 ? index.rend() : entry;
}

void WalHistory::discard_beyond_end() {
  std::erase_if(index_, [&](const WalIndexEntry& entry) {
    return entry.boundary.position >= wal_.get_durable_end().position;
  });
}

void WalHistory::add_index_entry() {
  WalIndexEntry entry{wal_.get_durable_end(),
                      std::vector<LogEnd>(replicas_.get_shard_table().get_id_count()),
                      clock_.get_history_time_ms()};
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
    const LogEnd end = other.get_log_end(replica.get_shard());
    return end.last_index < index && end.generation == replica.get_state().get_generation();
  });
  if (entry == index_.rend()) {
    return nullptr;
  }
  const bool is_retained =
      wal_.count_bytes_from(entry->boundary.position) <= settings_.retained_wal_bytes ||
      (settings_.retained_wal_bytes != 0 && needs_unlimited_retention(replica));
  return is_retained ? &entry->boundary : nullptr;
}

bool WalHistory::has_entry(ShardId shard, LogIndex index) const {
  return settings_.retained_wal_bytes > 0 &&
         find_start(*replicas_.find_replica(shard), index) != nullptr;
}

void WalHistory::discard_through(WalPosition position) {
  std::erase_if(index_,
                [&](const WalIndexEntry& entry) { return entry.boundary.position <= position; });
}

void WalHistory::discard_segments(SegmentNumber first_segment) {
  if (std::ranges::none_of(replicas_.get_replicas(), [](const Replica* replica) {
        return needs_unlimited_retention(*replica);
      })) {
    discard_through({first_segment - 1, UINT32_MAX});
  }
}

void WalHistory::release_segments(std::uint64_t max_bytes) {
  while (!index_.empty() && wal_.count_bytes_from(index_.front().boundary.position) > max_bytes) {
    index_.erase(index_.begin());
  }
  follow_wal();
  // The history begins at the last index entry that is older than its retention.
  const std::int64_t start_time_ms =
      clock_.get_bounds().earliest_ms - settings_.history_retention.count() / 1000;
  auto first_entry = index_.begin();
  while (first_entry + 1 != index_.end() &&
         (clock_.get_corrections().correct_time(first_entry[1].time_ms) <= start_time_ms ||
          wal_.count_bytes_from(first_entry->boundary.position) > settings_.history_bytes)) {
    ++first_entry;
  }
  WalPosition start = first_entry->boundary.position;
  for (Replica* replica : replicas_.get_replicas()) {
    const auto retain_entries_after = [&](LogIndex index) {
      if (const WalBoundary* boundary = find_start(*replica, index + 1)) {
        start = std::min(start, boundary->position);
      }
    };
    if (RaftLeader* leader = replica->get_raft_leader()) {
      for (const FollowerLink& link : leader->get_progress().get_links()) {
        if (link.rebuild.snapshot_index != 0) {
          retain_entries_after(std::max(link.rebuild.snapshot_index, link.match_index));
        }
      }
    }
    const RaftState& raft = replica->get_raft_state();
    const std::vector<StoredIndex>& stored_indexes = raft.get_hard_state().stored_indexes;
    for (const Member& member : raft.get_last_view().members) {
      // V7's index survives a restart, but its last announcement may have been lost.
      const auto stored = std::ranges::find(stored_indexes, member.node, &StoredIndex::node);
      retain_entries_after(std::max(stored == stored_indexes.end() ? 0 : stored->index,
                                    replica->get_raft().get_replicated_index()));
    }
  }
  std::erase_if(index_,
                [&](const WalIndexEntry& entry) { return entry.boundary.position < start; });
  wal_.retain_segments(start);
}

}  // namespace tandemkv
