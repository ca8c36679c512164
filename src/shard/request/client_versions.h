#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "net/connection_slot.h"
#include "wire/cluster_version.h"

namespace tandemkv {

// The highest cluster version that the program of each inbound connection knows. Clients of the
// previous release stay connected after the cluster version has risen, and fail on a new reply
// kind.
class ClientVersions {
 public:
  void set_version(ConnectionId connection, ClusterVersion version) {
    versions_.resize(std::max(versions_.size(), get_slot_index(connection) + 1));
    versions_[get_slot_index(connection)] =
        static_cast<std::uint8_t>(std::min(version, current_cluster_version));
  }

  // The result for a closed connection is arbitrary.
  [[nodiscard]] bool has_version(ConnectionId connection, ClusterVersion version) const {
    const std::size_t index = get_slot_index(connection);
    return index < versions_.size() && versions_[index] >= version;
  }

 private:
  std::vector<std::uint8_t> versions_;  // By slot.
};

}  // namespace tandemkv
