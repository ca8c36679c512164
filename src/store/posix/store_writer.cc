#include "store/posix/store_writer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "common/keys.h"
#include "store/prefetcher.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t merge_readahead_bytes = 256 * kibibyte;
constexpr std::size_t prefetch_distance = 8;
constexpr std::size_t typical_entry_bytes = 16;  // Without the value.

// Removes the samples whose keys the group that sorter visits overwrites or deletes.
void update_samples(Partition& partition, const BatchSorter& sorter) {
  for (TableInfo& table : partition.tables) {
    std::erase_if(table.live_samples, [&](std::uint32_t hash) {
      const StorePair* const pair = sorter.find_pair(hash);
      table.deleted_sample_count += pair != nullptr && pair->value.empty() ? 1 : 0;
      return pair != nullptr;
    });
  }
}

}  // namespace

bool StoreWriter::write_batch(const StoreBatch& batch) {
  PartitionList partitions = *catalog_.get_partitions();
  std::vector<Partition> changes;
  for (const KeyRange& range : batch.deleted_ranges) {
    std::erase_if(partitions, [&](const std::shared_ptr<const Partition>& partition) {
      const std::string_view group = get_key_group(partition->first_key);
      const bool is_deleted = range.begin <= group && group < range.end;
      if (is_deleted) {
        changes.push_back({partition->first_key});
      }
      return is_deleted;
    });
  }
  sorter_.visit_groups(batch.pairs.get_view(), [&](std::span<const StorePair> pairs) {
    while (!pairs.empty() && !table_writer_.is_out_of_space()) {
      const std::string_view key = pairs.front().key;
      auto next = find_partition(partitions, key);
      Partition& partition =
          changes.emplace_back(next != partitions.end() && (*next)->first_key <= key
                                   ? **next++
                                   : Partition{std::string(get_key_group(key))});
      const auto end = next == partitions.end()
                           ? pairs.end()
                           : std::ranges::lower_bound(pairs, std::string_view((*next)->first_key),
                                                      {}, &StorePair::key);
      add_table(partition, {pairs.begin(), end});
      pairs = {end, pairs.end()};
    }
  });
  return changes.empty() || commit_partitions(std::move(changes));
}

void StoreWriter::add_table(Partition& partition, std::span<const StorePair> pairs) {
  std::size_t large_bytes = 0;
  std::size_t small_bytes = 0;
  for (const StorePair& pair : pairs) {
    (pair.value.size() >= min_large_value_bytes ? large_bytes : small_bytes) += pair.value.size();
  }
  table_writer_.start_table({.is_metadata = partition.is_metadata(),
                             .has_value_file = large_bytes >= min_value_file_bytes,
                             .table_bytes = small_bytes + typical_entry_bytes * pairs.size(),
                             .value_bytes = large_bytes});
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    const StorePair& later_pair = pairs[std::min(index + prefetch_distance, pairs.size() - 1)];
    prefetch_bytes(later_pair.key.data(),
                   later_pair.key.size() + std::min<std::size_t>(later_pair.value.size(), 512) + 2);
    if (const StorePair& pair = pairs[index]; !pair.value.empty() || !partition.tables.empty()) {
      table_writer_.add_value(pair.key, pair.value);
    }
  }
  update_samples(partition, sorter_);
  if (std::optional<TableInfo> table = table_writer_.finish_table()) {
    partition.tables.push_back(std::move(*table));
  }
}

StoreWriter::MergeResult StoreWriter::merge_tables(const MergePlan& plan) {
  std::vector<Partition> outputs = {*plan.partition};
  outputs.front().tables.resize(plan.first_table);
  Status status = write_merged_tables(plan, outputs);
  if (status.is_ok()) {
    return {commit_partitions(std::move(outputs))};
  }
  table_writer_.remove_files();
  outputs = {*plan.partition};
  outputs.front().unmergeable_count = plan.partition->tables.size();
  return {commit_partitions(std::move(outputs)), std::move(status)};
}

Status StoreWriter::write_merged_tables(const MergePlan& plan, std::vector<Partition>& outputs) {
  const Partition& partition = *plan.partition;
  std::uint64_t large_bytes = 0;
  std::uint64_t live_table_bytes = 0;
  std::uint64_t moved_bytes = 0;
  absl::flat_hash_map<FileNumber, std::uint64_t> value_file_bytes;
  for (const TableInfo& table : std::span(partition.tables).subspan(plan.first_table)) {
    large_bytes += table.inline_large_bytes;
    live_table_bytes +=
        table.file_bytes * table.live_samples.size() / std::max(table.sample_count, 1U);
    for (const ValueFileUsage& values : table.value_files) {
      value_file_bytes[values.file] = values.file_bytes;
      moved_bytes += plan.sparse_files.contains(values.file) ? values.used_bytes : 0;
    }
  }
  const bool is_full = plan.first_table == 0;
  const TableOptions options{
      .is_metadata = partition.is_metadata(),
      .has_value_file = large_bytes >= min_value_file_bytes || !plan.sparse_files.empty(),
      .is_compressed = is_full,
      .priority = SpacePriority::Compaction,
      .table_bytes = std::min(live_table_bytes, plan.split_bytes),
      .value_bytes = std::min(moved_bytes + large_bytes, plan.split_bytes)};
  const auto finish_table = [&] {
    if (std::optional<TableInfo> table = table_writer_.finish_table()) {
      outputs.back().tables.push_back(std::move(*table));
    }
  };
  table_writer_.start_table(options);
  ValueReader values(directory_, /*is_direct=*/true);
  MergingCursor cursor(directory_, partition, plan.first_table,
                       {.readahead_bytes = merge_readahead_bytes, .is_direct = true});
  for (; const TableCursor* entry = cursor.get_entry(); cursor.advance_entry()) {
    if (table_writer_.is_out_of_space() || is_closing_.load(std::memory_order_relaxed)) {
      return {};  // commit_partitions discards the output.
    }
    if (is_full && entry->get_payload().empty()) {
      continue;
    }
    const std::string_view key = entry->get_key();
    if (table_writer_.get_entry_bytes() >= plan.split_bytes) {
      finish_table();
      outputs.push_back({std::string(key)});
      table_writer_.start_table(options);
    }
    if (!entry->is_location()) {
      table_writer_.add_value(key, entry->get_payload());
    } else if (const auto location = decode_trusted<ValueLocation>(entry->get_payload());
               !plan.sparse_files.contains(location.file)) {
      table_writer_.add_location(key, location, value_file_bytes.at(location.file));
    } else {
      const Result<std::string_view> stored_bytes =
          values.get_file(location.file).read_stored_block(location.block);
      if (!stored_bytes.is_ok()) {
        return stored_bytes.get_status();
      }
      table_writer_.add_stored_value(key, *stored_bytes, location.block);
    }
  }
  finish_table();
  return cursor.get_status();
}

void StoreWriter::mark_unreadable(const std::string& group) {
  std::vector<Partition> changes;
  for (const auto& partition : *catalog_.get_partitions()) {
    if (get_key_group(partition->first_key) == group) {
      changes.push_back({partition->first_key});
    }
  }
  changes.push_back({group, {{.file = 0, .file_bytes = 1}}});  // File numbers start at 1.
  CHECK_INVARIANT(commit_partitions(std::move(changes)), "cannot mark {} as unreadable",
                  quote_bytes(group));
}

bool StoreWriter::commit_partitions(std::vector<Partition> partitions) {
  if (table_writer_.is_out_of_space() || is_closing_) {
    table_writer_.remove_files();
    return false;
  }
  table_writer_.sync_files();
  return catalog_.commit_partitions(std::move(partitions), table_writer_.get_next_file());
}

}  // namespace tandemkv
