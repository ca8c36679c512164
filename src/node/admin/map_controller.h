#pragma once

#include <functional>
#include <map>
#include <vector>

#include "node/admin/map_store.h"
#include "node/admin/report_inbox.h"
#include "node/admin/split_controller.h"

namespace tandemkv {

// Keeps a node's cluster map current, and reports to the map what the node's leaders observe:
// completed moves and lost nodes. No node has state of its own about moves: whichever one changes
// the map also starts the next ones.
class MapController {
 public:
  explicit MapController(Node& node) : node_(node), store_(node) {}

  // Returns the latest time for the next call.
  Instant run_pending_work();
  [[nodiscard]] MapStore& get_store() { return store_; }
  [[nodiscard]] const SplitController& get_split_controller() const { return splits_; }

  // I6. Only a server has records of release 0.1, and replaces this.
  std::function<bool(ShardId)> is_shard_converted = [](ShardId) { return true; };

 private:
  // V13: a view entry that a leader appended while it had the map with map_version.
  struct ViewConfirmation {
    std::uint64_t map_version = 0;
    Position view;
  };

  Instant check_map();
  [[nodiscard]] Duration get_poll_interval(bool expects_change) const;
  // Returns false if it has sent no request.
  bool send_reports(const std::vector<MapChange>& reports);
  // V9: returns the terms of the leaders that need a current map to change their members, or to
  // split.
  [[nodiscard]] std::map<ShardId, Term> find_unconfirmed_leaders() const;
  // The replicas of moving shards that this node leads, and that have no current confirmation.
  [[nodiscard]] std::vector<Replica*> find_settled_replicas() const;
  // Drops the confirmations of earlier moves or terms, and starts those that are missing.
  void finish_request();
  [[nodiscard]] bool is_current(ShardId shard, const ViewConfirmation& confirmation) const;
  [[nodiscard]] std::vector<MapChange> find_completed_moves() const;
  void report_version(std::vector<MapChange>& reports) const;
  void report_space(std::vector<MapChange>& reports) const;
  void report_upgrade(std::vector<MapChange>& reports) const;
  void find_lost_nodes(std::vector<MapChange>& reports);

  Node& node_;
  MapStore store_;
  ReportInbox inbox_{node_, store_};
  SplitController splits_{node_};
  bool has_request_ = false;
  Instant next_check_time_;
  Instant poll_time_ = Instant::min();
  std::map<NodeId, Instant> silence_start_times_;
  std::map<ShardId, ViewConfirmation> confirmations_;
  bool awaits_confirmations_ = false;  // Their commit need not wait for next_check_time_.
};

}  // namespace tandemkv
