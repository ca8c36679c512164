#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "node/admin/admin_service.h"
#include "node/node.h"
#include "simulator/environment/network.h"
#include "simulator/environment/process.h"
#include "simulator/storage/simulated_storage.h"

namespace tandemkv::simulator {

// One machine with its disk, on which the production Node is started and stopped.
class SimulatedNode {
 public:
  static constexpr Duration normal_disk_latency = std::chrono::microseconds(500);
  using Observer = std::function<void(SimulatedNode&)>;

  // observer runs after each iteration of the event loop, and when the process starts or stops.
  SimulatedNode(Scheduler& scheduler, Network& network, const ClusterConfig& config,
                const NodeConfig& node_config, bool has_admin_service, bool has_table_store,
                Observer observer);

  // These do nothing if the process is in that state already. A power loss also affects a machine
  // whose process has stopped.
  void start_process();
  void stop_process(Failure failure);
  // Like start_process, but the node may refuse its files, and then stays down.
  [[nodiscard]] Status try_start_process();
  // The process exits when it has handed over its leaderships.
  void begin_shutdown();
  // The node gets map in its next iteration, and again at each start.
  void set_cluster_map(const ClusterMap& map);
  // The next start then has only the map on the disk.
  void forget_cluster_map() { map_.version = 0; }
  // Like the admin command "create_cluster". It is lost if the process is down.
  void send_initial_map(const ClusterMap& map);
  // Precondition: has_admin_service. The change may fail, and is lost if the process is down.
  void submit_map_change(const MapChange& change);
  // Precondition: has_admin_service, and the process is running.
  MapController& get_map_controller() { return admin_service_->get_map_controller(); }
  void set_disk_latency(Duration max_latency);
  // What the node measures. Its writes succeed regardless.
  void set_disk_budget(const DiskBudget& budget) {
    disk_budget_ = budget;
    disk_capacity_.reset();
  }
  // The same, for a disk with byte_count for the store, and more for the checkpoint of the WAL.
  void set_disk_capacity(std::uint64_t byte_count) { disk_capacity_ = byte_count; }
  // Precondition: is_running().
  [[nodiscard]] std::uint64_t count_stored_bytes() const;

  [[nodiscard]] NodeId get_id() const { return id_; }
  [[nodiscard]] const std::string& get_name() const { return process_.get_name(); }
  [[nodiscard]] Host& get_host() const { return host_; }
  // Only what the node measures; it does not slow the process.
  void set_stolen_share(double share) { stolen_share_ = share; }
  void set_core_crowded(bool is_crowded) { is_core_crowded_ = is_crowded; }
  Process& get_process() { return process_; }
  [[nodiscard]] const Process& get_process() const { return process_; }
  MemoryBudget& get_memory_budget() { return memory_budget_; }
  SimulatedStorage& get_storage() { return storage_; }
  [[nodiscard]] bool is_running() const { return node_ != nullptr; }
  // After begin_shutdown or a failed disk write.
  [[nodiscard]] bool is_exiting() const { return is_exiting_; }
  [[nodiscard]] std::uint64_t get_iteration_count() const { return iteration_count_; }
  // Returns null if the process is not running or has no such replica.
  [[nodiscard]] Replica* find_replica(ShardId shard) const;
  [[nodiscard]] bool is_leader(ShardId shard) const;
  [[nodiscard]] bool is_serving(ShardId shard) const;
  // The state hash at each marker entry that this process has applied, by the marker's label.
  [[nodiscard]] const std::map<std::string, std::uint64_t>& get_state_hashes() const {
    return state_hashes_;
  }

  // Precondition of these: is_running().
  void request_checkpoint();
  Node& get_node() { return *node_; }
  [[nodiscard]] const Node& get_node() const { return *node_; }
  [[nodiscard]] const Counters& get_counters() const { return node_->get_counters(); }
  [[nodiscard]] const ShardState& get_state(ShardId shard) const;
  [[nodiscard]] const RaftState& get_raft_state(ShardId shard) const;
  // Precondition, also for the two above: the node runs a replica of shard.
  [[nodiscard]] const Replica& get_replica(ShardId shard) const;
  [[nodiscard]] std::uint64_t get_live_wal_bytes() const { return wal_->get_live_bytes(); }
  [[nodiscard]] std::uint64_t get_sync_count() const { return wal_->get_durable_batch(); }

 private:
  Instant run_loop_body();
  void schedule_exit();

  Scheduler& scheduler_;
  const ClusterConfig& config_;
  const NodeId id_;
  const bool has_admin_service_;
  double stolen_share_ = 0;
  bool is_core_crowded_ = false;
  const Observer observer_;
  Process process_;
  Host& host_;
  SimulatedStorage storage_;
  DiskBudget disk_budget_;
  std::optional<std::uint64_t> disk_capacity_;
  ClusterMap map_;
  bool is_exiting_ = false;
  std::uint64_t iteration_count_ = 0;
  std::map<std::string, std::uint64_t> state_hashes_;
  MemoryBudget memory_budget_;
  Reservation client_output_ = memory_budget_.reserve_bytes(MemoryPool::Output, 0);
  std::unique_ptr<Wal> wal_;
  std::unique_ptr<RecordStore> store_;
  std::unique_ptr<Node> node_;
  std::optional<AdminService> admin_service_;
};

}  // namespace tandemkv::simulator
