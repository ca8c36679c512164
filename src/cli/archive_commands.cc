#include <absl/time/time.h>

#include "archive/reader/archive_verification.h"
#include "archive/writer/archive_pruning.h"
#include "archive/writer/archiver.h"
#include "archive/writer/manifest_writer.h"
#include "cli/archive_options.h"
#include "cli/part_option.h"
#include "cli/service_loop.h"
#include "cli/transfer_support.h"

namespace tandemkv {
namespace {

struct ArchiveArguments : TransferOptions {
  ArchiverOptions archiver;
  std::string metrics_address;
  CutSelector first_cut;
  std::uint32_t part_count = 0;
};

Status run_archiver(AdminClient& admin, const ArchiveArguments& arguments) {
  Archiver archiver(arguments.archiver);
  const auto find_result = [&] {
    const Status status = archiver.get_status();
    return status.is_ok() ? std::nullopt : std::optional(status);
  };
  return run_service(admin, arguments.metrics_address,
                     {[&] { return archiver.start_threads(admin); },
                      [&](MetricList& list) { archiver.add_metrics(list); }, find_result});
}

Status print_archive_status(CatalogPool& pool, const ArchiveArguments& /*arguments*/) {
  ArchiveCatalog& catalog = pool.get_catalog();
  const Result<Manifest> first = read_first_manifest(catalog);
  const Result<ArchiveTail> tail = first.is_ok() ? read_archive_tail(catalog) : first.get_status();
  if (tail.is_ok()) {
    const Manifest* const last = &tail->cuts.front();
    fmt::print(
        "Cluster:   {}\nShards:    {}\nParts:     {}\nFirst cut: {}\nLast cut:  {}\n",
        format_name_and_id(catalog.get_identity().cluster_name, catalog.get_identity().cluster_id),
        last->index.shards.size(), last->index.partitioning.part_count, describe_manifest(*first),
        describe_manifest(*last));
    // Part 1 is normally about to create one.
    if (tail->cuts.size() > 2) {
      print_diagnostic(
          "warning: the later cuts up to cut:{} are restorable, but have no manifest\n",
          tail->cuts.back().number);
    }
    print_tail_warnings(*tail);
  }
  return tail.get_status();
}

Status run_archive_verification(CatalogPool& pool, const ArchiveArguments& arguments,
                                bool has_first_cut) {
  const Result<Manifest> first = has_first_cut
                                     ? select_manifest(pool.get_catalog(), arguments.first_cut)
                                     : read_first_manifest(pool.get_catalog());
  const Result<std::vector<RestorablePeriod>> periods =
      first.is_ok() ? verify_archive(pool, first->number, ProgressPrinter()) : first.get_status();
  if (!periods.is_ok()) {
    return periods.get_status();
  }
  for (const RestorablePeriod& period : *periods) {
    fmt::print("{}Verified {} to {}.\n", &period == periods->data() ? "" : "A gap follows.\n",
               describe_manifest(period.first), describe_manifest(period.last));
  }
  return {};
}

Status run_pruning(CatalogPool& pool, const ArchiveArguments& arguments) {
  const Result<std::uint64_t> count = prune_archive(pool, arguments.archiver.retention);
  if (!count.is_ok()) {
    return count.get_status();
  }
  fmt::print("Deleted {} objects.\n", *count);
  // The probe deletes an object even if the pruning has not.
  ArchiveCatalog& catalog = pool.get_catalog();
  Status erasure_status = catalog.get_store().check_exclusive_creation();
  if (erasure_status = erasure_status.is_ok() ? check_erasure(catalog.get_store()) : erasure_status;
      !erasure_status.is_ok()) {
    return erasure_status;
  }
  // The archive of a standby has no cut to print.
  const Result<std::uint64_t> standby_number = catalog.find_last_number(standby_base_directory);
  const Status status = print_archive_status(pool, arguments);
  return status.code == ErrorCode::Unavailable && standby_number.is_ok() && *standby_number != 0
             ? Status()
             : status;
}

Status run_renewal(CatalogPool& pool, const ArchiveArguments& /*arguments*/) {
  Status status = renew_bases(pool.get_catalog(), ProgressPrinter());
  if (status.is_ok()) {
    fmt::print("Every shard has a new base.\n");
  }
  return status;
}

Status run_repartitioning(CatalogPool& pool, const ArchiveArguments& arguments) {
  Status status = change_partitioning(pool.get_catalog(), arguments.part_count);
  if (status.is_ok()) {
    fmt::print("Start `tandemkv archive run` for each --part N/{}.\n", arguments.part_count);
  }
  return status;
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 Duration min_duration, const std::string& description) {
  const auto set_duration = [=, &duration](const std::string& text) {
    constexpr absl::Duration max_duration = absl::Hours(24 * 365 * 100);
    absl::Duration value;
    if (!absl::ParseDuration(text, &value) || value < absl::FromChrono(min_duration) ||
        value > max_duration) {
      throw CLI::ValidationError(
          name, fmt::format("expected a duration such as 36h, from {} to {}, not {}",
                            absl::FormatDuration(absl::FromChrono(min_duration)),
                            absl::FormatDuration(max_duration), quote_bytes(text)));
    }
    duration = absl::ToChronoMicroseconds(value);
  };
  return command.add_option_function<std::string>(name, set_duration, description)
      ->type_name("DURATION");
}

void add_archive_commands(CLI::App& program) {
  using namespace std::chrono_literals;
  const auto arguments = std::make_shared<ArchiveArguments>();
  ArchiverOptions& options = arguments->archiver;
  CLI::App& archive =
      *program.add_subcommand("archive", "Keep a continuous backup in a directory or a bucket")
           ->require_subcommand(1);
  const auto add_url = [&](CLI::App& command) {
    command.add_option("URL", options.url, "file:///PATH or s3://BUCKET/PREFIX")->required();
  };
  using Action = std::function<Status(CatalogPool&, const ArchiveArguments&)>;
  const auto add_command = [&](const char* name, const char* description,
                               Action action) -> CLI::App& {
    CLI::App& command = *archive.add_subcommand(name, description);
    add_url(command);
    set_action(command, [arguments, action = std::move(action)] {
      const Result<ArchiveCatalog> catalog = ArchiveCatalog::open_archive(arguments->archiver.url);
      if (!catalog.is_ok()) {
        return catalog.get_status();
      }
      CatalogPool pool(*catalog, arguments->job_count);
      return action(pool, *arguments);
    });
    return command;
  };

  CLI::App& run = add_admin_command(
      archive, "run", "Copy the cluster's logs and bases to the archive, until a signal",
      [arguments](AdminClient& admin, const auto&) { return run_archiver(admin, *arguments); });
  add_url(run);
  add_part_option(run, options.part, "Archive only this share of the shards");
  add_duration_option(run, "--retention", options.retention, 1s, "Time that stays restorable")
      ->default_str("168h");
  add_duration_option(run, "--base-interval", options.base_interval, 1s,
                      "Time between the full copies of a shard")
      ->default_str("24h");
  run.add_option("--jobs", options.job_count, "Bases to take at a time")
      ->capture_default_str()
      ->check(CLI::Range(1, 256));
  add_metrics_address_option(run, arguments->metrics_address);

  add_command("status", "Print the first and the last cut", print_archive_status);

  const auto has_first_cut = std::make_shared<bool>();
  CLI::App& verify =
      add_command("verify", "Check every object that a restore can need",
                  [has_first_cut](CatalogPool& pool, const ArchiveArguments& values) {
                    return run_archive_verification(pool, values, *has_first_cut);
                  });
  add_cut_option(verify, "--since", arguments->first_cut, "Only from this cut on, as for --at")
      ->each([has_first_cut](const std::string&) { *has_first_cut = true; });
  add_jobs_option(verify, *arguments);

  add_command("renew", "Make the archivers take new bases, and wait for them", run_renewal);

  CLI::App& prune = add_command("prune", "Delete the earlier cuts now", run_pruning);
  add_duration_option(prune, "--retention", options.retention, 0s,
                      "Time that stays restorable; 0s keeps only the last cut")
      ->required();
  add_jobs_option(prune, *arguments);

  add_command("repartition", "Change the number of archivers", run_repartitioning)
      .add_option("COUNT", arguments->part_count, "The COUNT of their --part N/COUNT")
      ->required()
      ->check(CLI::Range(1, UINT16_MAX));
}

const CommandFamily archive_family(add_archive_commands);

}  // namespace
}  // namespace tandemkv
