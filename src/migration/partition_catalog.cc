#include "migration/partition_catalog.h"

#include <algorithm>
#include <iterator>

#include "wire/codec.h"

namespace tandemkv {
namespace {

struct PartitionTable {
  TableInfo table;  // With only the live samples.
  std::uint64_t inline_large_bytes = 0;
  std::uint32_t sample_count = 0;
  std::uint32_t deleted_sample_count = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.table.file, self.table.file_bytes, self.table.root, self.inline_large_bytes,
          self.table.value_files, self.sample_count, self.deleted_sample_count, self.table.samples);
  }
};

struct Partition {
  std::string first_key;
  std::vector<PartitionTable> tables;  // The oldest first.

  static void visit_fields(auto& self, auto& visit) { visit(self.first_key, self.tables); }
};

}  // namespace

bool PartitionCatalog::apply_edit(std::string_view encoded_edit) {
  std::vector<Partition> partitions;
  if (!decode_fields(encoded_edit, counters_.sequence, counters_.next_file,
                     counters_.highest_generation, partitions)) {
    return false;
  }
  for (const Partition& partition : partitions) {
    partitions_.erase(partition.first_key);
    for (const PartitionTable& stored : partition.tables) {
      std::vector<Sample>& samples =
          partitions_[partition.first_key].emplace_back(stored.table).samples;
      samples.insert(samples.end(), stored.deleted_sample_count, deleted_sample);
      samples.resize(stored.sample_count, overwritten_sample);
    }
  }
  return true;
}

CatalogEdit PartitionCatalog::convert_state() const {
  CatalogEdit state = counters_;
  for (auto partition = partitions_.begin(); partition != partitions_.end(); ++partition) {
    const auto& [first_key, tables] = *partition;
    const std::string group(get_key_group(first_key));
    const auto next = std::next(partition);
    const bool is_last = next == partitions_.end() || get_key_group(next->first) != group;
    for (RunNumber run = 0; run < tables.size(); ++run) {
      state.tables.push_back(tables[run]);
      state.added_slices.push_back(
          {run, tables[run].file, first_key, is_last ? get_group_end(group) : next->first});
    }
  }
  std::ranges::stable_sort(state.added_slices, {}, &SliceInfo::run);
  return state;
}

}  // namespace tandemkv
