#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "store/merge_planner.h"
#include "store/posix/catalog_log.h"
#include "store/posix/spare_files.h"

namespace tandemkv {

// The current partitions of a store. It makes their changes durable, and finds the files that
// neither they nor a reader use. Only get_partitions is thread-safe. The rest is as CatalogLog.
class StoreCatalog {
 public:
  StoreCatalog(const StoreDirectory& directory, const std::atomic<bool>& is_closing,
               CatalogEdit state);

  [[nodiscard]] std::shared_ptr<const PartitionList> get_partitions() const;
  [[nodiscard]] const ValueUsageMap& get_value_usage() const { return value_usage_; }
  [[nodiscard]] std::uint32_t get_highest_generation() const { return highest_generation_; }

  // Writes both copies anew. Call before commit_partitions.
  [[nodiscard]] bool write_state();
  // See CatalogEdit::partitions. Precondition: their files are durable.
  [[nodiscard]] bool commit_partitions(std::vector<Partition> partitions, FileNumber next_file);

  void release_unused_files(SpareFiles& spare_files);
  // True if a reader or a snapshot keeps files that are not current.
  [[nodiscard]] bool has_retired_partitions() const { return !retired_partitions_.empty(); }

 private:
  void apply_edit(CatalogEdit edit);

  CatalogLog log_;
  std::uint64_t sequence_ = 0;
  FileNumber next_file_ = 0;
  std::uint32_t highest_generation_ = 0;
  ValueUsageMap value_usage_;  // By the current partitions.
  PartitionList retired_partitions_;
  absl::flat_hash_map<std::string, std::size_t> reference_counts_;  // By the retired ones too.

  mutable std::mutex mutex_;  // Guards changes of partitions_, and its use by other threads.
  std::shared_ptr<const PartitionList> partitions_ = std::make_shared<PartitionList>();
};

}  // namespace tandemkv
