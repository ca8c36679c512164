#include "store/tables/store_reads.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "wire/codec.h"

namespace tandemkv {
namespace {

// One request gets all blocks of a record up to this size.
constexpr std::size_t load_readahead_bytes = 128 * kibibyte;

std::optional<std::uint64_t> find_record_hash(std::string_view key) {
  const std::size_t size = get_record_prefix_size(key);
  return size > 0 ? std::optional(hash_bytes(key.substr(0, size))) : std::nullopt;
}

// Only the stored result of a write (R9) exceeds the limit of a field's value by much.
bool has_very_large_value(const RunCursor& entry) {
  if (!entry.is_location()) {
    return false;
  }
  const BlockHandle block = decode_trusted<ValueLocation>(entry.get_payload()).block;
  return std::max(block.byte_count, block.decompressed_bytes) > 9 * mebibyte;
}

Result<ScanResult> read_pairs(StoreFiles& files, const GroupList& groups,
                              const ReadOptions& options, std::size_t max_bytes,
                              std::size_t max_pair_count, bool needs_values = true,
                              ScanProgress* progress = nullptr) {
  std::unique_lock large_read_lock(files.large_read_mutex, std::defer_lock);
  ScanResult result;
  if (progress != nullptr) {
    result.pairs = std::exchange(*progress, {}).pairs;
  }
  std::size_t skipped_bytes = 0;
  ValueReader values(files, options.access);
  for (auto group = seek_group(groups, options.begin);
       group != groups.end() && (*group)->prefix < options.end; ++group) {
    MergingCursor cursor(files, (*group)->runs, options);
    while (const RunCursor* entry = cursor.get_entry()) {
      if (entry->get_payload().empty() || (*group)->deleted_hashes.has_key(entry->get_key()) ||
          !has_stored_hash(options.hashes, entry->get_key())) {
        if (progress != nullptr && skipped_bytes >= ScanProgress::max_skipped_bytes) {
          progress->is_paused = true;
          result.next_key = entry->get_key();
          return result;
        }
        skipped_bytes += cursor.advance_entry();
        continue;
      }
      if (max_pair_count-- == 0 ||
          (!result.pairs.is_empty() && result.pairs.get_size() >= max_bytes)) {
        result.next_key = entry->get_key();
        return result;
      }
      if (needs_values && !large_read_lock.owns_lock() && has_very_large_value(*entry)) {
        large_read_lock.lock();
      }
      const Result<std::string_view> value =
          needs_values ? values.read_value(*entry) : std::string_view();
      if (!value.is_ok()) {
        return value.get_status();
      }
      encode_fields(result.pairs, StorePair{entry->get_key(), *value});
      cursor.advance_entry();
    }
    if (!cursor.get_status().is_ok()) {
      return cursor.get_status();
    }
  }
  return result;
}

KeyRange get_key_range(std::string_view key) { return {std::string(key), std::string(key) + '\0'}; }

// Passes an entry of the newest run that has any in range to visit_entry.
Status visit_newest_entry(StoreFiles& files, RunSpan runs, const KeyRange& range,
                          const TableAccess& access, const auto& visit_entry) {
  const ReadOptions options{range.begin, range.end, find_record_hash(range.begin), 0, access};
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    const RunCursor cursor(files, **run, options);
    if (cursor.is_valid()) {
      visit_entry(cursor);
    }
    if (cursor.is_valid() || !cursor.get_status().is_ok()) {
      return cursor.get_status();
    }
  }
  return {};
}

void visit_slices(const GroupList& groups, const auto& visit_slice) {
  for (const auto& group : groups) {
    for (const auto& run : group->runs) {
      std::ranges::for_each(run->slices, visit_slice);
    }
  }
}

}  // namespace

TableSnapshot::TableSnapshot(StoreFiles& files, const GroupList& all_groups,
                             const KeyRange& range) {
  for (auto group = seek_group(all_groups, range.begin);
       group != all_groups.end() && (*group)->prefix < range.end; ++group) {
    groups.push_back(*group);
  }
  visit_slices(groups, [&](const Slice& slice) {
    ++slice.table->snapshot_count;
    files.snapshot_index_cache.erase_file(slice.file);
  });
}

TableSnapshot::~TableSnapshot() {
  visit_slices(groups, [](const Slice& slice) { --slice.table->snapshot_count; });
}

Result<ScanResult> read_cells(StoreFiles& files, const GroupList& groups, const KeyRange& range,
                              std::size_t max_pair_count) {
  return read_pairs(files, groups,
                    {range.begin, range.end, find_record_hash(range.begin), load_readahead_bytes},
                    RecordStore::max_load_bytes, max_pair_count);
}

bool may_have_record(StoreFiles& files, const GroupList& groups, std::string_view record_prefix) {
  const KeyRange range = get_prefix_range(record_prefix);
  const std::uint64_t hash = hash_bytes(record_prefix);
  const auto may_hold_record = [&](const Slice& slice) {
    const Table& table = *slice.table;
    auto index = files.index_cache.find_block({table.file, table.root.offset});
    if (index == nullptr) {
      return true;
    }
    // If the record has a key in the slice, the first of them is in this index block.
    IndexCursor root(std::move(index));
    if (!root.seek_entry(std::max<std::string_view>(range.begin, slice.first_key))) {
      return false;
    }
    index = files.index_cache.find_block({table.file, root.get_block().offset});
    return index == nullptr || index->may_have_record(hash);
  };
  for (auto group = seek_group(groups, range.begin);
       group != groups.end() && (*group)->prefix < range.end; ++group) {
    for (const auto& run : (*group)->runs) {
      if (std::ranges::any_of(run->find_slices(range.begin, range.end), may_hold_record)) {
        return true;
      }
    }
  }
  return false;
}

Result<ScanResult> read_range(StoreFiles& files, const GroupList& groups,
                              const TableSnapshot* snapshot, const KeyRange& range,
                              std::size_t max_bytes, ScanProgress* progress) {
  return read_pairs(files, snapshot != nullptr ? snapshot->groups : groups,
                    {.begin = range.begin,
                     .end = range.end,
                     .readahead_bytes = std::min(max_bytes, max_transfer_bytes),
                     .access = {snapshot != nullptr ? &files.snapshot_index_cache : nullptr},
                     .hashes = range.hashes},
                    max_bytes, SIZE_MAX, /*needs_values=*/true, progress);
}

Result<ScanResult> read_keys(StoreFiles& files, const GroupList& groups, const KeyRange& range,
                             std::size_t max_bytes, ScanProgress* progress) {
  return read_pairs(files, groups,
                    {range.begin, range.end, std::nullopt, load_readahead_bytes, {}, range.hashes},
                    max_bytes, SIZE_MAX, /*needs_values=*/false, progress);
}

Result<std::string> read_newest_value(StoreFiles& files, const GroupList& groups,
                                      std::string_view key, const TableAccess& access) {
  const KeyGroup* const group = find_group(groups, key);
  Result<std::string> result = std::string();
  const Status status = visit_newest_entry(
      files,
      group != nullptr && !group->deleted_hashes.has_key(key) ? RunSpan(group->runs) : RunSpan(),
      get_key_range(key), access, [&](const RunCursor& entry) {
        ValueReader values(files, access);
        const Result<std::string_view> value = values.read_value(entry);
        result = value.is_ok() ? Result(std::string(*value)) : value.get_status();
      });
  return status.is_ok() ? std::move(result) : status;
}

// After an error the entry counts as live. Whatever needs the newer runs reports their damage.
Sample find_sample(StoreFiles& files, RunSpan runs, std::string_view key, bool is_record) {
  Sample sample = get_live_sample(key);
  std::ignore = visit_newest_entry(
      files, runs, is_record ? get_prefix_range(key) : get_key_range(key), {},
      [&](const RunCursor& entry) {
        sample = !is_record && entry.get_payload().empty() ? deleted_sample : overwritten_sample;
      });
  return sample;
}

}  // namespace tandemkv
