#include "cli/archive_options.h"

#include "cli/part_option.h"
#include "cli/transfer_support.h"

namespace tandemkv {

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
  return archive;
}

Result<std::unique_ptr<BackupSource>> open_archive_source(ArchiveReadOptions options,
                                                          std::size_t job_count) {
  if (options.part.count > 1 && options.cut.is_last()) {
    return Status{ErrorCode::InvalidArgument,
                  "with --at latest, the parts could select different cuts; pass the one that "
                  "`tandemkv archive status` prints"};
  }
  options.job_count = job_count;
  Result<std::unique_ptr<ArchiveReader>> reader = ArchiveReader::open_cut(options);
  if (!reader.is_ok()) {
    return reader.get_status();
  }
  const Manifest& manifest = (*reader)->get_manifest();
  print_diagnostic("Reading {}, whose shards are up to {} ms apart.\n", describe_manifest(manifest),
                   manifest.index.get_latest_time_ms() - manifest.index.get_earliest_time_ms());
  return {std::move(*reader)};
}

}  // namespace tandemkv
