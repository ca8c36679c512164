#include "store/posix/store_catalog.h"

#include <algorithm>
#include <utility>

namespace tandemkv {

StoreCatalog::StoreCatalog(const StoreDirectory& directory, const std::atomic<bool>& is_closing,
                           CatalogEdit state)
    : log_(directory, is_closing) {
  apply_edit(std::move(state));
}

std::shared_ptr<const PartitionList> StoreCatalog::get_partitions() const {
  const std::lock_guard lock(mutex_);
  return partitions_;
}

bool StoreCatalog::write_state() {
  CatalogEdit state{++sequence_, next_file_, highest_generation_};
  for (const auto& partition : *partitions_) {
    state.partitions.push_back(*partition);
  }
  return log_.replace_contents(state);
}

bool StoreCatalog::commit_partitions(std::vector<Partition> partitions, FileNumber next_file) {
  CatalogEdit edit{sequence_ + 1, next_file, highest_generation_, std::move(partitions)};
  for (const Partition& partition : edit.partitions) {
    edit.highest_generation =
        std::max(edit.highest_generation,
                 find_key_owner(partition.first_key).value_or(KeyOwner{}).generation.value_or(0));
  }
  if (!log_.append_edit(edit)) {
    return false;
  }
  apply_edit(std::move(edit));
  return !log_.is_replacement_due() || write_state();
}

void StoreCatalog::apply_edit(CatalogEdit edit) {
  sequence_ = edit.sequence;
  next_file_ = edit.next_file;
  highest_generation_ = edit.highest_generation;
  const auto count_value_usage = [&](const Partition& partition, bool is_added) {
    for (const TableInfo& table : partition.tables) {
      for (const ValueFileUsage& values : table.value_files) {
        std::uint64_t& used_bytes = value_usage_[values.file];
        used_bytes = is_added ? used_bytes + values.used_bytes : used_bytes - values.used_bytes;
        if (used_bytes == 0) {
          value_usage_.erase(values.file);
        }
      }
    }
  };
  auto partitions = std::make_shared<PartitionList>(*partitions_);
  for (Partition& partition : edit.partitions) {
    auto position = std::ranges::lower_bound(
        *partitions, partition.first_key, {},
        [](const auto& other) -> const std::string& { return other->first_key; });
    if (position != partitions->end() && (*position)->first_key == partition.first_key) {
      count_value_usage(**position, false);
      retired_partitions_.push_back(std::move(*position));
      position = partitions->erase(position);
    }
    if (!partition.tables.empty()) {
      count_value_usage(partition, true);
      for (std::string& name : list_file_names(partition)) {
        ++reference_counts_[std::move(name)];
      }
      partitions->insert(position, std::make_shared<const Partition>(std::move(partition)));
    }
  }
  std::shared_ptr<const PartitionList> exchanged = std::move(partitions);
  const std::lock_guard lock(mutex_);
  partitions_.swap(exchanged);
}

// No thread can obtain a new reference to a partition whose only one is here.
void StoreCatalog::release_unused_files(SpareFiles& spare_files) {
  std::erase_if(retired_partitions_, [&](const std::shared_ptr<const Partition>& partition) {
    if (partition.use_count() > 1) {
      return false;
    }
    for (std::string& name : list_file_names(*partition)) {
      if (const auto count = reference_counts_.find(name); --count->second == 0) {
        reference_counts_.erase(count);
        spare_files.add_file(std::move(name));
      }
    }
    return true;
  });
}

}  // namespace tandemkv
