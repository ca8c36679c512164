#include "archive/reader/archive_reader.h"

#include <algorithm>
#include <set>

#include "archive/reader/base_reader.h"
#include "archive/reader/cut_locks.h"
#include "archive/reader/log_replay.h"
#include "backup/record_exporter.h"
#include "store/store_keys.h"

namespace tandemkv {

Status check_span_end(const ManifestIndex::Shard& item, LogIndex index, const Entry& entry) {
  if ((index == item.base.id.index && entry.kind != EntryKind::Marker) ||
      (index == item.cut.index &&
       (entry.kind != EntryKind::Cut || entry.detail != encode_to_string(item.cut.detail)))) {
    return make_error(ErrorCode::IoError,
                      "the archived entry at index={} of shard {} contradicts its manifest", index,
                      item.shard);
  }
  return {};
}

Result<std::unique_ptr<ArchiveReader>> ArchiveReader::open_cut(const ArchiveReadOptions& options) {
  Result<ArchiveCatalog> catalog = ArchiveCatalog::open_archive(options.url);
  if (catalog.is_ok() && options.cut.is_last()) {
    Result<ArchiveTail> tail = read_archive_tail(*catalog);
    if (!tail.is_ok()) {
      return tail.get_status();
    }
    auto reader = std::make_unique<ArchiveReader>(
        *catalog, options.allows_incomplete ? tail->make_incomplete_manifest() : tail->cuts.back(),
        options);
    reader->tail_ = std::move(*tail);
    return reader;
  }
  Result<Manifest> manifest =
      catalog.is_ok() ? select_manifest(*catalog, options.cut) : catalog.get_status();
  if (!manifest.is_ok()) {
    return manifest.get_status();
  }
  return std::make_unique<ArchiveReader>(*catalog, std::move(*manifest), options);
}

ArchiveReader::ArchiveReader(const ArchiveCatalog& catalog, Manifest manifest,
                             ArchiveReadOptions options)
    : options_(std::move(options)),
      manifest_(std::move(manifest)),
      pool_(catalog, options_.job_count),
      summary_{
          .cluster_name = catalog.get_identity().cluster_name,
          .creation_time_ms = static_cast<std::uint64_t>(manifest_.index.get_earliest_time_ms()),
          .cluster_id = catalog.get_identity().cluster_id,
          .strong_only_fields = manifest_.index.strong_only_fields,
          .is_time_imprecise = !manifest_.index.is_time_precise()} {
  for (std::size_t index = 0; index < manifest_.index.shards.size(); ++index) {
    const ManifestIndex::Shard& item = manifest_.index.shards[index];
    const ShardId shard = table_.add_split(item.cut.detail.hashes.first).value_or(ShardId{0});
    if (options_.part.has_shard(item.shard)) {
      shards_[shard].item_index = index;
    }
  }
}

Status ArchiveReader::prepare_reads(const std::vector<std::string>& keys,
                                    const std::vector<std::string>& key_prefixes,
                                    const ProgressHandler& report_progress) {
  std::set<ShardId> selected_shards;
  std::vector<std::string> names = key_prefixes;
  for (const std::string& key : keys) {
    selected_shards.insert(table_.get_key_shard(key));
    names.push_back(key);
  }
  for (const std::string& key_prefix : key_prefixes) {
    const std::vector<ShardId> shards = table_.list_prefix_shards(key_prefix);
    selected_shards.insert(shards.begin(), shards.end());
  }
  std::erase_if(selected_shards, [&](ShardId shard) { return !has_shard(shard); });
  auto lock_effects = resolve_cut_locks(pool_, manifest_.index, report_progress);
  if (!lock_effects.is_ok()) {
    return lock_effects.get_status();
  }
  std::vector<SourceShard*> shards;
  for (const ShardId id : selected_shards) {
    SourceShard& shard = *shards.emplace_back(&shards_.at(id));
    shard.lock_effects = std::move((*lock_effects)[shard.item_index]);
  }
  return replay_effects(shards, names, report_progress);
}

Status ArchiveReader::prepare_hashes(const std::vector<HashRange>& ranges,
                                     const ProgressHandler& report_progress) {
  std::vector<SourceShard*> shards;
  for (auto& item : shards_) {
    if (std::ranges::any_of(ranges, [&](const HashRange& range) {
          return range.has_common_hash(get_item(item.second).cut.detail.hashes);
        })) {
      shards.push_back(&item.second);
    }
  }
  return replay_effects(shards, {""}, report_progress);
}

Status ArchiveReader::replay_effects(const std::vector<SourceShard*>& shards,
                                     const std::vector<std::string>& key_prefixes,
                                     const ProgressHandler& report_progress) {
  Result<std::unique_ptr<RunFile>> file = RunFile::create_file();
  if (!file.is_ok()) {
    return file.get_status();
  }
  run_file_ = std::move(*file);
  std::vector<LogSpan> spans;
  for (SourceShard* shard : shards) {
    // The sort of a larger buffer misses the CPU's caches.
    constexpr std::size_t max_buffer_bytes = std::size_t{16} << 20;
    shard->effects.emplace(*run_file_,
                           std::min(options_.buffer_bytes / shards.size(), max_buffer_bytes));
    const ManifestIndex::Shard& item = get_item(*shard);
    spans.push_back({item.shard, item.segment, item.base.id.index, item.cut.index});
  }
  const auto add_effects = [&](const ReplayedEntry& replayed) {
    SourceShard& shard = *shards[replayed.span_index];
    const ManifestIndex::Shard& item = get_item(shard);
    // Any entry can end a log.
    Status status = options_.allows_incomplete && replayed.index == item.cut.index
                        ? Status()
                        : check_span_end(item, replayed.index, replayed.entry);
    bool is_selected = false;
    visit_effects(replayed.entry.effects, [&](const Effect& effect, bool is_new_record) {
      // No entry has the deletion of a stored result (R9), which is an internal record.
      if (is_new_record) {
        is_selected = !is_internal_record(effect.key) &&
                      item.cut.detail.hashes.has_hash(get_key_hash(effect.key)) &&
                      std::ranges::any_of(key_prefixes, [&](const std::string& key_prefix) {
                        return effect.key.starts_with(key_prefix);
                      });
      }
      if (is_selected && status.is_ok()) {
        status = shard.effects->add_effect(effect);
      }
    });
    return status;
  };
  const Status status = replay_logs(pool_, spans, add_effects, report_progress);
  return !status.is_ok() ? status
                         : pool_.process_items(shards.size(), [&](std::size_t, std::size_t index) {
                             return shards[index]->effects->flush_buffer();
                           });
}

Status ArchiveReader::check_complete() const {
  return options_.part.count == 1
             ? Status()
             : make_error(ErrorCode::InvalidArgument, "--part {}/{} has only some of the shards",
                          options_.part.number, options_.part.count);
}

Status ArchiveReader::verify_blocks(std::size_t job_count, const ProgressHandler& report_progress) {
  const Result<std::uint64_t> record_count = verify_records(*this, job_count, report_progress);
  summary_.record_count = record_count.is_ok() ? *record_count : 0;
  return record_count.get_status();
}

std::vector<ShardId> ArchiveReader::list_shards() const {
  std::vector<ShardId> shards;
  for (const auto& [id, shard] : shards_) {
    if (shard.effects) {
      shards.push_back(id);
    }
  }
  return shards;
}

Status ArchiveReader::read_shard(std::size_t job_index, ShardId shard, std::string_view key_prefix,
                                 const OperationHandler& handle_operation) {
  constexpr std::size_t batch_bytes = std::size_t{64} << 10;
  if (!has_shard(shard)) {
    return check_complete();
  }
  const SourceShard& source = shards_.at(shard);
  RecordExporter exporter(handle_operation);
  for (const std::string& effects : source.lock_effects) {
    exporter.add_effects(effects, key_prefix);
  }
  ByteBuffer pairs;
  const auto export_pairs = [&] {
    Status status = exporter.add_pairs(pairs.get_view());
    pairs.clear_contents();
    return status;
  };
  const KeyRange range = get_key_prefix_range(archived_generation_prefix, key_prefix);
  Status status = merge_cells(job_index, source, range, [&](const StorePair& pair) {
    encode_fields(pairs, pair);
    return pairs.get_size() < batch_bytes ? Status() : export_pairs();
  });
  status = status.is_ok() ? export_pairs() : status;
  return status.is_ok() ? exporter.finish_shard() : status;
}

Status ArchiveReader::read_cells(std::size_t job_index, HashRange hashes,
                                 const PairHandler& handle_pair) {
  KeyRange range = get_key_prefix_range(archived_generation_prefix, "");
  range.hashes = hashes;
  Status status;
  for (const auto& [id, shard] : shards_) {
    if (status.is_ok() && hashes.has_common_hash(get_item(shard).cut.detail.hashes)) {
      status = merge_cells(job_index, shard, range, handle_pair);
    }
  }
  return status;
}

Status ArchiveReader::merge_cells(std::size_t job_index, const SourceShard& shard,
                                  const KeyRange& range, const PairHandler& handle_pair) {
  const ManifestIndex::Shard& item = get_item(shard);
  CHECK_INVARIANT(shard.effects.has_value(), "shard={} is not prepared", item.shard);
  std::vector<PairSource> sources{BaseReader(pool_.get_catalog(job_index), item.base.id, range)};
  shard.effects->append_sources(range, sources);
  // A base from before a split has the keys of both halves.
  const HashRange hashes{std::max(range.hashes.first, item.cut.detail.hashes.first),
                         std::min(range.hashes.last, item.cut.detail.hashes.last)};
  return merge_pairs(std::move(sources), range, [&](const StorePair& pair) {
    return !pair.value.empty() && has_stored_hash(hashes, pair.key) ? handle_pair(pair) : Status();
  });
}

}  // namespace tandemkv
