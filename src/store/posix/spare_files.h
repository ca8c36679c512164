#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "store/posix/store_files.h"

namespace tandemkv {

// The files that a store no longer uses. New files overwrite them where the size fits, since
// freeing and allocating blocks delays the WAL's syncs (journal/table-store.md). It blocks.
class SpareFiles {
 public:
  explicit SpareFiles(const StoreDirectory& directory) : directory_(directory) {}

  // Precondition: no durable state and no reader refers to the file.
  void add_file(std::string name);
  // Renames a file of about expected_bytes to new_name, if there is one.
  void reuse_file(const std::string& new_name, std::uint64_t expected_bytes);
  // Frees a slice of the oldest files, while all exceed max_bytes. Returns false once they do not.
  bool delete_excess(std::uint64_t max_bytes);

 private:
  struct File {
    std::string name;
    std::uint64_t byte_count = 0;
  };

  const StoreDirectory& directory_;
  std::deque<File> files_;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t unsynced_freed_bytes_ = 0;
};

}  // namespace tandemkv
