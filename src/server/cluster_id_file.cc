#include "server/cluster_id_file.h"

#include <spdlog/spdlog.h>

#include "common/cluster_id.h"
#include "common/files.h"

namespace tandemkv {

void ClusterIdFile::complete_config(ClusterConfig& config) const {
  constexpr std::size_t max_file_bytes = 16;
  if (const Result<std::string> text = read_file(path_, max_file_bytes);
      config.cluster_id.empty() && text.is_ok() && parse_cluster_id(*text)) {
    config.cluster_id = *text;
  }
}

void ClusterIdFile::store_cluster_id(ClusterId cluster_id) {
  if (cluster_id <= ClusterId::Legacy || std::exchange(stored_id_, cluster_id) == cluster_id) {
    return;
  }
  if (const Status status = replace_file(path_, format_cluster_id(cluster_id), 0600);
      !status.is_ok()) {
    spdlog::warn("{}", status.message);
  }
}

}  // namespace tandemkv
