#pragma once

// After a split, parent and child keep their cells in one generation of the store, until snapshots
// replace them. So no replica can tell by itself that a generation is stale (SP5).

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/shard_table.h"
#include "store/record_store.h"

namespace tandemkv {

// One replica's part of a shared generation.
struct SharedCells {
  std::string generation_prefix;  // Empty if the replica's generation has never been shared.
  HashRange hashes;               // The parts of a generation start as all hashes together.

  [[nodiscard]] bool is_set() const { return !generation_prefix.empty(); }
  static void visit_fields(auto& self, auto& visit) { visit(self.generation_prefix, self.hashes); }
};

// The SharedCells of a node's replicas, as the store has them after the submitted batches.
class SharedGenerations {
 public:
  // Replaces the earlier ones of shard. cells may be unset.
  void set_cells(ShardId shard, const SharedCells& cells);
  // Returns what no replica uses of the generations of shard before end_generation, and of all
  // shared ones. Deleting it again has no effect.
  [[nodiscard]] std::vector<KeyRange> list_stale_ranges(ShardId shard,
                                                        std::uint32_t end_generation) const;
  // Returns the fraction of the hashes in use of its generation that shard has.
  [[nodiscard]] double get_share(ShardId shard, const ShardTable& table) const;

 private:
  // By generation prefix. One without parts stays, since a checkpoint may still write to it.
  std::map<std::string, std::map<ShardId, HashRange>> parts_;
};

}  // namespace tandemkv
