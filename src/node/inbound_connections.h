#pragma once

#include <functional>

#include "net/connection_map.h"
#include "node/identity_poll.h"
#include "node/node_identity.h"
#include "node/peer_links.h"
#include "node/reachability_monitor.h"
#include "worker/worker.h"

namespace tandemkv {

// Authorizes the connections of peers, clients and operators, and passes their frames on.
class InboundConnections final : public TransportHandler, public PeerFrameHandler {
 public:
  // Gets each AdminRequest, and sends it an AdminReply, at once or later.
  using AdminHandler = std::function<void(ConnectionId, const AdminRequest&)>;

  InboundConnections(const WorkerEnvironment& environment, NodeIdentity& identity,
                     IdentityPoll& identity_poll, PeerLinks& links,
                     ReachabilityMonitor& reachability, Worker& worker)
      : node_id_(environment.node_id),
        config_(environment.config),
        map_(environment.map),
        placement_hash_(hash_placement(worker.get_replica_set().get_initial_placement())),
        transport_(environment.transport),
        addresses_(environment.addresses),
        client_(environment.client),
        identity_(identity),
        identity_poll_(identity_poll),
        links_(links),
        reachability_(reachability),
        worker_(worker) {
    links.set_frame_handler(*this);
  }

  // Until then, every connection is closed at its Hello.
  void start_accepting() { is_accepting_ = true; }
  // close_handler gets each connection that has closed.
  void set_admin_handlers(AdminHandler handler, std::function<void(ConnectionId)> close_handler) {
    admin_handler_ = std::move(handler);
    admin_close_handler_ = std::move(close_handler);
  }
  [[nodiscard]] std::size_t get_connection_count() const { return connections_.get_size(); }
  // J2: closes the links of nodes that lack the new cluster version, and tells it to the clients.
  void follow_cluster_version();

  void handle_open(ConnectionId connection) override;
  void prefetch_connection(ConnectionId connection) override {
    connections_.prefetch_value(connection);
  }
  void preview_frames(std::string_view frames) override { worker_.prefetch_peer_frames(frames); }
  void finish_client_frames() override { worker_.run_request_batch(); }
  void handle_frame(ConnectionId connection, std::string_view payload) override;
  void handle_close(ConnectionId connection, const Status& reason) override;

 private:
  struct Connection {
    bool has_hello = false;
    bool has_lookup = false;
    bool has_description = false;
    ClusterVersion max_cluster_version = 0;  // Of the Hello.
    bool is_admitted = false;                // May send lookups and requests.
    ClusterId cluster_id = ClusterId::None;  // Of the Hello.
    Rights rights;
    NodeId peer = NodeId::None;  // Set on a replication link.
  };

  void drop_connection(ConnectionId connection);
  [[nodiscard]] bool has_cluster() const { return map_.cluster_id != ClusterId::None; }
  [[nodiscard]] Status check_node_version(ClusterVersion max_cluster_version) const;
  [[nodiscard]] Status check_hello(const Hello& hello, Rights rights) const;
  // Empty if this node serves a client that has the id client_cluster_id.
  [[nodiscard]] std::string find_refusal_reason(ClusterId client_cluster_id) const;
  // These return false if the frame is malformed or not allowed.
  bool handle_hello(ConnectionId connection, Connection& state, std::string_view payload);
  bool check_cluster_id(ConnectionId connection, const Hello& hello);
  bool send_description(ConnectionId connection, Connection& state);
  bool admit_client(ConnectionId connection, Connection& state);
  bool handle_client_frame(ConnectionId connection, Connection& state, std::string_view payload);
  bool handle_peer_frame(NodeId sender, std::string_view payload) override;

  const NodeId node_id_;
  const ClusterConfig& config_;
  const ClusterMap& map_;
  const std::uint64_t placement_hash_;
  Transport& transport_;
  const AddressBook& addresses_;
  ClientCore& client_;
  NodeIdentity& identity_;
  IdentityPoll& identity_poll_;
  PeerLinks& links_;
  ReachabilityMonitor& reachability_;
  Worker& worker_;
  AdminHandler admin_handler_;
  std::function<void(ConnectionId)> admin_close_handler_;
  bool is_accepting_ = false;
  ConnectionMap<Connection> connections_;
};

}  // namespace tandemkv
