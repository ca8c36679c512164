#include "cli/transfer_support.h"

#include <fmt/chrono.h>

#include "backup/backup_reader.h"
#include "cluster/admin/map_client.h"
#include "common/cluster_id.h"
#include "common/config_file.h"
#include "common/keys.h"
#include "wire/refusal_reason.h"

namespace tandemkv {

void add_jobs_option(CLI::App& command, TransferOptions& options) {
  command.add_option("--jobs", options.job_count, "Shards to process at a time, each in a thread")
      ->capture_default_str()
      ->check(CLI::Range(1, 256));
}

CLI::Validator make_nonempty_validator() {
  return {[](const std::string& text) { return text.empty() ? "must not be empty" : ""; }, ""};
}

namespace {

Result<Client> open_client_of_any_role(const ConnectionOptions& connection) {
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

}  // namespace

Result<Client> open_tool_client(const ConnectionOptions& connection) {
  Result<Client> client = open_client_of_any_role(connection);
  if (!client.is_ok()) {
    return client;
  }
  // The tools would repeat this refusal silently, until their long timeouts.
  const Reply reply =
      client->open_session().execute_request(Request(Consistency::Strong)
                                                 .get_field("role-probe", "role")
                                                 .set_timeout(std::chrono::seconds(1)));
  const std::string_view refusal_name = get_refusal_text(RefusalReason::NotPrimary).name;
  return reply.status.message.find(refusal_name) == std::string::npos
             ? std::move(client)
             : Result<Client>(reply.status);
}

Result<ClusterCut> open_cluster_cut(AdminClient& admin, const TransferOptions& options,
                                    BackupPart part, const std::string& name) {
  // This also makes admin reach the nodes that are not in the configuration.
  Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (Status status = map.is_ok() ? check_replica_count(admin, *map) : map.get_status();
      !status.is_ok()) {
    return status;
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

Result<std::unique_ptr<BackupSource>> open_backup_source(
    const std::vector<std::filesystem::path>& paths) {
  Result<BackupReader> backup = BackupReader::open_files(paths);
  if (!backup.is_ok()) {
    return backup.get_status();
  }
  return {std::make_unique<BackupReader>(std::move(*backup))};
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
