#include "store/tables/store_catalog.h"

#include <algorithm>
#include <utility>

#include "common/yield_point.h"

namespace tandemkv {
namespace {

std::vector<std::string> list_file_names(const Table& table) {
  std::vector<std::string> names = {get_file_name(table.file, table_extension)};
  if (table.is_metadata) {
    names.push_back(get_file_name(table.file, copy_extension));
  }
  for (const ValueFileUsage& values : table.value_files) {
    names.push_back(get_file_name(values.file, values_extension));
  }
  return names;
}

std::uint32_t get_generation(std::string_view key) {
  return find_key_owner(key).value_or(KeyOwner{}).generation.value_or(0);
}

}  // namespace

StoreCatalog::StoreCatalog(StoreFiles& files, const std::vector<CatalogEdit>& edits)
    : files_(files), log_(files) {
  for (const CatalogEdit& edit : edits) {
    apply_edit(edit);
    files_.next_file = edit.next_file;
  }
  retired_tables_.clear();
  reference_counts_.clear();
  for (const auto& [file, table] : tables_) {
    count_references(*table);
  }
}

std::shared_ptr<const GroupList> StoreCatalog::get_groups() const {
  const std::lock_guard lock(groups_mutex_);
  return groups_;
}

std::vector<std::shared_ptr<const Table>> StoreCatalog::list_tables_before(
    FileNumber end_file, std::size_t max_count) const {
  std::vector<std::shared_ptr<const Table>> tables;
  for (auto table = tables_.lower_bound(end_file);
       table != tables_.begin() && tables.size() < max_count;) {
    tables.push_back((--table)->second);
  }
  return tables;
}

bool StoreCatalog::write_state() {
  CatalogEdit state{++sequence_, files_.next_file, highest_generation_};
  for (const auto& [file, table] : tables_) {
    yield_if_due(table->samples.size());
    state.tables.push_back(*table);
  }
  for (const auto& group : *groups_) {
    for (const auto& run : group->runs) {
      state.added_slices.insert(state.added_slices.end(), run->slices.begin(), run->slices.end());
    }
  }
  for (const auto& [group, hashes] : deleted_hashes_) {
    state.deleted_hashes.push_back(hashes);
  }
  return log_.replace_contents(state);
}

bool StoreCatalog::commit_edit(CatalogEdit edit) {
  edit.sequence = sequence_ + 1;
  edit.next_file = files_.next_file;
  edit.highest_generation = highest_generation_;
  for (const SliceInfo& slice : edit.added_slices) {
    edit.highest_generation = std::max(edit.highest_generation, get_generation(slice.first_key));
  }
  // A new generation with that number would inherit the deleted hashes.
  for (const DeletedHashes& hashes : edit.deleted_hashes) {
    edit.highest_generation = std::max(edit.highest_generation, get_generation(hashes.group));
  }
  if (!log_.append_edit(edit)) {
    return false;
  }
  apply_edit(edit);
  return !log_.is_replacement_due() || write_state();
}

void StoreCatalog::count_references(const Table& table) {
  for (std::string& name : list_file_names(table)) {
    ++reference_counts_[std::move(name)];
  }
}

void StoreCatalog::apply_edit(const CatalogEdit& edit) {
  sequence_ = edit.sequence;
  highest_generation_ = edit.highest_generation;
  auto groups = std::make_shared<GroupList>(*groups_);
  std::vector<std::shared_ptr<Table>> removed_tables;
  for (const Region& region : edit.removed_regions) {
    remove_region(*groups, region, removed_tables);
  }
  std::vector<const Table*> new_tables;
  for (const TableInfo& info : edit.tables) {
    yield_if_due(info.samples.size());
    if (std::shared_ptr<Table>& table = tables_[info.file]; table == nullptr) {
      table = std::make_shared<Table>(info);
      new_tables.push_back(table.get());
    } else {
      table->set_samples(info);
    }
  }
  for (std::span<const SliceInfo> infos = edit.added_slices; !infos.empty();) {
    const RunNumber run = infos.front().run;
    const std::string_view group = get_key_group(infos.front().first_key);
    std::vector<Slice> slices;
    for (; !infos.empty() && infos.front().run == run &&
           get_key_group(infos.front().first_key) == group;
         infos = infos.subspan(1)) {
      slices.push_back({infos.front(), tables_.at(infos.front().file)});
      if (Table& table = *slices.back().table; group == metadata_prefix && !table.is_metadata) {
        table.is_metadata = true;  // Only for a new table, which has no reader yet.
      }
    }
    add_slices(*groups, slices);
  }
  for (const DeletedHashes& hashes : edit.deleted_hashes) {
    if (hashes.ranges.empty()) {
      deleted_hashes_.erase(hashes.group);
      set_deleted_hashes(*groups, hashes);
    } else {
      deleted_hashes_[hashes.group] = hashes;
    }
  }
  for (const auto& [group, hashes] : deleted_hashes_) {
    set_deleted_hashes(*groups, hashes);
  }
  for (const Table* table : new_tables) {
    count_references(*table);
  }
  for (std::shared_ptr<Table>& table : removed_tables) {
    if (table->slice_count == 0) {  // Unless it has moved to another run.
      tables_.erase(table->file);
      retired_tables_.push_back(std::move(table));
    }
  }
  std::shared_ptr<const GroupList> exchanged = std::move(groups);
  const std::lock_guard lock(groups_mutex_);
  groups_.swap(exchanged);
}

// No thread can obtain a new reference to a table whose only one is here.
void StoreCatalog::release_unused_files() {
  std::uint64_t pinned_bytes = 0;
  std::erase_if(retired_tables_, [&](const std::shared_ptr<Table>& table) {
    if (table.use_count() > 1) {
      pinned_bytes += table->count_bytes();
      return false;
    }
    files_.index_cache.erase_file(table->file);
    for (std::string& name : list_file_names(*table)) {
      if (const auto count = reference_counts_.find(name); --count->second == 0) {
        reference_counts_.erase(count);
        files_.spare_files.add_file(std::move(name));
      }
    }
    return true;
  });
  pinned_bytes_ = pinned_bytes;
}

}  // namespace tandemkv
