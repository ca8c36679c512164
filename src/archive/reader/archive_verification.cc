#include "archive/reader/archive_verification.h"

#include <algorithm>
#include <map>

#include "archive/catalog/archive_tail.h"
#include "archive/catalog/manifest_search.h"
#include "archive/reader/archive_reader.h"
#include "archive/reader/base_reader.h"
#include "archive/reader/log_replay.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// The last cut at which a shard has one base. Its restore needs all that the earlier ones do.
struct LastUse {
  std::uint64_t manifest_number = 0;
  ManifestIndex::Shard item;
};

Status verify_base(ArchiveCatalog& catalog, BaseId id) {
  BaseReader read_block(catalog, id, get_key_prefix_range(archived_generation_prefix, ""));
  Result<std::string> block = read_block();
  while (block.is_ok() && !block->empty()) {
    block = read_block();
  }
  return block.is_ok() ? read_base_transactions(catalog, id).get_status() : block.get_status();
}

Status verify_uses(CatalogPool& pool, const std::vector<LastUse>& uses,
                   const ProgressHandler& report_progress) {
  std::vector<LogSpan> spans;
  spans.reserve(uses.size());
  for (const auto& [number, item] : uses) {
    spans.push_back({item.shard, item.segment, item.base.id.index, item.cut.index});
  }
  const Status status = pool.process_items(uses.size(), [&](std::size_t job, std::size_t index) {
    if (job == 0) {
      report_progress(fmt::format("read {} of {} bases", index, uses.size()));
    }
    return verify_base(pool.get_catalog(job), uses[index].item.base.id);
  });
  const auto check_entry = [&](const ReplayedEntry& replayed) {
    return check_span_end(uses[replayed.span_index].item, replayed.index, replayed.entry);
  };
  return status.is_ok() ? replay_logs(pool, spans, check_entry, report_progress) : status;
}

Status verify_retained_uses(CatalogPool& pool, std::vector<LastUse> uses,
                            const ProgressHandler& report_progress) {
  while (true) {
    Status status = verify_uses(pool, uses, report_progress);
    const Result<std::uint64_t> first_number =
        status.is_ok() ? 0 : pool.get_catalog().find_first_number(manifest_directory);
    if (!first_number.is_ok() || std::erase_if(uses, [&](const LastUse& use) {
                                   return use.manifest_number < *first_number;
                                 }) == 0) {
      return status;
    }
  }
}

}  // namespace

Result<std::vector<RestorablePeriod>> verify_archive(CatalogPool& pool, std::uint64_t first_number,
                                                     const ProgressHandler& report_progress) {
  constexpr std::uint64_t batch_size = 256;
  const Result<ArchiveTail> tail = read_archive_tail(pool.get_catalog());
  if (!tail.is_ok() || !tail->error.is_ok()) {
    return tail.is_ok() ? tail->error : tail.get_status();
  }
  const Manifest* const last = &tail->cuts.back();
  std::vector<RestorablePeriod> periods;
  std::map<ShardId, LastUse> current_uses;
  std::vector<LastUse> ended_uses;
  for (std::uint64_t number = first_number; number <= last->number; number += batch_size) {
    const auto report_line = [&](std::string_view line) {
      report_progress(fmt::format("at cut {} of {}: {}", number, last->number, line));
    };
    report_line("reading manifests");
    std::vector<Result<Manifest>> manifests(std::min(batch_size, last->number + 1 - number),
                                            Status());
    Status status = pool.process_items(manifests.size(), [&](std::size_t job, std::size_t index) {
      manifests[index] = read_cut(pool.get_catalog(job), tail->cuts, number + index);
      return manifests[index].get_status();
    });
    if (!status.is_ok()) {
      return status;
    }
    std::erase_if(manifests, [](const Result<Manifest>& item) { return item->number == 0; });
    for (Result<Manifest>& manifest : manifests) {
      for (const ManifestIndex::Shard& item : manifest->index.shards) {
        LastUse& use = current_uses[item.shard];
        // A split narrows the hashes, but not the objects.
        if (use.manifest_number != 0 && use.item.base.id != item.base.id) {
          ended_uses.push_back(use);
        }
        use = {manifest->number, item};
      }
      if (periods.empty() || manifest->index.get_latest_time_ms() >
                                 periods.back().last.index.get_latest_time_ms() + max_cut_age_ms) {
        periods.push_back({*manifest});
      }
      periods.back().last = std::move(*manifest);
    }
    if (last->number - number < batch_size) {
      for (const auto& [shard, use] : current_uses) {
        ended_uses.push_back(use);
      }
    }
    // Many shards at a time share the reads of their segments.
    if (ended_uses.size() >= current_uses.size()) {
      status = verify_retained_uses(pool, std::exchange(ended_uses, {}), report_line);
    }
    if (!status.is_ok()) {
      return status;
    }
  }
  return periods;
}

}  // namespace tandemkv
