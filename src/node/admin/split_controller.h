#pragma once

#include <string>
#include <vector>

#include "cluster/map_change.h"
#include "node/node.h"

namespace tandemkv {

// SP1: carries out the intent of the cluster map if this node leads its shard, and reports the
// outcome.
class SplitController {
 public:
  explicit SplitController(Node& node) : node_(node) {}

  // Call in each iteration. Returns the latest time for the next call.
  Instant run_pending_work();
  void add_report(std::vector<MapChange>& reports) const;
  // Why the split has not begun. Empty unless this node leads the shard.
  [[nodiscard]] const std::string& get_problem() const { return attempt_.problem; }

 private:
  // One term's work on one intent.
  struct Attempt {
    std::uint64_t intent_version = 0;
    Term term = Term::None;
    Instant start_time;
    LogIndex view_index = 0;  // Of a view that was appended after the cancellation, or 0.
    bool has_shard_problem = false;
    std::string problem;
  };

  // Returns the replica of the intent's shard, if there is an intent and the replica serves.
  [[nodiscard]] Replica* find_parent() const;
  [[nodiscard]] bool has_split_entry(const Replica& parent) const;
  void try_split(Replica& parent);

  Node& node_;
  Attempt attempt_;
};

}  // namespace tandemkv
