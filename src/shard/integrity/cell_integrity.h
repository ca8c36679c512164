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
  [[nodiscard]] CellCondition get_condition() const { return raft_.get_condition(); }
  [[nodiscard]] bool has_damage() const { return is_damaged(get_condition()); }
  // The Unix time at which a scrub last confirmed the replica, or 0.
  [[nodiscard]] std::int64_t get_scrub_time_ms() const {
    return std::max<std::int64_t>(scrub_time_ms_, 0);
  }
  // D4: since the last confirmation, its log has taken writes from that of a disputed version.
  [[nodiscard]] bool has_disputed_entries() const {
    return scrub_time_ms_ == disputed_scrub_time_ms;
  }
  // Y1: the earlier entries of this replica's WAL may be those of a diverged version.
  [[nodiscard]] LogIndex get_first_trusted_index() const { return first_trusted_index_; }
  // D4: it outlasts a snapshot, whose sender is one of the suspects.
  [[nodiscard]] const HashMismatch& get_hash_mismatch() const { return hash_mismatch_; }

  // Returns false, with no effect, unless condition is worse than the present one.
  bool record_damage(CellCondition condition);
  // batch is the result of ShardState::discard_cells.
  void record_discarded_cells(StoreBatch batch);
  // A scrub has read all cells, so an earlier read error was transient.
  void record_complete_read();
  void record_confirmation(std::int64_t scrub_time_ms);
  // D4: this replica may lead with a sender's data before it has taken part in a scrub.
  void record_disputed_copy(NodeId node);
  void record_disputed_entries(NodeId node);
  // As HashMismatch::apply_verdict.
  void apply_verdict(const HashMismatch& verdict, bool has_all_members);
  void write_to_store(StoreBatch batch = {});

 private:
  static constexpr std::int64_t disputed_scrub_time_ms = -1;

  RecordStore& store_;
  RaftState& raft_;
  const ShardState& state_;
  std::int64_t scrub_time_ms_ = 0;
  HashMismatch hash_mismatch_;
  LogIndex first_trusted_index_ = 0;
};

}  // namespace tandemkv
