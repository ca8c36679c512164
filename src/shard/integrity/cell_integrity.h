#pragma once

#include "raft/raft_state.h"
#include "shard/integrity/hash_mismatch.h"
#include "shard/state/shard_state.h"
#include "store/record_store.h"

namespace tandemkv {

// Stores the condition of one replica's cells, which RaftState::get_condition returns. The stored
// value applies to one generation, so the batch that installs a snapshot also ends the damage and
// makes the cells unconfirmed.
class CellIntegrity {
 public:
  CellIntegrity(RecordStore& store, RaftState& raft, const ShardState& state)
      : store_(store), raft_(raft), state_(state) {}

  // Blocks; for start-up.
  void read_from_store();
  // The stored value, which a child inherits for its own generation.
  [[nodiscard]] std::string encode_state(std::uint32_t generation) const;
  void decode_state(std::string_view bytes);
  [[nodiscard]] CellCondition get_condition() const { return raft_.get_condition(); }
  [[nodiscard]] bool has_damage() const { return is_damaged(get_condition()); }
  // The Unix time at which a scrub last confirmed the replica, or 0.
  [[nodiscard]] std::int64_t get_scrub_time_ms() const {
    return std::max<std::int64_t>(scrub_time_ms_, 0);
  }
  // Its cells may be a copy of a disputed version although they count as intact (D4).
  [[nodiscard]] bool has_disputed_entries() const {
    return scrub_time_ms_ == disputed_scrub_time_ms;
  }
  // Y1: the earlier entries of this replica's WAL may be those of a diverged version.
  [[nodiscard]] LogIndex get_first_trusted_index() const { return first_trusted_index_; }
  // The marker of the last scrub that has confirmed these cells or their source, or 0.
  [[nodiscard]] LogIndex get_confirmed_index() const {
    return confirmed_generation_ == state_.get_generation() ? confirmed_index_ : 0;
  }
  // All members have agreed since a mismatch, but these cells may be from a disk copy before that.
  [[nodiscard]] bool predates_ended_mismatch(const ControlState& state) const {
    return get_confirmed_index() < state.get_past_mismatches().marker_index;
  }
  // Returns the records of which this replica may have a wrong version, and must therefore not use
  // (D4). state is its committed or its latest one.
  [[nodiscard]] const HashMismatch& get_hash_mismatch(const ControlState& state) const {
    const HashMismatch& logged =
        predates_ended_mismatch(state) ? state.get_past_mismatches() : state.get_hash_mismatch();
    return logged.is_set() && get_confirmed_index() < logged.marker_index ? logged
                                                                          : unlogged_mismatch_;
  }

  // Returns false, with no effect, unless condition is worse than the present one.
  bool record_damage(CellCondition condition);
  // batch is the result of ShardState::discard_cells.
  void record_discarded_cells(StoreBatch batch);
  // A scrub has read all cells, so an earlier read error was transient.
  void record_complete_read();
  // A scrub at marker_index has agreed on this replica's hash.
  void record_confirmation(std::int64_t scrub_time_ms, LogIndex marker_index);
  // A snapshot is being installed. It has a wrong version only if its sender may have one.
  void inherit_confirmation(LogIndex sender_confirmed_index);
  void write_to_store(StoreBatch batch = {});

  // A conflict that a scrub has found before cluster version 4 has no log entry. Each replica
  // stores its own copy instead, which spreads with the leader's Appends and snapshots.
  // This one is as HashMismatch::apply_verdict.
  void apply_unlogged_verdict(const HashMismatch& verdict, bool has_all_members);
  // The leader has an unlogged mismatch.
  void record_unlogged_mismatch(NodeId leader);
  // Likewise, and run has been received from it.
  void record_disputed_run(NodeId leader, Term term, const EntryRun& run);

 private:
  static constexpr std::int64_t disputed_scrub_time_ms = -1;

  RecordStore& store_;
  RaftState& raft_;
  const ShardState& state_;
  std::int64_t scrub_time_ms_ = 0;
  // It outlasts a snapshot, whose sender is one of the suspects. A restart loses its buckets.
  HashMismatch unlogged_mismatch_;
  // Of the last confirmation. Losing it only makes the replica refuse more.
  LogIndex confirmed_index_ = 0;
  std::uint32_t confirmed_generation_ = 0;
  LogIndex first_trusted_index_ = 0;
};

}  // namespace tandemkv
