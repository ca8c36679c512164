#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "archive/catalog/archive_catalog.h"
#include "archive/catalog/archive_tail.h"

namespace tandemkv {

// A time that follows the last earlier cut by more than this is not restorable.
inline constexpr std::int64_t max_cut_age_ms = 10000;

// A cut of an archive. Without either field, it is the last.
struct CutSelector {
  std::optional<std::int64_t> time_ms;
  std::optional<std::uint64_t> manifest_number;

  [[nodiscard]] bool is_last() const { return !time_ms && !manifest_number; }
};

// text is an RFC 3339 time, "latest", or "cut:NUMBER".
Result<CutSelector> parse_cut_selector(const std::string& text);
// Returns an RFC 3339 time with milliseconds.
std::string format_archive_time(std::int64_t time_ms);
// Returns the time that selects manifest, and its number.
std::string describe_manifest(const Manifest& manifest);

// These three fail if there is none.
Result<Manifest> read_first_manifest(ArchiveCatalog& catalog);
Result<Manifest> read_last_manifest(ArchiveCatalog& catalog);
Result<ArchiveTail> read_archive_tail(ArchiveCatalog& catalog);
// The number of the result is 0 if that manifest has been pruned. It is an error if it is missing.
Result<Manifest> read_retained_manifest(ArchiveCatalog& catalog, std::uint64_t number);
// The same among last_cuts, which is ArchiveTail::cuts, and the manifests before them. The number
// of the result is also 0 after them.
Result<Manifest> read_cut(ArchiveCatalog& catalog, const std::vector<Manifest>& last_cuts,
                          std::uint64_t number);
// Returns the last manifest up to last for which is_early holds, as it must for all earlier ones.
// The number of the result is 0 if there is none.
Result<Manifest> find_last_manifest(ArchiveCatalog& catalog, Manifest last,
                                    const std::function<bool(const ManifestIndex&)>& is_early);
// The same for the manifests whose entries have no time after time_ms.
Result<Manifest> find_manifest_before(ArchiveCatalog& catalog, std::int64_t time_ms, Manifest last);

// Fails if the time of selector is outside the archive, or in a period without a cut. It also finds
// the cuts of the ArchiveTail.
Result<Manifest> select_manifest(ArchiveCatalog& catalog, const CutSelector& selector);

}  // namespace tandemkv
