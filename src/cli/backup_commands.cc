#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <limits>

#include "backup/backup.h"
#include "cli/admin_support.h"
#include "cluster/admin/map_client.h"
#include "cluster/admin/settings_client.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/keys.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

struct BackupOptions {
  std::filesystem::path path;
  int max_pause_ms = 250;
  bool can_overwrite = false;
  std::optional<std::string> source_cluster;  // An id or a name.
  std::string key_prefix;
  std::uint64_t max_key_count = std::numeric_limits<std::uint64_t>::max();
};

// Makes admin reach the nodes that are in the cluster map but not in the configuration.
Status discover_nodes(AdminClient& admin) { return MapClient(admin).fetch_map().get_status(); }

std::string format_name_and_id(const std::string& name, ClusterId id) {
  return id == ClusterId::None
             ? quote_bytes(name)
             : fmt::format("{} (id {})", quote_bytes(name), format_cluster_id(id));
}

std::string format_source_option(const BackupSummary& summary) {
  return "--source-cluster " + (summary.cluster_id == ClusterId::None
                                    ? quote_bytes(summary.cluster_name)
                                    : format_cluster_id(summary.cluster_id));
}

Status check_source(AdminClient& admin, const BackupSummary& summary,
                    const BackupOptions& options) {
  const std::string source = format_name_and_id(summary.cluster_name, summary.cluster_id);
  const bool has_id = summary.cluster_id != ClusterId::None;
  if (options.source_cluster) {
    return options.source_cluster == summary.cluster_name ||
                   (has_id && options.source_cluster == format_cluster_id(summary.cluster_id))
               ? Status{}
               : make_error(ErrorCode::InvalidArgument,
                            "the backup is of cluster {}, not of --source-cluster {}", source,
                            quote_bytes(*options.source_cluster));
  }
  if (!options.can_overwrite) {
    return {};
  }
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (!map.is_ok() || (has_id ? summary.cluster_id == map->cluster_id
                              : summary.cluster_name == admin.get_config().name)) {
    return map.get_status();
  }
  return make_error(ErrorCode::InvalidArgument,
                    "the backup is of cluster {}, but the target is cluster {}; to overwrite its "
                    "records all the same, add {}",
                    source, format_name_and_id(admin.get_config().name, map->cluster_id),
                    format_source_option(summary));
}

Status print_summary(std::string_view action, const Result<BackupSummary>& summary) {
  if (summary.is_ok()) {
    fmt::print("{} {} records of cluster {} as of {:%F %T} UTC.\n", action, summary->record_count,
               format_name_and_id(summary->cluster_name, summary->cluster_id),
               fmt::gmtime(static_cast<std::time_t>(summary->creation_time_ms / 1000)));
  }
  return summary.get_status();
}

Result<BackupSummary> verify_backup(const std::filesystem::path& path) {
  return read_backup(path, [](const Operation&) { return Status{}; });
}

Status run_backup(AdminClient& admin, const BackupOptions& options) {
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (!map.is_ok()) {
    return map.get_status();
  }
  return print_summary(
      "Saved", create_backup(admin, *map, options.path,
                             std::chrono::milliseconds(options.max_pause_ms), ProgressPrinter()));
}

Status check_cluster_empty(AdminClient& admin) {
  Status status = discover_nodes(admin);
  std::optional<std::string> first_key;
  if (status.is_ok()) {
    status = scan_keys(admin, "", [&](const std::string& key) {
      first_key = key;
      return false;
    });
  }
  if (first_key) {
    return make_error(ErrorCode::InvalidArgument,
                      "the cluster is not empty: it has key {}; --overwrite replaces the records "
                      "that are in the backup",
                      quote_bytes(*first_key));
  }
  return status;
}

// The file from which the target was created may predate a `config set` in the source.
Status restore_strong_only_fields(AdminClient& admin, const BackupSummary& summary) {
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (!map.is_ok() || map->cluster_id == summary.cluster_id) {
    return map.get_status();
  }
  ClusterConfig config;
  apply_stored_settings(map->settings, config);
  for (const std::string& field : summary.strong_only_fields) {
    if (!absl::c_linear_search(config.strong_only_fields, field)) {
      config.strong_only_fields.push_back(field);
    }
  }
  std::vector<std::string> changes = list_stored_assignments(config);
  std::erase_if(changes, [&](const std::string& change) {
    return absl::c_linear_search(map->settings.assignments, change);
  });
  if (changes.empty()) {
    return {};
  }
  fmt::print("Setting {}, which adds those of the backup.\n", fmt::join(changes, " "));
  return set_stored_settings(admin, changes).get_status();
}

Status run_restore(AdminClient& admin, const ConnectionOptions& connection,
                   const BackupOptions& options) {
  if (std::filesystem::is_other(options.path)) {
    return make_error(ErrorCode::InvalidArgument,
                      "{} is not a regular file; a restore reads the backup twice",
                      options.path.string());
  }
  if (Status status = options.can_overwrite ? Status{} : check_cluster_empty(admin);
      !status.is_ok()) {
    return status;
  }
  ProgressPrinter report_progress;
  report_progress("verifying checksums");
  const Result<BackupSummary> summary = verify_backup(options.path);
  if (!summary.is_ok()) {
    return summary.get_status();
  }
  if (Status status = check_source(admin, *summary, options); !status.is_ok()) {
    return status;
  }
  if (Status status = restore_strong_only_fields(admin, *summary); !status.is_ok()) {
    return status;
  }
  Result<Client> client = Client::open_cluster(
      connection.config_path, {.use_io_thread = false,
                               .use_witnesses = false,
                               .credentials_directory = connection.credentials_directory});
  if (!client.is_ok()) {
    return client.get_status();
  }
  const Status status = restore_backup(*client, options.path, options.can_overwrite,
                                       summary->record_count, report_progress);
  if (!status.is_ok()) {
    return make_error(status.code, "{}; the restore is incomplete, repeat it with --overwrite {}",
                      status.message, format_source_option(*summary));
  }
  return print_summary("Restored", summary);
}

Status run_scan(AdminClient& admin, const BackupOptions& options) {
  if (Status status = discover_nodes(admin); !status.is_ok()) {
    return status;
  }
  std::uint64_t key_count = 0;
  return scan_keys(admin, options.key_prefix, [&](const std::string& key) {
    if (is_idempotency_record(key) && !is_idempotency_record(options.key_prefix)) {
      return true;
    }
    fmt::print("{}\n", absl::CHexEscape(key));
    return ++key_count < options.max_key_count;
  });
}

void add_backup_commands(CLI::App& program) {
  auto options = std::make_shared<BackupOptions>();
  CLI::App& backup = add_admin_command(
      program, "backup", "Save a consistent copy of a running cluster to a file",
      [options](AdminClient& admin, const auto&) { return run_backup(admin, *options); });
  backup.add_option("FILE", options->path, "File to create")->required();
  backup.add_option("--max-pause-ms", options->max_pause_ms, "Longest pause of writes per attempt")
      ->capture_default_str()
      ->check(CLI::Range(1, 5000));

  CLI::App& restore = add_admin_command(program, "restore", "Load a backup into an empty cluster",
                                        [options](AdminClient& admin, const auto& connection) {
                                          return run_restore(admin, connection, *options);
                                        });
  restore.add_option("FILE", options->path, "Backup file")->required();
  restore.add_flag("--overwrite", options->can_overwrite,
                   "Permit a cluster with data, and replace the records that are in the backup");
  restore.add_option(
      "--source-cluster", options->source_cluster,
      "Id or name of the backup's cluster; --overwrite needs it for another cluster");

  CLI::App& verify = *program.add_subcommand("verify-backup", "Check the checksums of a backup");
  verify.add_option("FILE", options->path, "Backup file")->required();
  set_action(verify, [options] { return print_summary("Verified", verify_backup(options->path)); });

  CLI::App& scan = add_admin_command(
      program, "scan", "List the keys that start with a prefix, C-escaped, in no total order",
      [options](AdminClient& admin, const auto&) { return run_scan(admin, *options); });
  scan.add_option("PREFIX", options->key_prefix, "Key prefix (default: all keys)");
  scan.add_option("--limit", options->max_key_count, "Stop after this many keys")
      ->check(CLI::Range(1U, UINT32_MAX));
}

const CommandFamily backup_family(add_backup_commands);

}  // namespace
}  // namespace tandemkv
