#include "archive/standby/complete_cut.h"

#include <algorithm>

#include "archive/reader/cut_locks.h"
#include "archive/standby/cell_copying.h"

namespace tandemkv {

Result<Manifest> read_manifest(ArchiveCatalog& catalog, std::uint64_t number) {
  auto object = catalog.read_object<ManifestIndex>(make_numbered_name(manifest_directory, number));
  return object.is_ok() ? Result(Manifest{number, std::move(object->index)}) : object.get_status();
}

namespace {

// Any other error of the store, such as a timeout, ends the search.
bool is_object_unusable(const Status& status) { return status.code == ErrorCode::IoError; }

// A store that has lost its last manifests can get other cuts under their numbers.
Status check_cut_order(const StandbyShards::Selection& shards, const Manifest& manifest) {
  for (const StandbyShard* shard : shards) {
    for (const StandbyCursor::Source& source : shard->cursor.sources) {
      for (const ManifestIndex::Shard& item : manifest.index.shards) {
        if (source.hashes.has_common_hash(item.cut.detail.hashes) &&
            shard->hashes.has_common_hash(item.cut.detail.hashes) &&
            (shard->cursor.manifest_number == manifest.number ? item.cut.index != source.index
                                                              : item.cut.index < source.index)) {
          return make_error(ErrorCode::IoError, "cut:{} contradicts the cursor of shard {}",
                            manifest.number, shard->id);
        }
      }
    }
  }
  return {};
}

}  // namespace

// A short search is silent, since its lines would displace those of a caller that repeats it.
CompleteCutSearch::CompleteCutSearch(StandbyShards& standby, const ProgressHandler& report_progress)
    : standby_(standby), report_progress_([this, report_progress](std::string_view line) {
        if (std::chrono::steady_clock::now() > start_time_ + std::chrono::seconds(2)) {
          report_progress(line);
        }
      }) {}

Result<CompleteCut> CompleteCutSearch::find_last_cut() {
  start_time_ = std::chrono::steady_clock::now();
  Result<CompleteCut> cut = search_archive();
  // One failed read of a file system must not cost the later cuts.
  return cut.is_ok() && (cut->problem.is_ok() || has_gap_) ? cut : search_archive();
}

// Advances readable_ as far as possible, by a binary search that begins with the last cut.
Status CompleteCutSearch::read_entries(std::uint64_t first_number, CompleteCut& cut) {
  const StandbyShards::Selection shards = standby_.select_stages();
  std::uint64_t begin = std::max(first_number, readable_.number + 1);
  for (std::uint64_t end = cut.last_number + 1, middle = cut.last_number; begin < end;
       middle = begin + (end - begin) / 2) {
    // No later cut needs an unusable manifest.
    Result<Manifest> manifest = read_manifest(standby_.get_pool().get_catalog(), middle);
    for (std::uint64_t number = middle + 1;
         is_object_unusable(manifest.get_status()) && number < end; ++number) {
      manifest = read_manifest(standby_.get_pool().get_catalog(), number);
    }
    const bool has_gap = manifest.is_ok() && std::ranges::any_of(shards, [&](const auto* shard) {
                           return shard->cursor.gap_count != manifest->index.gap_count;
                         });
    Status status = !manifest.is_ok() ? manifest.get_status()
                    : has_gap
                        ? make_error(ErrorCode::IoError, "a gap of the archive precedes cut:{}",
                                     manifest->number)
                        : check_logs(standby_, shards, readable_, *manifest, report_progress_);
    if (status.is_ok()) {
      readable_ = std::move(*manifest);
      begin = readable_.number + 1;
    } else if (is_object_unusable(status)) {
      cut.problem = std::move(status);
      has_gap_ = has_gap;
      end = middle;
    } else {
      return status;
    }
  }
  return {};
}

Result<CompleteCut> CompleteCutSearch::search_archive() {
  ArchiveCatalog& catalog = standby_.get_pool().get_catalog();
  std::uint64_t written_number = 0;
  bool is_target_unknown = false;
  for (const StandbyShard* shard : standby_.select_stages()) {
    written_number =
        std::max({written_number, shard->cursor.manifest_number, shard->cursor.target_number});
    is_target_unknown |= shard->cursor.target_number == 0;
  }
  const Result<std::uint64_t> first_number = catalog.find_first_number(manifest_directory);
  const Result<std::uint64_t> last_number =
      first_number.is_ok() ? catalog.find_last_number(manifest_directory) : first_number;
  if (!last_number.is_ok()) {
    return last_number.get_status();
  }
  if (written_number > *last_number) {
    return make_error(ErrorCode::InvalidArgument,
                      "the standby has writes of cut:{}, but this archive ends at cut:{}; use one "
                      "that has that cut, or restore this one into a new cluster",
                      written_number, *last_number);
  }
  const std::uint64_t min_number = std::max(written_number, *first_number);
  CompleteCut cut{.last_number = *last_number};
  has_gap_ = false;
  if (Status status = read_entries(min_number, cut); !status.is_ok()) {
    return status;
  }
  // The locks of a cut can need earlier entries, or a base.
  constexpr std::uint64_t max_lock_attempt_count = 64;
  const std::uint64_t max_number = std::min(readable_.number, cut.last_number);
  for (std::uint64_t number = max_number;
       number >= min_number && number > 0 && max_number - number < max_lock_attempt_count;
       --number) {
    // An applier of release 0.4.0 may have written effects of any cut before a gap.
    if (is_target_unknown && !cut.problem.is_ok() && !has_gap_) {
      break;
    }
    Result<Manifest> manifest = read_manifest(catalog, number);
    Status status = manifest.is_ok() ? check_cut_order(standby_.select_stages(), *manifest)
                                     : manifest.get_status();
    if (status.is_ok()) {
      status =
          resolve_cut_locks(standby_.get_pool(), manifest->index, report_progress_).get_status();
    }
    if (status.is_ok()) {
      cut.manifest = std::move(*manifest);
      return cut;
    }
    if (!is_object_unusable(status)) {
      return status;
    }
    cut.problem = std::move(status);
    has_gap_ = false;
  }
  return make_error(ErrorCode::IoError, "the standby cannot reach any cut from cut:{} on: {}",
                    written_number, cut.problem.message);
}

}  // namespace tandemkv
