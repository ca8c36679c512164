#include "simulator/cluster/foreign_disks.h"

#include <absl/algorithm/container.h>

#include <chrono>

namespace tandemkv::simulator {

using namespace std::chrono_literals;

DiskImages make_foreign_disks(const ClusterConfig& config, std::uint64_t seed, int election_count) {
  const auto founder_count = static_cast<std::uint32_t>(
      absl::c_count_if(config.nodes, [](const NodeConfig& node) { return node.is_founder; }));
  SimulatedCluster cluster(
      {.seed = seed,
       .replica_count = config.replica_count,
       .shard_count = config.shard_count,
       .extra_founder_count = founder_count - config.replica_count,
       .spare_node_count = static_cast<std::uint32_t>(config.nodes.size()) - founder_count,
       .settings = config.settings});
  SimulatedClient& client = cluster.create_client({});
  for (int index = 0; index < election_count; ++index) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.stop_process(Failure::ProcessCrash);
      node.start_process();
    }
    cluster.check_convergence(60s);
    client.submit_request(client.open_session(),
                          Request().set_field(fmt::format("foreign:{}", index), "field", "value"),
                          [](const Reply& /*reply*/) {});
    cluster.run_for(20ms);
  }
  DiskImages images;
  for (SimulatedNode& node : cluster.get_nodes()) {
    images[node.get_id()] = node.get_storage().copy_disk();
  }
  return images;
}

}  // namespace tandemkv::simulator
