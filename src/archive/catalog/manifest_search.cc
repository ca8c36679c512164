#include "archive/catalog/manifest_search.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>

#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

Status make_no_cut_error() {
  return {ErrorCode::Unavailable,
          "the archive has no cut yet; the first needs `archive run` for every part, and a base of "
          "every shard"};
}

Status make_outside_error(ArchiveCatalog& catalog, std::string_view name, const Manifest& last) {
  const Result<Manifest> first = read_first_manifest(catalog);
  return first.is_ok() ? make_error(ErrorCode::InvalidArgument,
                                    "{} is outside the archive, which reaches from {} to {}", name,
                                    describe_manifest(*first), describe_manifest(last))
                       : first.get_status();
}

Result<Manifest> find_cut_before(ArchiveCatalog& catalog, std::int64_t time_ms,
                                 const std::vector<Manifest>& cuts) {
  return find_manifest_before(
      catalog, time_ms,
      *std::ranges::find_if(cuts.rbegin(), cuts.rend() - 1, [&](const Manifest& cut) {
        return cut.index.get_latest_time_ms() <= time_ms;
      }));
}

// X11: returns the latest time up to time_ms that no manifest after first_number corrects. A cut
// with a later time may really follow time_ms. A damaged manifest prevents no earlier restore.
std::int64_t find_uncorrected_time(ArchiveCatalog& catalog, std::int64_t time_ms,
                                   const std::vector<Manifest>& cuts, std::uint64_t first_number) {
  std::int64_t uncorrected_ms = time_ms;
  for (std::uint64_t number = first_number; number < cuts.back().number;) {
    number = std::min(number + 1 + (number - first_number) / 4, cuts.back().number);
    const Result<Manifest> manifest = read_cut(catalog, cuts, number);
    if (!manifest.is_ok() || manifest->number == 0) {
      continue;
    }
    for (const ManifestIndex::Shard& item : manifest->index.shards) {
      if (const TimeCorrection& correction = item.cut.detail.correction;
          correction.has_time(time_ms)) {
        uncorrected_ms = std::min(uncorrected_ms, correction.first_ms - 1);
      }
    }
    if (manifest->index.get_latest_time_ms() - time_ms > correction_repetition_ms) {
      break;
    }
  }
  return uncorrected_ms;
}

// cuts is as in ArchiveTail.
Result<Manifest> select_by_time(ArchiveCatalog& catalog, std::int64_t time_ms,
                                const std::vector<Manifest>& cuts) {
  const Manifest& last = cuts.back();
  const std::string time_text = format_archive_time(time_ms);
  // A later manifest could still precede that time.
  if (time_ms > last.index.get_latest_time_ms()) {
    return make_outside_error(catalog, time_text, last);
  }
  Result<Manifest> manifest = find_cut_before(catalog, time_ms, cuts);
  if (manifest.is_ok() && manifest->number != 0) {
    const std::int64_t uncorrected_ms =
        find_uncorrected_time(catalog, time_ms, cuts, manifest->number);
    if (uncorrected_ms < manifest->index.get_latest_time_ms()) {
      manifest = find_cut_before(catalog, uncorrected_ms, cuts);
    }
  }
  if (!manifest.is_ok() || manifest->number == 0) {
    return manifest.is_ok() ? make_outside_error(catalog, time_text, last) : manifest.get_status();
  }
  if (!manifest->index.is_time_precise()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the nodes did not know the time at {}, which may follow {}; select it by "
                      "its number to use it all the same",
                      describe_manifest(*manifest), time_text);
  }
  if (time_ms - manifest->index.get_latest_time_ms() <= max_cut_age_ms) {
    return manifest;
  }
  const Result<Manifest> next = read_cut(catalog, cuts, manifest->number + 1);
  if (!next.is_ok() || next->number == 0) {
    return next.is_ok() ? make_outside_error(catalog, time_text, last) : next.get_status();
  }
  return make_error(ErrorCode::InvalidArgument,
                    "{} is in a gap of the archive, which has no cut between {} and {}", time_text,
                    describe_manifest(*manifest), describe_manifest(*next));
}

}  // namespace

Result<CutSelector> parse_cut_selector(const std::string& text) {
  constexpr std::string_view number_prefix = "cut:";
  if (text == "latest") {
    return CutSelector();
  }
  if (std::uint64_t number = 0; text.starts_with(number_prefix) &&
                                absl::SimpleAtoi(text.substr(number_prefix.size()), &number)) {
    return CutSelector{.manifest_number = number};
  }
  if (absl::Time time; absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    return CutSelector{.time_ms = absl::ToUnixMillis(time)};
  }
  return make_error(ErrorCode::InvalidArgument,
                    "expected a time such as 2027-01-31T18:00:00Z, latest, or cut:NUMBER, not {}",
                    quote_bytes(text));
}

std::string format_archive_time(std::int64_t time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(time_ms),
                          absl::UTCTimeZone());
}

std::string describe_manifest(const Manifest& manifest) {
  return fmt::format("{} (cut:{})", format_archive_time(manifest.index.get_latest_time_ms()),
                     manifest.number);
}

Result<Manifest> read_first_manifest(ArchiveCatalog& catalog) {
  while (true) {
    const Result<std::uint64_t> number = catalog.find_first_number(manifest_directory);
    if (!number.is_ok() || *number == 0) {
      return number.is_ok() ? make_no_cut_error() : number.get_status();
    }
    if (Result<Manifest> manifest = read_retained_manifest(catalog, *number);
        !manifest.is_ok() || manifest->number != 0) {
      return manifest;
    }
  }
}

Result<Manifest> read_last_manifest(ArchiveCatalog& catalog) {
  Result<Manifest> manifest = catalog.read_last_index<ManifestIndex>(manifest_directory);
  return manifest.is_ok() && manifest->number == 0 ? make_no_cut_error() : manifest;
}

Result<ArchiveTail> read_archive_tail(ArchiveCatalog& catalog) {
  const Result<Manifest> last = read_last_manifest(catalog);
  return last.is_ok() ? read_tail_after(catalog, *last) : last.get_status();
}

Result<Manifest> read_retained_manifest(ArchiveCatalog& catalog, std::uint64_t number) {
  auto object = catalog.read_object<ManifestIndex>(make_numbered_name(manifest_directory, number));
  if (object.is_ok()) {
    return Manifest{number, std::move(object->index)};
  }
  const Result<std::uint64_t> first_number = catalog.find_first_number(manifest_directory);
  return first_number.is_ok() && number < *first_number ? Result(Manifest()) : object.get_status();
}

Result<Manifest> find_manifest_before(ArchiveCatalog& catalog, std::int64_t time_ms,
                                      Manifest last) {
  return find_last_manifest(catalog, std::move(last), [&](const ManifestIndex& manifest) {
    return manifest.get_latest_time_ms() <= time_ms;
  });
}

Result<Manifest> find_last_manifest(ArchiveCatalog& catalog, Manifest last,
                                    const std::function<bool(const ManifestIndex&)>& is_early) {
  if (is_early(last.index)) {
    return last;
  }
  const Result<std::uint64_t> first_number = catalog.find_first_number(manifest_directory);
  if (!first_number.is_ok()) {
    return first_number.get_status();
  }
  Manifest found;
  for (std::uint64_t begin = *first_number, end = last.number; begin < end;) {
    const std::uint64_t number = begin + (end - begin) / 2;
    Result<Manifest> manifest = read_retained_manifest(catalog, number);
    if (!manifest.is_ok()) {
      return manifest;
    }
    if (manifest->number != 0 && !is_early(manifest->index)) {
      end = number;
    } else {
      begin = number + 1;
      found = std::move(*manifest);
    }
  }
  return found;
}

Result<Manifest> select_manifest(ArchiveCatalog& catalog, const CutSelector& selector) {
  const Result<Manifest> last = read_last_manifest(catalog);
  if (!last.is_ok()) {
    return last.get_status();
  }
  const bool is_after_last = selector.time_ms
                                 ? *selector.time_ms > last->index.get_latest_time_ms()
                                 : selector.manifest_number.value_or(UINT64_MAX) > last->number;
  const Result<ArchiveTail> tail =
      is_after_last ? read_tail_after(catalog, *last) : ArchiveTail{{*last}};
  if (!tail.is_ok()) {
    return tail.get_status();
  }
  if (selector.time_ms) {
    return select_by_time(catalog, *selector.time_ms, tail->cuts);
  }
  const std::uint64_t number = selector.manifest_number.value_or(tail->cuts.back().number);
  Result<Manifest> manifest = read_cut(catalog, tail->cuts, number);
  return manifest.is_ok() && manifest->number == 0
             ? make_outside_error(catalog, fmt::format("cut:{}", number), tail->cuts.back())
             : manifest;
}

Result<Manifest> read_cut(ArchiveCatalog& catalog, const std::vector<Manifest>& last_cuts,
                          std::uint64_t number) {
  if (number < last_cuts.front().number) {
    return read_retained_manifest(catalog, number);
  }
  return number <= last_cuts.back().number ? last_cuts[number - last_cuts.front().number]
                                           : Manifest();
}

}  // namespace tandemkv
