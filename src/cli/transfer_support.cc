#include "cli/transfer_support.h"

#include <fmt/chrono.h>

#include "cluster/admin/map_client.h"
#include "common/cluster_id.h"
#include "common/config_file.h"
#include "common/keys.h"

namespace tandemkv {

void add_jobs_option(CLI::App& command, TransferOptions& options) {
  command.add_option("--jobs", options.job_count, "Shards to process at a time, each in a thread")
      ->capture_default_str()
      ->check(CLI::Range(1, 256));
}

CLI::Validator make_nonempty_validator() {
  return {[](const std::string& text) { return text.empty() ? "must not be empty" : ""; }, ""};
}

Result<Client> open_tool_client(const ConnectionOptions& connection) {
  ClientOptions options{.use_io_thread = false,
                        .use_witnesses = false,
                        .credentials_directory = connection.credentials_directory,
                        .is_fenceable = true};
  Result<Client> client = Client::open_cluster(connection.config_path, options);
  if (client.is_ok() || !options.credentials_directory.empty()) {
    return client;
  }
  // An operator's machine may have only the credentials of that role.
  const Result<ClusterConfig> config = load_client_config(connection.config_path);
  if (!config.is_ok() || config->credentials_directory.empty()) {
    return client;
  }
  options.credentials_directory = std::filesystem::path(config->credentials_directory) / "operator";
  Result<Client> operator_client = Client::open_cluster(connection.config_path, options);
  return operator_client.is_ok() ? std::move(operator_client) : std::move(client);
}

Result<ClusterCut> open_cluster_cut(AdminClient& admin, const TransferOptions& options,
                                    BackupPart part, const std::string& name) {
  // This also makes admin reach the nodes that are not in the configuration.
  Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (!map.is_ok()) {
    return map.get_status();
  }
  // The reader would not compare any replica with a second one.
  if (const std::size_t replica_count = map->placement.at(0).size();
      admin.get_config().replica_count == 1 && replica_count > 1) {
    return make_error(
        ErrorCode::InvalidArgument,
        "the configuration has replica_count = 1, but the cluster has {} replicas per shard",
        replica_count);
  }
  std::vector<std::unique_ptr<AdminClient>> job_clients;
  while (job_clients.size() < options.job_count) {
    job_clients.push_back(admin.open_sibling());
  }
  auto reader = std::make_unique<ClusterReader>(admin, std::move(job_clients));
  if (Status status = reader->open_cut({part, name}, ProgressPrinter()); !status.is_ok()) {
    return status;
  }
  return ClusterCut{std::move(*map), std::move(reader)};
}

std::string format_name_and_id(const std::string& name, ClusterId id) {
  return id == ClusterId::None
             ? quote_bytes(name)
             : fmt::format("{} (id {})", quote_bytes(name), format_cluster_id(id));
}

std::string describe_backup(const BackupSummary& summary) {
  const std::string time_text =
      summary.creation_time_ms == 0
          ? "an unknown time"
          : fmt::format("{:%F %T} UTC{}",
                        fmt::gmtime(static_cast<std::time_t>(summary.creation_time_ms / 1000)),
                        summary.is_time_imprecise ? " or later" : "");
  return fmt::format("{} records of cluster {} as of {}", summary.record_count,
                     format_name_and_id(summary.cluster_name, summary.cluster_id), time_text);
}

}  // namespace tandemkv
