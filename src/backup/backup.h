#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>

#include "backup/backup_file.h"
#include "backup/cluster_snapshot.h"
#include "cluster/cluster_map.h"
#include "tandemkv/client.h"

namespace tandemkv {

// Writes one cut of the causal order, with every transaction whole or absent, to a new file.
// Writes to the cluster wait for at most max_pause in each attempt at a cut.
Result<BackupSummary> create_backup(AdminClient& admin, const ClusterMap& map,
                                    const std::filesystem::path& path, Duration max_pause,
                                    const ProgressHandler& report_progress);

// Replaces each record of the file in the cluster, which may have any shard count. It can be
// repeated after a failure. client must have no I/O thread. record_count is for the progress.
// Without can_overwrite, the cluster must not hold any of the records.
Status restore_backup(Client& client, const std::filesystem::path& path, bool can_overwrite,
                      std::uint64_t record_count, const ProgressHandler& report_progress);

// Passes the committed, unexpired keys that start with key_prefix to handle_key until it returns
// false. Keys are in order within a shard only.
Status scan_keys(AdminClient& admin, std::string_view key_prefix,
                 const std::function<bool(const std::string&)>& handle_key);

}  // namespace tandemkv
