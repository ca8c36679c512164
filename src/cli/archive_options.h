#pragma once

// The options of the commands that can read an archive.

#include <memory>
#include <string>

#include "archive/reader/archive_reader.h"
#include "cli/command.h"

namespace tandemkv {

// Adds an option whose values parse_cut_selector accepts. Precondition: selector outlives the
// parsing.
CLI::Option* add_cut_option(CLI::App& command, const std::string& name, CutSelector& selector,
                            const std::string& description);

// Adds --archive, --at, --part and --allow-incomplete, and returns the first. options.url stays
// empty without them.
CLI::Option* add_archive_source_options(CLI::App& command, ArchiveReadOptions& options);
// Says what keeps the last cut of tail from having all archived writes.
void print_tail_warnings(const ArchiveTail& tail);
// Also prints which cut it has selected.
Result<std::unique_ptr<BackupSource>> open_archive_source(ArchiveReadOptions options,
                                                          std::size_t job_count);

}  // namespace tandemkv
