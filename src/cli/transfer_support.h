#pragma once

// What the commands that copy or delete many records share.

#include "backup/backup_source.h"
#include "backup/cluster_reader.h"
#include "cli/admin_support.h"
#include "tandemkv/client.h"

namespace tandemkv {

struct TransferOptions {
  std::size_t job_count = 8;
};

void add_jobs_option(CLI::App& command, TransferOptions& options);

// An unset shell variable must not select every record.
CLI::Validator make_nonempty_validator();

// Without an I/O thread.
Result<Client> open_tool_client(const ConnectionOptions& connection);

struct ClusterCut {
  ClusterMap map;
  std::unique_ptr<ClusterReader> reader;
};

// admin must outlive the result.
Result<ClusterCut> open_cluster_cut(AdminClient& admin, const TransferOptions& options,
                                    BackupPart part = {}, const std::string& name = {});

// Precondition: paths is not empty.
Result<std::unique_ptr<BackupSource>> open_backup_source(
    const std::vector<std::filesystem::path>& paths);

std::string format_name_and_id(const std::string& name, ClusterId id);
// Returns "N records of cluster C as of T".
std::string describe_backup(const BackupSummary& summary);

}  // namespace tandemkv
