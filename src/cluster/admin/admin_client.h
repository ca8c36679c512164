#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cluster/admin/process_usage.h"
#include "cluster/cluster_creation.h"
#include "common/config.h"
#include "net/tcp_transport.h"
#include "tandemkv/status.h"

namespace tandemkv {

inline constexpr Duration default_admin_timeout = std::chrono::seconds(2);
// In the error of a call that has timed out.
inline constexpr std::string_view admin_timeout_message = "no reply within";

// src/node/admin/README.md lists the commands.
struct AdminCall {
  NodeId node = NodeId::None;
  std::string command;
  nlohmann::json arguments = nlohmann::json::object();
  std::string payload;  // As in AdminRequest.
};

// Sends an operator's commands to many nodes in parallel, and blocks for the replies. It keeps its
// connections and reconnects on demand. Not thread-safe. A node that cannot be reached yields
// Unavailable, and one that does not answer yields Indeterminate.
//
// Its first command finds the cluster that config names, or else that to which most nodes belong.
// Nodes of any other refuse it.
class AdminClient final : private TransportHandler {
 public:
  // An empty credentials_directory selects the operator's credentials of config.
  static Result<std::unique_ptr<AdminClient>> open_cluster(
      ClusterConfig config, const std::filesystem::path& credentials_directory = {});
  AdminClient(ClusterConfig config, Security security);

  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] const Security& get_security() const { return security_; }
  // The nodes of the configuration and of add_address, which keeps a known address.
  [[nodiscard]] const std::map<NodeId, std::string>& get_addresses() const { return addresses_; }
  void add_address(NodeId node, const std::string& address);
  // Returns a client for another thread, with the cluster that this one has found. They share their
  // credentials and addresses, so that a reload or add_address by one applies to the next call of
  // all.
  [[nodiscard]] std::unique_ptr<AdminClient> open_sibling() const;

  // Handles what has arrived between two calls, and reloads the credentials if that is due.
  void poll_connections() { loop_.run_iteration(Duration::zero()); }
  // From now on a call that times out leaves its connection open, and its reply is ignored.
  void keep_silent_connections() { keeps_silent_connections_ = true; }

  // None if no node that answers has an id.
  ClusterId find_cluster_id(Duration timeout = default_admin_timeout);
  // Of the cluster that find_cluster_id has found. 0 if it has found none.
  [[nodiscard]] std::uint64_t get_placement_hash() const { return identity_.placement_hash; }
  // These two look for no cluster, so nodes of any cluster answer unless one has been found.
  IdentityReports fetch_identities();
  Status send_initial_map(const ClusterMap& map);

  // Returns the reply bodies in the order of calls.
  std::vector<Result<std::string>> execute_calls(const std::vector<AdminCall>& calls,
                                                 Duration timeout = default_admin_timeout);
  Result<nlohmann::json> execute_call(const AdminCall& call,
                                      Duration timeout = default_admin_timeout);
  std::map<NodeId, Result<nlohmann::json>> execute_on_all(
      const std::string& command, const nlohmann::json& arguments = nlohmann::json::object(),
      Duration timeout = default_admin_timeout);

  // Omits the nodes that do not answer.
  std::map<NodeId, ProcessUsage> get_process_usage(Duration timeout = default_admin_timeout);
  // Limits the entries per second that the present leader of shard sends to its followers, for
  // duration; 0 stops them. An empty entries_per_second removes the limit.
  Status throttle_replication(ShardId shard, std::optional<std::uint64_t> entries_per_second,
                              Duration duration = std::chrono::minutes(10));

 private:
  struct Connection {
    NodeId node = NodeId::None;
    bool is_open = false;
  };
  struct PendingCall {
    ConnectionId connection = ConnectionId::None;
    Result<std::string>* result = nullptr;
  };
  struct SharedAddresses {
    std::mutex mutex;
    std::map<NodeId, std::string> addresses;
  };

  using Replies = std::vector<Result<std::string>>;

  // Stops waiting once handle_reply, which may be empty, returns true for a successful reply.
  Replies send_calls(const std::vector<AdminCall>& calls, Duration timeout,
                     std::function<bool(std::string_view body)> handle_reply = {});
  std::vector<AdminCall> make_calls(const std::string& command,
                                    const nlohmann::json& arguments = nlohmann::json::object());
  void copy_shared_addresses();
  ConnectionId get_connection(NodeId node);
  void handle_open(ConnectionId connection) override;
  void handle_frame(ConnectionId connection, std::string_view payload) override;
  void handle_close(ConnectionId connection, const Status& reason) override;
  void drop_connection(ConnectionId connection, ErrorCode code, std::string_view reason);

  ClusterConfig config_;
  std::map<NodeId, std::string> addresses_;
  std::shared_ptr<SharedAddresses> shared_addresses_ = std::make_shared<SharedAddresses>();
  Security security_;
  EventLoop loop_;
  TcpTransport transport_;
  std::map<NodeId, ConnectionId> node_connections_;
  std::map<ConnectionId, Connection> connections_;
  std::map<std::uint64_t, PendingCall> pending_calls_;  // By tag.
  std::uint64_t last_tag_ = 0;
  bool keeps_silent_connections_ = false;
  std::function<bool(std::string_view)> reply_handler_;
  IdentityReport identity_;                          // Of a node of the cluster that was found.
  ClusterId expected_cluster_id_ = ClusterId::None;  // N7. Set by find_cluster_id.
};

// Fails unless body is a JSON object.
Result<nlohmann::json> parse_admin_reply(const Result<std::string>& body);

}  // namespace tandemkv
