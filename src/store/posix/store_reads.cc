#include "store/posix/store_reads.h"

#include "wire/codec.h"

namespace tandemkv {

Result<ScanResult> read_range(const StoreDirectory& directory, const PartitionList& partitions,
                              const ReadOptions& options, std::size_t max_bytes,
                              std::size_t max_pair_count) {
  ScanResult result;
  ValueReader values(directory, options.is_direct);
  for (auto partition = find_partition(partitions, options.begin);
       partition != partitions.end() && (*partition)->first_key < options.end; ++partition) {
    MergingCursor cursor(directory, **partition, 0, options);
    for (; const TableCursor* entry = cursor.get_entry(); cursor.advance_entry()) {
      if (entry->get_payload().empty()) {
        continue;
      }
      if (max_pair_count-- == 0 ||
          (!result.pairs.is_empty() && result.pairs.get_size() >= max_bytes)) {
        result.next_key = entry->get_key();
        return result;
      }
      const Result<std::string_view> value = values.read_value(*entry);
      if (!value.is_ok()) {
        return value.get_status();
      }
      encode_fields(result.pairs, StorePair{entry->get_key(), *value});
    }
    if (!cursor.get_status().is_ok()) {
      return cursor.get_status();
    }
  }
  return result;
}

Result<std::string> read_newest_value(const StoreDirectory& directory,
                                      const PartitionList& partitions, std::string_view key,
                                      IndexCache* index_cache) {
  const auto found = find_partition(partitions, key);
  if (found == partitions.end() || (*found)->first_key > key) {
    return std::string();
  }
  const Partition& partition = **found;
  for (std::size_t index = partition.tables.size(); index > 0;) {
    const TableCursor cursor(directory, partition.tables[--index], partition.is_metadata(),
                             {.begin = key, .index_cache = index_cache});
    if (!cursor.get_status().is_ok()) {
      return cursor.get_status();
    }
    if (cursor.is_valid() && cursor.get_key() == key) {
      ValueReader values(directory, false);
      const Result<std::string_view> value = values.read_value(cursor);
      if (!value.is_ok()) {
        return value.get_status();
      }
      return std::string(*value);
    }
  }
  return std::string();
}

}  // namespace tandemkv
