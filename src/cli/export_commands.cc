#include <mutex>

#include "backup/output_file.h"
#include "backup/record_formatter.h"
#include "backup/record_loader.h"
#include "backup/record_parser.h"
#include "backup/text_lines.h"
#include "backup/tool_requests.h"
#include "cli/archive_options.h"
#include "cli/interruption_fence.h"
#include "cli/transfer_support.h"
#include "common/keys.h"
#include "wire/key_deadline.h"
#include "wire/key_scan.h"

namespace tandemkv {
namespace {

struct ExportOptions : TransferOptions {
  ConnectionOptions connection;
  std::filesystem::path path = standard_stream_path;
  std::vector<std::filesystem::path> backup_paths;
  std::string key_prefix;
  ArchiveReadOptions archive;
  bool is_dry_run = false;

  [[nodiscard]] bool reads_cluster() const { return backup_paths.empty() && archive.url.empty(); }
};

// Omits the records that had expired at time_ms. Without is_time_precise, a later deadline may have
// passed too.
Status export_records(RecordSource& source, std::int64_t time_ms, bool is_time_precise,
                      const ExportOptions& options, OutputFile& output) {
  std::mutex mutex;
  std::uint64_t record_count = 0;
  const auto write_record = [&](FormattedRecord record) {
    if (record.deadline_ms.value_or(INT64_MAX) <= time_ms ||
        !is_scanned_key(record.key, options.key_prefix)) {
      return Status();
    }
    if (record.deadline_ms && !is_time_precise && !options.reads_cluster()) {
      return make_error(ErrorCode::InvalidArgument,
                        "the backup cannot tell whether key {} had expired, since the nodes did "
                        "not know the time; restore it, and export from that cluster",
                        quote_bytes(record.key));
    }
    if (record.deadline_ms && !is_time_precise) {
      return make_error(ErrorCode::Unavailable,
                        "the nodes cannot tell whether key {} has expired; `tandemkv status` lists "
                        "the problems of their clocks",
                        quote_bytes(record.key));
    }
    if (record.time_to_live_ms && is_time_precise) {
      record.deadline_ms = make_assigned_deadline(time_ms, *record.time_to_live_ms);
    }
    const std::string line = record.format_line();
    const std::scoped_lock lock(mutex);
    ++record_count;
    return output.write_bytes(line);
  };
  const auto make_sink = [&](std::size_t, ShardId) {
    return std::make_unique<RecordFormatter>(write_record);
  };
  Status status =
      copy_records(source, options.key_prefix, options.job_count, make_sink, ProgressPrinter())
          .get_status();
  if (status = status.is_ok() ? output.finish_file() : status; status.is_ok()) {
    print_diagnostic("Exported {} records.\n", record_count);
  }
  return status;
}

Status run_export(const ExportOptions& options) {
  if (options.reads_cluster() && options.connection.config_path.empty()) {
    return {ErrorCode::InvalidArgument, "export needs --config, --backup or --archive"};
  }
  OutputFile output(options.path);
  if (Status status = output.create_file(); !status.is_ok()) {
    return status;
  }
  if (options.reads_cluster()) {
    return run_admin_action(options.connection, [&](AdminClient& admin, const auto&) {
      const Result<ClusterCut> cut = open_cluster_cut(admin, options);
      return cut.is_ok() ? export_records(
                               *cut->reader, cut->reader->get_snapshot().get_cut_time_ms(),
                               cut->reader->get_snapshot().is_cut_time_precise(), options, output)
                         : cut.get_status();
    });
  }
  const Result<std::unique_ptr<BackupSource>> source =
      options.backup_paths.empty() ? open_archive_source(options.archive, options.job_count)
                                   : open_backup_source(options.backup_paths);
  if (!source.is_ok()) {
    return source.get_status();
  }
  BackupSource& backup = **source;
  Status status = options.archive.part.count > 1 ? Status() : backup.check_complete();
  status =
      status.is_ok() ? backup.prepare_reads({}, {options.key_prefix}, ProgressPrinter()) : status;
  const BackupSummary& summary = backup.get_summary();
  return status.is_ok()
             ? export_records(backup, static_cast<std::int64_t>(summary.creation_time_ms),
                              !summary.is_time_imprecise, options, output)
             : status;
}

// Returns the number of selected records. loader may be null.
Result<std::uint64_t> read_records(const std::filesystem::path& path, std::string_view key_prefix,
                                   RecordLoader* loader) {
  constexpr std::uint64_t progress_period = 10000;
  ProgressPrinter report_progress;
  std::uint64_t record_count = 0;
  const Status status = read_lines(path, [&](std::uint64_t line_number, std::string_view line) {
    if (line_number % progress_period == 0) {
      report_progress(fmt::format("{} line {}", loader ? "importing" : "checking", line_number));
    }
    const Result<Request> record = parse_record(line);
    if (!record.is_ok()) {
      return make_error(ErrorCode::InvalidArgument, "line {}: {}", line_number,
                        record.get_status().message);
    }
    Status load_status;
    if (const auto operations = record->get_operations();
        operations[0].key.starts_with(key_prefix)) {
      ++record_count;
      for (const Operation& operation : operations) {
        load_status = loader ? loader->add_operation(operation) : Status();
      }
    }
    return load_status;
  });
  return status.is_ok() ? Result(record_count) : status;
}

Status run_import(const ExportOptions& options) {
  const std::filesystem::path& path = options.path;
  const auto check_file = [&]() -> Result<std::uint64_t> {
    Result<std::uint64_t> count = read_records(path, options.key_prefix, nullptr);
    if (!count.is_ok()) {
      return make_error(count.get_status().code, "{}; nothing was imported",
                        count.get_status().message);
    }
    return count;
  };
  if (options.is_dry_run) {
    const Result<std::uint64_t> count = check_file();
    if (count.is_ok()) {
      fmt::print("Would import {} records.\n", *count);
    }
    return count.get_status();
  }
  Result<Client> client = open_tool_client(options.connection);
  if (!client.is_ok()) {
    return client.get_status();
  }
  // A pipe can be read only once.
  if (std::error_code error; path != standard_stream_path && !is_other(path, error)) {
    if (const Result<std::uint64_t> count = check_file(); !count.is_ok()) {
      return count.get_status();
    }
  }
  if (Status status = fence_ended_commands(*client, {options.key_prefix}); !status.is_ok()) {
    return status;
  }
  RecordLoader loader(*client);
  loader.start_polling();
  const Result<std::uint64_t> count = read_records(path, options.key_prefix, &loader);
  if (const Status status = loader.finish_records(); !status.is_ok()) {
    return make_error(status.code, "{}; the import is incomplete, so repeat it", status.message);
  }
  if (!count.is_ok()) {
    return make_error(count.get_status().code, "{}; only the earlier lines were imported",
                      count.get_status().message);
  }
  fmt::print("Imported {} records.\n", *count);
  return {};
}

void add_export_commands(CLI::App& program) {
  auto options = std::make_shared<ExportOptions>();
  CLI::App& exporter = *program.add_subcommand(
      "export", "Write the records of a cluster, backup or archive as JSON Lines");
  CLI::App& importer =
      *program.add_subcommand("import", "Create or replace records from JSON Lines");
  for (CLI::App* command : {&exporter, &importer}) {
    add_connection_options(*command, options->connection);
    command->add_option("--prefix", options->key_prefix, "Only the keys that start with this");
  }
  exporter.get_option("--config")->required(false);
  exporter.add_option("FILE", options->path, "File to create (default: the standard output)");
  exporter
      .add_option("--backup", options->backup_paths,
                  "Read this backup, not the cluster. Repeat it for each part")
      ->type_name("FILE")
      ->allow_extra_args(false)
      ->excludes(add_archive_source_options(exporter, options->archive));
  add_jobs_option(exporter, *options);
  set_action(exporter, [options] { return run_export(*options); });

  importer.add_option("FILE", options->path, "File to read (default: the standard input)");
  importer.add_flag("--dry-run", options->is_dry_run, "Only check the file");
  set_action(importer, [options] {
    return run_with_final_fence(options->connection, [&] { return run_import(*options); });
  });
}

const CommandFamily export_family(add_export_commands);

}  // namespace
}  // namespace tandemkv
