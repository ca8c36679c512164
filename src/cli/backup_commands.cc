#include "backup/backup_reader.h"
#include "backup/backup_writer.h"
#include "cli/part_option.h"
#include "cli/transfer_support.h"
#include "common/check.h"

namespace tandemkv {
namespace {

struct BackupOptions : TransferOptions {
  std::filesystem::path output_path;
  BackupPart part;
  std::string name;
  std::vector<std::filesystem::path> input_paths;
  bool is_partial = false;
};

Status run_backup(AdminClient& admin, const BackupOptions& options) {
  ClusterConfig config = admin.get_config();
  const BackupPart part = options.part;
  if (part.count > config.shard_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "--part has COUNT={}, but the cluster was created with shard_count={}",
                      part.count, config.shard_count);
  }
  BackupWriter writer(options.output_path);
  if (Status status = writer.create_file(); !status.is_ok()) {
    return status;
  }
  const Result<ClusterCut> cut = open_cluster_cut(admin, options, part, options.name);
  if (!cut.is_ok()) {
    return cut.get_status();
  }
  const ClusterSnapshot& snapshot = cut->reader->get_snapshot();
  apply_stored_settings(cut->map.settings, config);
  const BackupSummary description{
      .cluster_name = config.name,
      .creation_time_ms = static_cast<std::uint64_t>(snapshot.get_cut_time_ms()),
      .cluster_id = cut->map.cluster_id,
      .strong_only_fields = config.strong_only_fields,
      .is_time_imprecise = !snapshot.is_cut_time_precise(),
      .split_hashes = snapshot.get_shard_table().get_split_hashes()};
  if (Status status = writer.write_header(description); !status.is_ok()) {
    return status;
  }
  const auto make_sink = [&](std::size_t, ShardId shard) { return writer.make_sink(shard); };
  if (auto count = copy_records(*cut->reader, "", options.job_count, make_sink, ProgressPrinter());
      !count.is_ok()) {
    return count.get_status();
  }
  const Result<BackupSummary> summary = writer.finish_file({.backup_id = snapshot.get_label(),
                                                            .shard_count = config.shard_count,
                                                            .part = part,
                                                            .summary = description});
  if (summary.is_ok()) {
    const std::string line = fmt::format(
        "Saved {}{}.\n", describe_backup(*summary),
        part.count > 1 ? fmt::format(" in part {} of {}", part.number, part.count) : "");
    std::fputs(line.c_str(), options.output_path == standard_stream_path ? stderr : stdout);
  }
  return summary.get_status();
}

Status run_verification(const BackupOptions& options) {
  Result<BackupReader> backup = BackupReader::open_files(options.input_paths);
  Status status =
      backup.is_ok() && !options.is_partial ? backup->check_complete() : backup.get_status();
  status = status.is_ok() ? backup->verify_blocks(options.job_count, ProgressPrinter()) : status;
  if (status.is_ok()) {
    fmt::print("Verified {}.\n", describe_backup(backup->get_summary()));
  }
  return status;
}

void add_backup_commands(CLI::App& program) {
  auto options = std::make_shared<BackupOptions>();
  CLI::App& backup = add_admin_command(
      program, "backup", "Save a consistent copy of a running cluster",
      [options](AdminClient& admin, const auto&) { return run_backup(admin, *options); });
  backup.add_option("FILE", options->output_path, "File to create, or - for the standard output")
      ->required();
  add_jobs_option(backup, *options);
  CLI::Option* const part = add_part_option(
      backup, options->part,
      "Save only this share of the shards. Start all parts together, on any machines");
  CLI::Option* const name =
      backup.add_option("--name", options->name, "New name by which the parts find each other");
  part->needs(name);
  name->check(make_nonempty_validator())->needs(part);

  CLI::App& verify = *program.add_subcommand("verify-backup", "Check that a backup is complete");
  verify.add_option("FILE", options->input_paths, "Backup file, or all of its parts")->required();
  verify.add_flag("--partial", options->is_partial, "Accept only some of the parts");
  add_jobs_option(verify, *options);
  set_action(verify, [options] { return run_verification(*options); });
}

const CommandFamily backup_family(add_backup_commands);

}  // namespace
}  // namespace tandemkv
