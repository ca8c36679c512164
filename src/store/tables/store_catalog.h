#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "store/tables/catalog_log.h"
#include "store/tables/key_groups.h"

namespace tandemkv {

// The current state of a store. It makes changes durable, and finds the files that neither that
// state nor a reader uses. Its writes are as those of CatalogLog.
class StoreCatalog {
 public:
  StoreCatalog(StoreFiles& files, const std::vector<CatalogEdit>& edits);

  // These two are thread-safe, and do not block.
  [[nodiscard]] std::shared_ptr<const GroupList> get_groups() const;
  // Of the tables that only readers kept at the last release_unused_files.
  [[nodiscard]] std::uint64_t get_pinned_bytes() const { return pinned_bytes_; }

  // While several threads write, the functions below need this lock.
  [[nodiscard]] std::unique_lock<std::mutex> lock_changes() {
    return std::unique_lock(change_mutex_);
  }
  [[nodiscard]] std::uint32_t get_highest_generation() const { return highest_generation_; }
  // By group. They outlast its last entry, since a batch may still bring further ones.
  [[nodiscard]] const absl::btree_map<std::string, DeletedHashes>& get_deleted_hashes() const {
    return deleted_hashes_;
  }
  // The newest first.
  [[nodiscard]] std::vector<std::shared_ptr<const Table>> list_tables_before(
      FileNumber end_file, std::size_t max_count) const;
  [[nodiscard]] bool is_file_used(const std::string& name) const {
    return reference_counts_.contains(name);
  }

  // Writes both copies anew. Call before commit_edit.
  [[nodiscard]] bool write_state();
  // It sets the counters of edit. Precondition: the files of its tables are durable.
  [[nodiscard]] bool commit_edit(CatalogEdit edit);
  // Passes them to StoreFiles::spare_files.
  void release_unused_files();

 private:
  void count_references(const Table& table);
  void apply_edit(const CatalogEdit& edit);

  StoreFiles& files_;
  std::mutex change_mutex_;
  CatalogLog log_;
  std::uint64_t sequence_ = 0;
  std::uint32_t highest_generation_ = max_format_2_generation;
  absl::btree_map<FileNumber, std::shared_ptr<Table>> tables_;  // Those with a slice.
  std::vector<std::shared_ptr<Table>> retired_tables_;
  absl::btree_map<std::string, DeletedHashes> deleted_hashes_;
  absl::btree_map<std::string, std::size_t> reference_counts_;  // By file name, of both kinds.
  std::atomic<std::uint64_t> pinned_bytes_ = 0;

  mutable std::mutex groups_mutex_;  // Guards changes of groups_, and its use by readers.
  std::shared_ptr<const GroupList> groups_ = std::make_shared<GroupList>();
};

}  // namespace tandemkv
