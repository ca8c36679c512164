#pragma once

#include <filesystem>
#include <utility>

#include "common/config.h"

namespace tandemkv {

// N7: a file in the runtime directory with the id of the node's cluster. It outlives the data
// directory, but not a reboot.
class ClusterIdFile {
 public:
  explicit ClusterIdFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Gives config the stored id, unless it has one.
  void complete_config(ClusterConfig& config) const;
  // Does nothing if the last call had the same cluster_id.
  void store_cluster_id(ClusterId cluster_id);

 private:
  const std::filesystem::path path_;
  ClusterId stored_id_ = ClusterId::None;
};

}  // namespace tandemkv
