#pragma once

#include <memory>
#include <string>
#include <vector>

#include "raft/raft_state.h"
#include "shard/recovery/witness.h"
#include "shard/shard_environment.h"
#include "shard/state/control_state.h"
#include "shard/state/shard_cells.h"
#include "wire/log_anchor.h"

namespace tandemkv {

// V6: a shard's committed state at one index, without the cells. The stored cells reflect at least
// this index and possibly later committed entries, which is harmless since effects are blind
// writes.
struct ShardMetadata {
  std::uint32_t generation = 0;
  Position position;
  std::vector<Position> term_starts;
  std::string control_state;
  TermLeaders term_leaders;
  // These two concern only the node that stores them.
  SharedCells shared_cells;
  std::string initial_hard_state;  // SP6: a child's HardState, until its WAL has any.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.generation, self.position, self.term_starts, self.control_state);
    visit.visit_added_if(!self.term_leaders.empty() || self.shared_cells.is_set(),
                         self.term_leaders);
    visit.visit_added_if(self.shared_cells.is_set(), self.shared_cells, self.initial_hard_state);
  }
};

// The first state of a shard that a split creates. Its log continues after the split entry.
struct ChildShard {
  ShardId shard{};
  ControlState control_state;
  ShardMetadata metadata;  // Without the generation and the hard state.
};

enum class AnchorMatch : std::uint8_t {
  Same,
  Different,
  Unknown,  // The replica has not applied enough entries to tell.
};

// The state machine of one replica: the cells and the control state that the applied entries
// determine, and their copy in the store.
class ShardState {
 public:
  // Applying this many entries together overlaps their cache misses.
  static constexpr LogIndex apply_batch_size = 32;

  ShardState(const ShardEnvironment& environment, RaftState& raft, Witness& witness,
             ShardCells& cells);

  // Between the log's base index and the commit index. At a leader it is the commit index.
  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }
  // U6: the cache or the buffer has the effects up to this index. The log and a leader's versions
  // must keep the later ones. It advances only in apply_entries and apply_effect_slice.
  [[nodiscard]] LogIndex get_cached_index() const { return cached_index_; }
  [[nodiscard]] const ControlState& get_committed() const { return committed_; }
  [[nodiscard]] CellCache& get_cache() const { return cells_.get_cache(); }
  [[nodiscard]] ShardCells& get_cells() const { return cells_; }
  [[nodiscard]] std::uint32_t get_generation() const { return generation_; }
  // False right after a snapshot installation or a restart, while cells may reflect later entries.
  [[nodiscard]] bool is_exact() const { return applied_index_ >= newest_cell_index_; }

  // L3: compares this replica's log with that of a reader, who has passed last_read_index in it.
  [[nodiscard]] AnchorMatch match_anchor(const LogAnchor& anchor, LogIndex last_read_index) const;

  // Applies the committed entries up to any bad one (L4), and drops the witness records that they
  // resolve.
  void apply_entries();
  // Returns the work that was done.
  std::size_t apply_effect_slice(std::size_t max_work);
  // Empties the queue of U6.
  void finish_effects() { cells_.finish_queued_effects(); }

  // Checkpoints.
  [[nodiscard]] ShardMetadata get_metadata(std::string control_state) const;
  // Starts to encode the present control state. continue_capture returns it after enough slices.
  void begin_capture() {
    capture_ = std::make_unique<ControlCapture>(committed_.begin_capture(applied_index_));
  }
  std::unique_ptr<ControlCapture> continue_capture(std::size_t slot_count) {
    return committed_.continue_capture(*capture_, slot_count) ? std::move(capture_) : nullptr;
  }
  // Writes to the WAL everything that get_metadata and the cells do not cover.
  void rewrite_live_wal_records();
  // The index of the metadata in the store, from which a snapshot starts.
  [[nodiscard]] LogIndex get_checkpoint_index() const { return checkpoint_index_; }
  void record_checkpoint(LogIndex index) { checkpoint_index_ = index; }
  // The store may hold cells of earlier generations, which the next checkpoint deletes.
  [[nodiscard]] bool has_stale_generation() const { return has_stale_generation_; }
  // Returns their keys. The caller deletes them.
  std::vector<KeyRange> take_stale_ranges();

  // Splits.
  // True if an applied split awaits the write-back of its cells.
  [[nodiscard]] bool has_unstored_children() const { return !unstored_children_.empty(); }
  [[nodiscard]] bool has_unstored_child(LogIndex max_index) const {
    return has_unstored_children() &&
           unstored_children_.front().metadata.position.index <= max_index;
  }
  // Returns those up to index, and gives them their part of the generation. The caller stores the
  // metadata of index at once, with get_shared_cells().
  std::vector<ChildShard> take_children(LogIndex index);
  [[nodiscard]] const SharedCells& get_shared_cells() const { return shared_cells_; }
  // This replica's part of its generation. It includes the unstored children.
  [[nodiscard]] HashRange get_stored_hashes() const { return shared_cells_.hashes; }
  // Metadata before this index belongs to more hashes.
  [[nodiscard]] LogIndex get_stored_split_index() const { return stored_split_index_; }
  [[nodiscard]] std::uint64_t estimate_stored_bytes() const;

  // Snapshots.
  // Chooses the generation of the next replace_state, and returns its prefix.
  std::string open_generation();
  [[nodiscard]] std::uint32_t get_next_generation() const { return next_generation_; }
  // Freezes the log, writes batch and metadata to the store, and then installs the metadata.
  // The cells may reflect entries up to newest_cell_index.
  void replace_state(StoreBatch batch, ShardMetadata metadata, LogIndex newest_cell_index);
  // W4: continues in an empty generation, and keeps the log and the control state. The caller
  // writes the result at once, together with the condition Diverged.
  [[nodiscard]] StoreBatch discard_cells();

  // Recovery calls these in order. The first also starts a child.
  void recover_metadata(const ShardMetadata& metadata);
  void recover_record(std::string_view payload);

 private:
  // Replaces the log and the committed state. Keeps the hard state and undropped witness records.
  void install_metadata(const ShardMetadata& metadata);
  // Returns some of the unapplied committed entries, and prefetches their cells. Returns none if
  // the first is bad.
  std::span<const Entry> decode_entries();
  void apply_entry(const Entry& entry, bool is_deferred);
  void advance_cached_index();
  void update_reservations();
  // R9: deletes the records of freed_results, and clears it.
  void delete_result_records(std::vector<LogIndex>& freed_results);
  void add_child(const SplitDetail& detail);
  void set_generation(std::uint32_t generation, const SharedCells& shared_cells);
  [[nodiscard]] std::vector<KeyRange> list_stale_ranges() const;

  const ShardEnvironment& environment_;
  RaftState& raft_;
  Witness& witness_;
  ShardCells& cells_;
  LogIndex applied_index_ = 0;
  LogIndex cached_index_ = 0;
  std::unique_ptr<ControlCapture> capture_;  // Of committed_.
  ControlState committed_;
  Reservation client_table_;
  Reservation lock_table_;
  LogIndex checkpoint_index_ = 0;
  LogIndex newest_cell_index_ = 0;
  std::uint32_t generation_ = 0;
  std::uint32_t next_generation_ = 0;
  bool has_stale_generation_ = false;
  SharedCells shared_cells_;
  LogIndex stored_split_index_ = 0;
  std::vector<ChildShard> unstored_children_;  // In log order.
};

}  // namespace tandemkv
