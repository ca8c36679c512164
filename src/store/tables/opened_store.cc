#include "store/tables/opened_store.h"

#include <utility>

#include "common/check.h"

namespace tandemkv {

OpenedStore::OpenedStore(std::unique_ptr<StoreDirectory> directory, const StoreSizes& sizes,
                         const CatalogContents& contents)
    : files(std::move(directory), sizes),
      catalog(files, contents.edits),
      planner(sizes),
      was_catalog_durable(contents.is_durable) {}

void OpenedStore::start_writing() {
  const auto remove_unused_files = [&] {
    for (const std::string& name : files.directory->list_files()) {
      if (is_data_file(name) && !catalog.is_file_used(name)) {
        files.directory->check_write(files.directory->remove_file(name), "cannot remove", name);
      }
    }
  };
  // The catalog may need their space. But a power loss must not bring back one that lists them.
  if (was_catalog_durable) {
    remove_unused_files();
  }
  CHECK_INVARIANT(catalog.write_state(), "the store has closed while it opened");
  if (!was_catalog_durable) {
    remove_unused_files();
  }
}

std::optional<MergePlan> OpenedStore::plan_merge() {
  const DiskBudget disk = files.directory->get_disk_budget();
  const auto lock = catalog.lock_changes();
  return planner.plan_merge(*catalog.get_groups(), disk, files.spare_files.get_total_bytes());
}

std::uint64_t OpenedStore::get_table_bytes() const {
  return tandemkv::get_table_bytes(*catalog.get_groups(), files.sizes,
                                   files.directory->get_disk_budget());
}

void OpenedStore::start_rewrite() {
  const auto lock = catalog.lock_changes();
  planner.start_rewrite(*catalog.get_groups());
}

// The catalog has the first and the last key of each table that it has listed.
bool OpenedStore::finish_rewrite() {
  const auto lock = catalog.lock_changes();
  if (planner.advance_rewrite(*catalog.get_groups())) {
    return false;
  }
  catalog.release_unused_files();
  return catalog.get_pinned_bytes() == 0 && files.spare_files.get_total_bytes() == 0 &&
         catalog.write_state();
}

void OpenedStore::mark_unreadable(const std::string& group) {
  const FileNumber file = files.next_file++;
  const Region region{.group = group, .first_key = group, .end_key = get_group_end(group)};
  CHECK_INVARIANT(catalog.commit_edit({.removed_regions = {region},
                                       .tables = {{.file = file, .file_bytes = 1}},
                                       .added_slices = {{file, file, group, region.end_key}}}),
                  "cannot mark {} as unreadable", quote_bytes(group));
}

}  // namespace tandemkv
