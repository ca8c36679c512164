#pragma once

#include <optional>
#include <string>
#include <vector>

#include "node/admin/map_store.h"

namespace tandemkv {

// V14. If every node changed the map itself, one report would win each version, and all the others
// would read the map and plan moves in vain. So a node writes its reports to a field of its own in
// the metadata shard, and that shard's leader applies all that have arrived in one change.
// A report may be lost or applied twice: a node repeats it until its map shows the effect.
class ReportInbox {
 public:
  ReportInbox(Node& node, MapStore& store) : node_(node), store_(store) {}

  // Returns false, without calling callback, if the same reports were posted within
  // repeat_interval. Precondition: is_plain_report holds for each.
  bool post_reports(const std::vector<MapChange>& reports, Duration repeat_interval,
                    MapStore::Callback callback);
  // Call regularly. It has an effect only at the leader of the metadata shard.
  void collect_reports();

 private:
  void take_reports();
  void apply_reports(std::vector<MapChange> reports);
  void finish_collection(const Status& status);

  Node& node_;
  MapStore& store_;
  std::string posted_reports_;
  Instant post_time_;
  bool is_collecting_ = false;
  Position collected_position_;  // The end of the metadata shard's log at the last collection.
  std::optional<std::uint64_t> planned_version_;  // Of the last map to which reports were applied.
};

}  // namespace tandemkv
