#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "common/config.h"
#include "net/transport.h"
#include "node/node_identity.h"
#include "wal/wal_format.h"

namespace tandemkv {

// Needs a peer's rights. Any node answers at once with an IdentityReply.
struct IdentityLookup {
  static constexpr MessageType type = MessageType::IdentityLookup;
  NodeId sender = NodeId::None;
  std::string_view sender_address;
  ClusterId cluster_id = ClusterId::None;
  bool needs_wal_end = false;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.sender, self.sender_address, self.cluster_id);
    visit.visit_added(self.needs_wal_end);
  }
};

struct IdentityReply {
  static constexpr MessageType type = MessageType::IdentityReply;
  ClusterMap map;  // Has no cluster_id and no contents if the node is empty.

  static void visit_fields(auto& self, auto& visit) { visit(self.map); }
};

// V4: precedes the IdentityReply if the lookup needs it.
struct WalEndNotice {
  static constexpr MessageType type = MessageType::WalEndNotice;
  WalBoundary wal_end;  // The last one in a heartbeat of the lookup's sender.

  static void visit_fields(auto& self, auto& visit) { visit(self.wal_end); }
};

// N2: asks a sample of the other nodes for their clusters, in rounds, and lets an empty node join
// the one that has its disk id or the configured id. A lookup also tells its receiver the sender's
// cluster, so one round of each node that has joined spreads a new cluster to all founders. The
// replies also bring a restarted node the latest map without the metadata shard (V8).
class IdentityPoll final : public TransportHandler {
 public:
  // Receives the sender and the contents of each WalEndNotice.
  using WalEndListener = std::function<void(NodeId, const WalBoundary&)>;

  IdentityPoll(const ClusterConfig& config, NodeId node_id, const Clock& clock,
               Transport& transport, NodeIdentity& identity, ReplicaSet& replicas,
               std::uint64_t random_seed, WalEndListener check_wal_end);

  // Call when node says, in a lookup or a Hello, that it belongs to cluster_id.
  void record_claim(NodeId node, std::string_view address, ClusterId cluster_id);
  // Returns the latest time for the next call.
  Instant run_pending_work();
  // N7: the node has started on a disk of another cluster than the expected one.
  [[nodiscard]] bool has_foreign_disk() const { return has_foreign_disk_; }
  // Empty unless has_foreign_disk().
  [[nodiscard]] std::string describe_problem() const;
  // For an empty node: why it is, and what ends that.
  [[nodiscard]] std::string describe_empty_node() const;

  void handle_open(ConnectionId /*connection*/) override {}
  void handle_frame(ConnectionId connection, std::string_view payload) override;
  void handle_close(ConnectionId connection, const Status& reason) override;

 private:
  struct Contact {
    std::string address;
    ClusterId cluster_id = ClusterId::None;  // Of its last claim.
    std::string last_error;
  };

  [[nodiscard]] bool needs_wal_end() const {
    return config_.replica_count == 1 && !has_finished_round_;
  }
  [[nodiscard]] std::vector<NodeId> draw_targets();
  void start_round();
  void finish_round();
  void report_error(NodeId node, std::string_view message);
  void consider_cluster(NodeId node, ClusterMap map);
  [[nodiscard]] std::string describe_unexpected_cluster(ClusterId cluster_id) const;

  const ClusterConfig& config_;
  const NodeId node_id_;
  const Clock& clock_;
  Transport& transport_;
  NodeIdentity& identity_;
  ReplicaSet& replicas_;
  std::mt19937_64 random_;
  const WalEndListener check_wal_end_;
  std::map<NodeId, Contact> contacts_;
  // Of the current round.
  std::map<ConnectionId, NodeId> unanswered_lookups_;
  std::optional<ClusterMap> latest_map_;  // Of the configured cluster, while this node is empty.
  Instant start_time_ = Instant::min();
  bool is_round_open_ = false;

  Duration round_interval_;
  const ClusterId configured_id_;
  ClusterId announced_cluster_id_;  // In the lookups of the last round.
  bool has_finished_round_ = false;
  bool has_foreign_disk_ = false;
};

}  // namespace tandemkv
