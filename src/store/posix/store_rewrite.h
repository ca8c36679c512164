#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "store/posix/rocksdb_database.h"

namespace tandemkv {

// Copies the live keys into a new column family. RocksDB can neither compact nor delete a table
// file with a damaged block, so this is how such a block leaves the disk. The source stays complete
// until the copy is, and a crash discards an incomplete copy. Use it on the thread that writes.
class StoreRewrite {
 public:
  struct Step {
    bool is_complete = false;
    Status status;  // Of a read at failed_key. The rewrite cannot continue after an error.
    std::string failed_key;
  };

  StoreRewrite(std::shared_ptr<const ColumnFamily> source, LiveKeys live_keys);

  [[nodiscard]] const std::shared_ptr<ColumnFamily>& get_target() const { return target_; }
  // Call for every batch that is written to the source between two steps.
  void repeat_batch(std::span<const KeyRange> deleted_ranges, std::span<const StorePair> pairs);
  // Copies about max_bytes.
  Step run_step(std::size_t max_bytes);

 private:
  const std::shared_ptr<const ColumnFamily> source_;
  std::shared_ptr<ColumnFamily> target_;
  std::deque<KeyRange> remaining_ranges_;
  std::vector<std::string> remaining_keys_;
};

}  // namespace tandemkv
