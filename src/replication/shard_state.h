#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "execution/control_state.h"
#include "replication/log.h"
#include "replication/replica_host.h"
#include "replication/witness.h"

namespace tandemkv {

// V6: a shard's committed state at one index, without the cells. The stored cells reflect at least
// this index and possibly later committed entries, which is harmless since effects are blind
// writes.
struct ShardMetadata {
  std::uint32_t generation = 0;
  Position position;
  std::vector<Position> term_starts;
  std::string control_state;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.generation, self.position, self.term_starts, self.control_state);
  }
};

// Everything that a replica stores: its promises, log, witness and committed state. It knows no
// roles and sends nothing, and recovery drives it through the same functions as replication.
class ShardState {
 public:
  // Applying this many entries together overlaps their cache misses.
  static constexpr LogIndex apply_batch_size = 32;

  ShardState(ReplicaHost& host, ShardId shard, const std::vector<NodeId>& initial_voters);

  [[nodiscard]] const HardState& get_hard_state() const { return hard_state_; }
  // Writes the state to the WAL.
  void set_hard_state(const HardState& hard_state);
  // V7. Keeps the highest index of each of members, and none of other nodes. Returns true if that
  // has changed the hard state.
  bool raise_stored_indexes(std::vector<StoredIndex> members);
  // May not be durable yet. A crash can only lower it, and loses no state that it stood for.
  [[nodiscard]] Trust get_trust() const;
  // The trust that a crash now would leave, which is what an operator may rely on.
  [[nodiscard]] Trust get_durable_trust() const;

  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] const ControlState& get_committed() const { return committed_; }
  [[nodiscard]] const View& get_committed_view() const {
    return committed_.get_view().position.is_set() ? committed_.get_view() : initial_view_;
  }
  [[nodiscard]] const View& get_last_view() const {
    return pending_views_.empty() ? get_committed_view() : pending_views_.back();
  }
  [[nodiscard]] bool has_pending_view() const { return !pending_views_.empty(); }
  [[nodiscard]] CellCache& get_cache() const { return *cache_; }
  [[nodiscard]] std::uint32_t get_generation() const { return generation_; }

  // Appends to the log in memory and returns the stored bytes.
  std::string_view append_entry(Term term, std::string_view entry);
  // Raft's consistency rule. Returns the last index of the run, or nothing if the previous
  // entry or a committed one does not match. Writes nothing to the WAL.
  std::optional<LogIndex> merge_run(const EntryRun& run, bool& has_new_entries);
  // Writes the entries from first_index on to the WAL.
  void write_entries(LogIndex first_index);
  // Applies the entries up to index. Stops after a marker entry and returns its label.
  std::optional<std::string_view> apply_entries(LogIndex index);

  // S1. Accepts the request and writes it to the WAL, or returns the reason for rejecting it.
  SlowReason record_request(const ClientRequest& request, Operations operations,
                            LogIndex fast_index);

  [[nodiscard]] ShardMetadata get_metadata() const;
  // Replaces the log and the committed state. Keeps the hard state and undropped witness records.
  void install_metadata(const ShardMetadata& metadata);
  // Writes to the WAL everything that get_metadata and the cells do not cover.
  void write_carry_over();
  void recover_record(std::string_view payload);

  Log log;
  Witness witness;

 private:
  void truncate_after(LogIndex index);
  void decode_entries(LogIndex last_index);
  void apply_entry(const Entry& entry);

  ReplicaHost& host_;
  HardState hard_state_;
  // The WAL batch that holds the last rise of the trust, and the trust before it.
  BatchNumber trust_batch_ = 0;
  Trust previous_trust_ = Trust::Excluded;
  LogIndex commit_index_ = 0;  // Also the applied index.
  std::uint32_t generation_ = 0;
  std::unique_ptr<CellCache> cache_;
  std::vector<View> pending_views_;
  ControlState committed_;
  View initial_view_;
};

}  // namespace tandemkv
