#include "store/tables/batch_writer.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>

#include "common/check.h"
#include "common/prefetch.h"
#include "common/yield_point.h"

namespace tandemkv {
namespace {

constexpr std::size_t prefetch_distance = 8;
constexpr std::size_t typical_entry_bytes = 16;  // Without the value.

bool is_deleted(const StoreBatch& batch, std::string_view group) {
  return std::ranges::any_of(batch.deleted_ranges, [&](const KeyRange& range) {
    return range.hashes.is_full() && range.begin <= group && group < range.end;
  });
}

// Nodes repeat their deletions after each start, which must not repeat the merges.
std::vector<DeletedHashes> list_changed_hashes(const StoreBatch& batch, const StoreCatalog& catalog,
                                               FileNumber next_file) {
  const auto& old_hashes = catalog.get_deleted_hashes();
  absl::btree_map<std::string, DeletedHashes> changes;
  for (const auto& [group, hashes] : old_hashes) {
    if (is_deleted(batch, group)) {
      changes[group] = {group};
    }
  }
  for (const KeyRange& range : batch.deleted_ranges) {
    const std::string& group = range.begin;
    if (range.hashes.is_full() || is_deleted(batch, group)) {
      continue;
    }
    CHECK_INVARIANT(
        group.size() == generation_prefix_bytes && range.end == get_prefix_range(group).end,
        "the deletion of some hashes from {} is not of one generation", quote_bytes(group));
    const auto old = old_hashes.find(group);
    const DeletedHashes hashes = old != old_hashes.end() ? old->second : DeletedHashes{group};
    if (std::ranges::none_of(
            hashes.ranges, [&](const HashRange& other) { return other.has_range(range.hashes); })) {
      DeletedHashes& change = changes.try_emplace(group, hashes).first->second;
      change.ranges.push_back(range.hashes);
      change.end_file = next_file;
    }
  }
  std::vector<DeletedHashes> list;
  for (auto& [group, change] : changes) {
    list.push_back(std::move(change));
  }
  return list;
}

// Returns the pairs that follow all keys of group, unless they are too few for a lasting table.
// Half a batch of the smallest node, as a snapshot's receiver writes, has twice that minimum.
std::span<const StorePair> find_appended_pairs(std::span<const StorePair> pairs,
                                               const KeyGroup& group, const StoreSizes& sizes) {
  const std::string end_key = group.get_region().end_key;
  const std::span appended_pairs(
      std::ranges::lower_bound(pairs, std::string_view(end_key), {}, &StorePair::key), pairs.end());
  std::size_t byte_count = 0;
  for (const StorePair& pair : appended_pairs) {
    byte_count += pair.key.size() + pair.value.size();
  }
  return byte_count >= sizes.min_table_bytes / 4 ? appended_pairs : appended_pairs.last(0);
}

}  // namespace

bool BatchWriter::write_batch(const StoreBatch& batch) {
  StoreCatalog& catalog = store_.catalog;
  const std::uint64_t table_bytes = store_.get_table_bytes();
  CatalogEdit edit;
  std::vector<GroupSamples> batch_samples;
  sorter_.visit_groups(batch.pairs.get_view(), [&](std::span<const StorePair> pairs) {
    const std::string_view group = get_key_group(pairs.front().key);
    std::optional<RunNumber> oldest_run;
    std::span<const StorePair> appended_pairs;
    if (const auto groups = catalog.get_groups(); !is_deleted(batch, group)) {
      if (const KeyGroup* const stored_group = find_group(*groups, group)) {
        oldest_run = stored_group->runs.front()->number;
        appended_pairs = find_appended_pairs(pairs, *stored_group, store_.files.sizes);
        pairs = pairs.first(pairs.size() - appended_pairs.size());
      }
    }
    const bool has_older_runs = oldest_run.has_value();
    GroupSamples samples{std::string(group)};
    if (oldest_run) {
      // They hide no entry, and lie beyond the region of any merge in progress.
      write_tables(appended_pairs, *oldest_run, /*needs_deletions=*/false, table_bytes, edit,
                   samples.written);
    }
    write_tables(pairs, store_.files.next_file, has_older_runs, table_bytes, edit, samples.written);
    if (has_older_runs && !pairs.empty()) {
      sorter_.list_samples(samples.written, samples.deleted);
      batch_samples.push_back(std::move(samples));
    }
  });
  if (!file_.sync_files()) {
    return false;
  }
  const auto lock = catalog.lock_changes();
  const std::shared_ptr<const GroupList> groups = catalog.get_groups();
  for (const GroupSamples& samples : batch_samples) {
    if (const KeyGroup* const group = find_group(*groups, samples.group)) {
      update_samples(*group, samples, edit);
    }
  }
  for (const auto& group : *groups) {
    if (is_deleted(batch, group->prefix)) {
      edit.removed_regions.push_back(group->get_region());
      store_.planner.forget_group(group->prefix);
    }
  }
  edit.deleted_hashes = list_changed_hashes(batch, catalog, store_.files.next_file);
  return (edit.tables.empty() && edit.removed_regions.empty() && edit.deleted_hashes.empty()) ||
         catalog.commit_edit(std::move(edit));
}

void BatchWriter::write_tables(std::span<const StorePair> pairs, RunNumber run,
                               bool needs_deletions, std::uint64_t table_bytes, CatalogEdit& edit,
                               std::vector<Sample>& records) {
  std::uint64_t remaining_bytes = 0;
  for (const StorePair& pair : pairs) {
    remaining_bytes += pair.value.size() + typical_entry_bytes;
  }
  for (std::size_t index = 0; index < pairs.size() && !file_.has_failed();) {
    // A small remainder is not worth a file of its own.
    const bool is_last = remaining_bytes < table_bytes / 2 * 3;
    table_writer_.start_table({.full_bytes = is_last ? 2 * table_bytes : table_bytes,
                               .expected_bytes = remaining_bytes,
                               .is_compressed = is_compressed_});
    for (; index < pairs.size() && !table_writer_.is_full(pairs[index].key); ++index) {
      const StorePair& later = pairs[std::min(index + prefetch_distance, pairs.size() - 1)];
      prefetch_bytes(later.key.data(),
                     later.key.size() + std::min<std::size_t>(later.value.size(), 512) + 2);
      const StorePair& pair = pairs[index];
      remaining_bytes -= pair.value.size() + typical_entry_bytes;
      if (needs_deletions || !pair.value.empty()) {
        table_writer_.add_value(pair.key, pair.value);
      }
    }
    if (!table_writer_.is_empty()) {
      WrittenTable written = table_writer_.finish_table();
      records.insert(records.end(), written.records.begin(), written.records.end());
      edit.tables.push_back(std::move(written.table));
      edit.added_slices.emplace_back(std::move(written.slice)).run = run;
    }
  }
}

void BatchWriter::update_samples(const KeyGroup& group, const GroupSamples& samples,
                                 CatalogEdit& edit) {
  std::vector<const Table*> tables;
  absl::flat_hash_set<FileNumber> files;
  std::size_t sample_count = 0;
  for (const auto& run : group.runs) {
    for (const Slice& slice : run->slices) {
      if (files.insert(slice.file).second) {
        tables.push_back(slice.table.get());
        sample_count += slice.table->samples.size() + slice.table->record_samples.size();
      }
    }
  }
  // The new values of samples. The smaller side of the join is inserted.
  absl::flat_hash_map<Sample, Sample> replacements;
  const std::size_t key_count = samples.written.size() + samples.deleted.size();
  const bool has_few_keys = key_count < sample_count;
  replacements.reserve(std::min(key_count, sample_count));
  for (const Table* table : has_few_keys ? std::span<const Table*>() : tables) {
    yield_if_due(table->samples.size());
    for (const Sample sample : table->samples) {
      replacements[sample] = sample;
    }
    for (const Sample sample : table->record_samples) {
      replacements[sample] = sample;
    }
  }
  for (const auto& [keys, replacement] : {std::pair(&samples.written, overwritten_sample),
                                          std::pair(&samples.deleted, deleted_sample)}) {
    for (const Sample sample : *keys) {
      yield_if_due();
      if (has_few_keys || replacements.contains(sample)) {
        replacements[sample] = replacement;
      }
    }
  }
  const auto get_replacement = [&](Sample sample) {
    const auto replacement = replacements.find(sample);
    return replacement != replacements.end() ? replacement->second : sample;
  };
  TableInfo updated;
  for (const TableInfo* table : tables) {
    yield_if_due(table->samples.size());
    updated = *table;
    std::ranges::transform(table->samples, updated.samples.begin(), get_replacement);
    std::ranges::transform(table->record_samples, updated.record_samples.begin(), get_replacement);
    if (updated.samples != table->samples || updated.record_samples != table->record_samples) {
      edit.tables.push_back(updated);
    }
  }
}

}  // namespace tandemkv
