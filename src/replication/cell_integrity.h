#pragma once

#include <cstdint>

#include "common/cell_condition.h"
#include "replication/shard_state.h"
#include "storage/record_store.h"

namespace tandemkv {

// The stored condition of one replica's cells. It applies to one generation, so the batch that
// installs a snapshot also ends the damage and makes the cells unconfirmed.
class CellIntegrity {
 public:
  CellIntegrity(RecordStore& store, ShardId shard, const ShardState& state)
      : store_(store), shard_(shard), state_(state) {}

  // Blocks; for start-up.
  void read_from_store();

  [[nodiscard]] CellCondition get_condition() const {
    return stored_.generation == state_.get_generation() ? stored_.condition
                                                         : CellCondition::Unconfirmed;
  }
  [[nodiscard]] bool has_damage() const { return is_damaged(get_condition()); }
  // The Unix time at which a scrub last confirmed the replica, or 0.
  [[nodiscard]] std::int64_t get_scrub_time_ms() const { return stored_.scrub_time_ms; }

  // Returns false, with no effect, unless condition is worse than the present one.
  bool record_damage(CellCondition condition);
  // A scrub has read all cells, so an earlier read error was transient.
  void record_complete_read();
  void record_confirmation(std::int64_t scrub_time_ms);
  void write_to_store();

 private:
  struct StoredValue {
    std::uint32_t generation = 0;
    CellCondition condition = CellCondition::Intact;
    std::int64_t scrub_time_ms = 0;

    static void visit_fields(auto& self, auto& visit) {
      visit(self.generation, self.condition, self.scrub_time_ms);
    }
  };

  RecordStore& store_;
  const ShardId shard_;
  const ShardState& state_;
  StoredValue stored_;
};

}  // namespace tandemkv
