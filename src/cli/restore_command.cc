#include <algorithm>

#include "backup/expired_records.h"
#include "backup/record_loader.h"
#include "backup/rollback.h"
#include "backup/strong_only_fields.h"
#include "backup/tool_requests.h"
#include "cli/archive_options.h"
#include "cli/interruption_fence.h"
#include "cli/transfer_support.h"
#include "cluster/admin/cluster_time.h"
#include "cluster/admin/map_client.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/keys.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

struct RestoreOptions : TransferOptions {
  std::vector<std::filesystem::path> paths;
  ArchiveReadOptions archive;
  bool can_overwrite = false;
  bool is_partial = false;
  bool is_dry_run = false;
  bool are_clients_stopped = false;
  std::optional<std::string> source_cluster;  // An id or a name.
  KeySelection selection;

  [[nodiscard]] bool has_selection() const {
    return !selection.keys.empty() || !selection.key_prefixes.empty();
  }
};

std::string format_source_option(const BackupSummary& summary) {
  return "--source-cluster " + (summary.cluster_id == ClusterId::None
                                    ? quote_bytes(summary.cluster_name)
                                    : format_cluster_id(summary.cluster_id));
}

Status check_source(const std::string& name, const ClusterMap& map, const BackupSummary& summary,
                    const RestoreOptions& options) {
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
  if (!options.can_overwrite && !options.has_selection()) {
    return {};
  }
  if (has_id ? summary.cluster_id == map.cluster_id : summary.cluster_name == name) {
    return {};
  }
  return make_error(ErrorCode::InvalidArgument,
                    "the backup is of cluster {}, but the target is cluster {}; to overwrite its "
                    "records all the same, add {}",
                    source, format_name_and_id(name, map.cluster_id),
                    format_source_option(summary));
}

// Other processes may already be restoring the other parts.
Status check_cluster_empty(Client& client, const BackupSource& backup) {
  std::string found_key;
  Session session = client.open_session();
  const bool is_partial = !backup.check_complete().is_ok();
  // The load of a version 1 record claims its key, which may belong to any part.
  const auto may_be_claim = [&](const std::string& key) {
    if (!is_partial || !is_idempotency_record(key)) {
      return false;
    }
    const Reply reply = execute_with_retries(session, Request().get_field(key, outcome_field));
    return reply.is_ok() &&
           reply.results[0].value.value_or(std::string(applied_marker)) == applied_marker;
  };
  const auto is_of_other_part = [&](const std::string& key) {
    if (backup.has_shard(backup.get_shard_table().get_key_shard(key)) && !may_be_claim(key)) {
      found_key = key;
    }
    return found_key.empty();
  };
  for (const std::string_view key_prefix : {std::string_view(), idempotency_record_prefix}) {
    // The first keys of a shard may all be of other parts.
    Status status = scan_keys(
        client, {.key_prefix = std::string(key_prefix), .reads_only_first_keys = !is_partial},
        [&](const auto& keys) { return std::ranges::all_of(keys, is_of_other_part); });
    if (!found_key.empty()) {
      return make_error(ErrorCode::InvalidArgument,
                        "the cluster is not empty: it has key {}; --overwrite replaces the records "
                        "that are in the backup",
                        quote_bytes(found_key));
    }
    if (!status.is_ok()) {
      return status;
    }
  }
  return {};
}

Status restore_strong_only_fields(AdminClient& admin, const BackupSummary& summary) {
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  return !map.is_ok() || map->cluster_id == summary.cluster_id
             ? map.get_status()
             : add_strong_only_fields(admin, summary.strong_only_fields);
}

// A repeat must neither report the success of effects that the restore replaces, nor apply those
// again that it keeps. Loading then restores the outcomes that are in the backup.
Status invalidate_outcomes(Client& client, const BackupSource& backup) {
  RecordLoader loader(client);
  Session session = client.open_session();
  Status status;
  const auto invalidate_outcome = [&](const std::string& key) {
    // The command that restores another part may already have loaded its keys.
    if (!backup.has_shard(backup.get_shard_table().get_key_shard(key))) {
      return true;
    }
    if (is_idempotency_record(key)) {
      status = loader.invalidate_outcome(key);
    } else if (const Reply reply = execute_with_retries(session, Request().get_expiry(key));
               !reply.is_ok()) {
      status = reply.status;
    } else if (const std::optional<std::int64_t> deadline_ms = reply.results[0].get_integer()) {
      status = loader.invalidate_outcome(key, *deadline_ms);
    }
    return status.is_ok();
  };
  for (const std::string_view key_prefix : {idempotency_record_prefix, version_1_prefix}) {
    const Status scan_status =
        scan_keys(client, {.key_prefix = std::string(key_prefix)},
                  [&](const auto& keys) { return std::ranges::all_of(keys, invalidate_outcome); });
    if (!status.is_ok() || !scan_status.is_ok()) {
      return status.is_ok() ? scan_status : status;
    }
  }
  return loader.finish_records();
}

Status fence_selection(Client& client, const RestoreOptions& options) {
  const KeySelection& selection = options.selection;
  return options.has_selection()
             ? fence_ended_commands(client, selection.key_prefixes, selection.keys)
             : fence_ended_commands(client, {""});
}

Status restore_selection(Client& client, BackupSource& backup, const RestoreOptions& options) {
  Rollback rollback(client);
  const KeySelection& selection = options.selection;
  Status status = backup.prepare_reads(selection.keys, selection.key_prefixes, ProgressPrinter());
  if (status = status.is_ok() ? rollback.select_records(backup, selection) : status;
      !status.is_ok()) {
    return status;
  }
  const auto print_line = [](std::string_view line) { fmt::print("{}\n", line); };
  const Result<std::size_t> change_count = rollback.describe_changes(print_line);
  if (!change_count.is_ok()) {
    return change_count.get_status();
  }
  BackupSummary summary = backup.get_summary();
  summary.record_count = rollback.get_record_count();
  if (options.is_dry_run) {
    fmt::print("Would restore {}, of which {} differ.\n", describe_backup(summary), *change_count);
    return {};
  }
  const Result<bool> was_atomic = rollback.apply_changes(options.are_clients_stopped, print_line);
  if (const Status& error = was_atomic.get_status(); !error.is_ok()) {
    return make_error(error.code, "{}; {}", error.message,
                      options.are_clients_stopped
                          ? "keep the clients stopped, and repeat the command"
                      : error.code == ErrorCode::InvalidArgument
                          ? "select fewer records, or stop every client that uses the selected "
                            "ones, and add --clients-are-stopped"
                          : "repeat the command");
  }
  summary.record_count = rollback.get_record_count();
  fmt::print("Restored {}, in {}.\n", describe_backup(summary),
             *was_atomic ? "one transaction" : "several requests");
  return {};
}

Status load_backup(AdminClient& admin, const ConnectionOptions& connection, BackupSource& backup,
                   const RestoreOptions& options) {
  std::vector<Client> clients;
  while (clients.size() < std::min<std::size_t>(options.job_count,
                                                backup.get_shard_table().get_data_shard_count())) {
    Result<Client> client = open_tool_client(connection);
    if (!client.is_ok()) {
      return client.get_status();
    }
    clients.push_back(std::move(*client));
  }
  // An earlier release took the backup's time from the machine of the command.
  const Result<std::int64_t> time_ms = fetch_cluster_time_ms(admin, Duration::zero());
  const std::int64_t cut_time_ms =
      std::min(static_cast<std::int64_t>(backup.get_summary().creation_time_ms),
               time_ms.is_ok() ? *time_ms + 1000 : INT64_MAX);
  const Result<KeySet> superseded_keys =
      options.can_overwrite ? find_superseded_keys(clients.front(), backup, cut_time_ms,
                                                   clients.size(), [](std::string_view) {})
                            : Result(KeySet());
  const auto make_sink = [&](std::size_t job_index, ShardId) {
    auto loader =
        std::make_unique<RecordLoader>(clients[job_index], backup.has_legacy_format(), cut_time_ms);
    loader->start_polling();
    return make_filtering_sink(std::move(loader), *superseded_keys);
  };
  const Status status =
      !superseded_keys.is_ok()
          ? superseded_keys.get_status()
          : copy_records(backup, "", clients.size(), make_sink, ProgressPrinter()).get_status();
  return status.is_ok() ? status
                        : make_error(status.code,
                                     "{}; the restore is incomplete, repeat it with --overwrite {}",
                                     status.message, format_source_option(backup.get_summary()));
}

Status restore_all_records(AdminClient& admin, Client& client, const ConnectionOptions& connection,
                           BackupSource& backup, const RestoreOptions& options) {
  const Status completeness = backup.check_complete();
  if (!completeness.is_ok() && !options.is_partial && options.archive.part.count == 1) {
    return make_error(completeness.code, "{}; add --partial if other commands restore the rest",
                      completeness.message);
  }
  Status status = options.can_overwrite ? Status() : check_cluster_empty(client, backup);
  status = status.is_ok() ? backup.prepare_reads({}, {""}, ProgressPrinter()) : status;
  status = status.is_ok() ? backup.verify_blocks(options.job_count, ProgressPrinter()) : status;
  if (!options.is_dry_run) {
    status = status.is_ok() ? restore_strong_only_fields(admin, backup.get_summary()) : status;
    status = status.is_ok() && options.can_overwrite ? invalidate_outcomes(client, backup) : status;
    status = status.is_ok() ? load_backup(admin, connection, backup, options) : status;
  }
  if (status.is_ok()) {
    fmt::print("{} {}.{}\n", options.is_dry_run ? "Would restore" : "Restored",
               describe_backup(backup.get_summary()),
               completeness.is_ok() ? "" : " The cluster also needs the other parts.");
  }
  return status;
}

Status run_restore(AdminClient& admin, const ConnectionOptions& connection,
                   const RestoreOptions& options) {
  if (Status status = check_selection(options.selection); !status.is_ok()) {
    return status;
  }
  if (options.paths.empty() && options.archive.url.empty()) {
    return {ErrorCode::InvalidArgument, "restore needs a FILE or --archive"};
  }
  const Result<std::unique_ptr<BackupSource>> source =
      options.paths.empty() ? open_archive_source(options.archive, options.job_count)
                            : open_backup_source(options.paths);
  if (!source.is_ok()) {
    return source.get_status();
  }
  BackupSource& backup = **source;
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (Status status =
          map.is_ok() ? check_source(admin.get_config().name, *map, backup.get_summary(), options)
                      : map.get_status();
      !status.is_ok()) {
    return status;
  }
  Result<Client> client = open_tool_client(connection);
  if (!client.is_ok()) {
    return client.get_status();
  }
  if (Status status = options.is_dry_run ? Status() : fence_selection(*client, options);
      !status.is_ok()) {
    return status;
  }
  return options.has_selection() ? restore_selection(*client, backup, options)
                                 : restore_all_records(admin, *client, connection, backup, options);
}

void add_restore_command(CLI::App& program) {
  auto options = std::make_shared<RestoreOptions>();
  CLI::App& restore = add_admin_command(
      program, "restore",
      "Load a backup or an archive into an empty cluster, or roll some keys back",
      [options](AdminClient& admin, const auto& connection) {
        const auto restore_records = [&] { return run_restore(admin, connection, *options); };
        return options->is_dry_run ? restore_records()
                                   : run_with_final_fence(connection, restore_records);
      });
  restore.add_option("FILE", options->paths, "Backup file, or all of its parts")
      ->excludes(add_archive_source_options(restore, options->archive));
  restore.add_flag("--overwrite", options->can_overwrite,
                   "Permit a cluster with data, and replace the records that are in the backup");
  restore.add_flag("--partial", options->is_partial,
                   "Accept only some of the parts, since other commands restore the rest");
  restore.add_option("--key", options->selection.keys, "Roll back only this record; repeatable")
      ->allow_extra_args(false)
      ->check(make_nonempty_validator());
  restore
      .add_option("--prefix", options->selection.key_prefixes,
                  "Roll back only the keys with this prefix, and delete newer ones; repeatable")
      ->allow_extra_args(false)
      ->check(make_nonempty_validator());
  restore.get_option("--part")->excludes("--key", "--prefix");
  restore.add_flag("--clients-are-stopped", options->are_clients_stopped,
                   "Permit a rollback in several requests; no client may use the selected records "
                   "until it has succeeded");
  restore.add_flag("--dry-run", options->is_dry_run, "Only print what would change");
  restore.add_option("--source-cluster", options->source_cluster,
                     "Id or name of the backup's cluster, to replace records of another cluster");
  add_jobs_option(restore, *options);
}

const CommandFamily restore_family(add_restore_command);

}  // namespace
}  // namespace tandemkv
