#pragma once

#include <string>

#include "cluster/admin/node_report.h"
#include "common/rate_limited_log.h"
#include "node/admin/admin_command.h"
#include "node/admin/map_controller.h"
#include "node/admin/snapshot_service.h"
#include "node/node.h"

namespace tandemkv {

// Everything of a node that is off the data path: the cluster map, repair and the admin commands.
// Deterministic. It installs the node's admin hooks; destroy it just before the node.
class AdminService {
 public:
  explicit AdminService(Node& node);
  AdminService(const AdminService&) = delete;

  // Call before each Node::run_pending_work. Returns the latest time for the next call.
  Instant run_pending_work();
  void add_command(const std::string& name, AdminHandler handler);
  [[nodiscard]] MapStore& get_map_store() { return map_controller_.get_store(); }
  [[nodiscard]] MapController& get_map_controller() { return map_controller_; }

  // Adds to the reply to "status" what only the process knows. May be empty.
  std::function<void(NodeReport&)> complete_report;

 private:
  // Sends the refusal if it returns false.
  bool authorize_request(ConnectionId connection, const AdminRequest& request);
  void handle_request(ConnectionId connection, const AdminRequest& request);

  Node& node_;
  RateLimitedLog refusal_log_;
  AdminHandlers handlers_;
  MapController map_controller_;
  SnapshotService snapshot_service_;
};

}  // namespace tandemkv
