#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>

#include "store/tables/store_directory.h"
#include "store/tables/store_sizes.h"

namespace tandemkv {

// The files that a store no longer uses. New files overwrite them where the size fits, since
// freeing and allocating blocks delays the WAL's syncs (journal/storage/table-store.md). It blocks,
// and is thread-safe.
class SpareFiles {
 public:
  SpareFiles(StoreDirectory& directory, const StoreSizes& sizes)
      : directory_(directory), sizes_(sizes) {}

  // A file that exceeds its contents by more than this is truncated.
  static std::uint64_t add_slack(std::uint64_t byte_count) { return byte_count + byte_count / 16; }

  // Precondition: no durable state and no reader refers to the file.
  void add_file(std::string name);
  // Renames a file of about expected_bytes to new_name, if there is one.
  void reuse_file(const std::string& new_name, std::uint64_t expected_bytes);
  // Frees one step of the oldest files, if all exceed max_bytes. Returns the size of that step.
  std::uint64_t delete_excess(std::uint64_t max_bytes);
  // A new file keeps the old contents beyond its end, which a rewrite of the store must remove.
  void set_reusable(bool is_reusable) { is_reusable_ = is_reusable; }
  [[nodiscard]] bool is_reusable() const { return is_reusable_; }
  // Does not block.
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  struct File {
    std::string name;
    std::uint64_t byte_count = 0;
  };

  StoreDirectory& directory_;
  const StoreSizes sizes_;
  std::atomic<bool> is_reusable_ = true;
  std::mutex mutex_;  // Guards the members below.
  std::deque<File> files_;
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::uint64_t unsynced_freed_bytes_ = 0;
};

}  // namespace tandemkv
