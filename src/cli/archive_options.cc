#include "cli/archive_options.h"

#include "cli/part_option.h"
#include "cli/transfer_support.h"

namespace tandemkv {
namespace {

void print_incomplete_shards(const ArchiveTail& tail, const ManifestIndex& manifest) {
  constexpr std::int64_t max_normal_lag_ms = 2000;  // That of a cut after an election.
  const std::int64_t end_time_ms = manifest.get_latest_time_ms();
  print_diagnostic(
      "Reading {} and each shard's later entries, up to about {}.\nwarning: that is no cut: after "
      "it, a transaction can be partial, and a write can lack its cause\n",
      describe_manifest(tail.cuts.back()), format_archive_time(end_time_ms));
  if (!tail.error.is_ok()) {
    print_diagnostic("warning: later entries exist, but {}\n", tail.error.message);
  }
  for (const ManifestIndex::Shard& item : manifest.shards) {
    if (const CutDetail& cut = item.cut.detail; cut.time_ms + max_normal_lag_ms < end_time_ms) {
      print_diagnostic("warning: shard {} (hashes {} to {}) may lack writes from {} on\n",
                       item.shard, cut.hashes.first, cut.hashes.last,
                       format_archive_time(cut.time_ms));
    }
  }
}

}  // namespace

CLI::Option* add_cut_option(CLI::App& command, const std::string& name, CutSelector& selector,
                            const std::string& description) {
  const auto set_selector = [name, &selector](const std::string& text) {
    const Result<CutSelector> result = parse_cut_selector(text);
    if (!result.is_ok()) {
      throw CLI::ValidationError(name, result.get_status().message);
    }
    selector = *result;
  };
  return command.add_option_function<std::string>(name, set_selector, description)
      ->type_name("TIME");
}

CLI::Option* add_archive_source_options(CLI::App& command, ArchiveReadOptions& options) {
  CLI::Option* const archive =
      command.add_option("--archive", options.url, "Read file:///PATH or s3://BUCKET/PREFIX")
          ->type_name("URL")
          ->check(make_nonempty_validator());
  archive->needs(add_cut_option(command, "--at", options.cut,
                                "The last cut before an RFC 3339 time, latest, or cut:NUMBER")
                     ->needs(archive));
  add_part_option(command, options.part, "Only this share of the archive's shards")->needs(archive);
  command
      .add_flag("--allow-incomplete", options.allows_incomplete,
                "With --at latest, also the writes after the last cut, which can be partial")
      ->needs(archive);
  return archive;
}

void print_tail_warnings(const ArchiveTail& tail) {
  if (!tail.error.is_ok()) {
    print_diagnostic("warning: later cuts may exist, but {}\n", tail.error.message);
  }
  if (tail.has_later_segments) {
    print_diagnostic(
        "warning: the archive has later writes of some shards, but no whole cut with them; `--at "
        "latest --allow-incomplete` reads those too\n");
  }
}

Result<std::unique_ptr<BackupSource>> open_archive_source(ArchiveReadOptions options,
                                                          std::size_t job_count) {
  if (options.part.count > 1 && options.cut.is_last()) {
    return Status{ErrorCode::InvalidArgument,
                  "with --at latest, the parts could select different cuts; pass the one that "
                  "`tandemkv archive status` prints"};
  }
  if (options.allows_incomplete && !options.cut.is_last()) {
    return Status{ErrorCode::InvalidArgument, "--allow-incomplete needs --at latest"};
  }
  options.job_count = job_count;
  Result<std::unique_ptr<ArchiveReader>> reader = ArchiveReader::open_cut(options);
  if (!reader.is_ok()) {
    return reader.get_status();
  }
  const Manifest& manifest = (*reader)->get_manifest();
  const std::optional<ArchiveTail>& tail = (*reader)->get_tail();
  if (options.allows_incomplete) {
    print_incomplete_shards(*tail, manifest.index);
    return {std::move(*reader)};
  }
  print_diagnostic("Reading {}, whose shards are up to {} ms apart.\n", describe_manifest(manifest),
                   manifest.index.get_latest_time_ms() - manifest.index.get_earliest_time_ms());
  if (tail) {
    print_tail_warnings(*tail);
  }
  return {std::move(*reader)};
}

}  // namespace tandemkv
