#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

// Creates, rewrites and deletes groups of records while it scans their keys (K1, K2). A scan must
// list once each key that exists throughout, and none that was deleted before. Its records are its
// own, and its sessions are not in the history.
class ScanWorkload {
 public:
  // clients holds the running clients at any time. Steps start at most max_interval apart.
  ScanWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
               Duration max_interval);

  void start_step();
  void stop_traffic() { is_active_ = false; }

 private:
  // Present and Deleted follow the acknowledgement of a strong write.
  enum class State : std::uint8_t { Creating, Present, Deleting, Deleted };
  struct Group {
    std::vector<std::string> keys;
    State state = State::Creating;
  };
  struct Scan {
    SimulatedClient* client = nullptr;
    SessionId session = 0;
    Consistency consistency = Consistency::Strong;
    std::vector<std::pair<const Group*, State>> known_states;  // At the start.
    std::multiset<std::string> keys;
  };

  // After a success, the same session scans.
  void write_group(Group& group, const Request& request, State next_state);
  void read_page(const std::shared_ptr<Scan>& scan, std::string_view cursor);
  void check_keys(const Scan& scan);

  SimulatedCluster& cluster_;
  Random& random_;
  const std::vector<SimulatedClient*>& clients_;
  std::deque<Group> groups_;
  bool is_active_ = true;
};

}  // namespace tandemkv::simulator
