#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "store/merge_planner.h"
#include "store/posix/store_catalog.h"
#include "store/posix/table_cursor.h"
#include "store/posix/table_writer.h"
#include "store/record_store.h"
#include "store/store_batch.h"

namespace tandemkv {

// Adds batches to a store and merges its tables. One thread does both, so a partition never changes
// during a merge. All functions block.
class StoreWriter {
 public:
  struct MergeResult {
    bool is_committed = false;
    Status read_error;
  };

  StoreWriter(const StoreDirectory& directory, const std::atomic<bool>& is_closing,
              StoreCatalog& catalog, FileNumber next_file)
      : directory_(directory),
        is_closing_(is_closing),
        catalog_(catalog),
        spare_files_(directory),
        table_writer_(directory, spare_files_, next_file) {}

  // Returns false, with no effect, if the disk is full.
  [[nodiscard]] bool write_batch(const StoreBatch& batch);
  [[nodiscard]] std::optional<MergePlan> plan_merge() const {
    return tandemkv::plan_merge(*catalog_.get_partitions(), catalog_.get_value_usage(),
                                directory_.get_disk_budget());
  }
  // After a read error, the partition's present tables are not merged again in this process.
  MergeResult merge_tables(const MergePlan& plan);
  // Frees a slice of the unused files beyond max_spare_bytes. Returns true if more remains.
  bool delete_unused_files(std::uint64_t max_spare_bytes) {
    catalog_.release_unused_files(spare_files_);
    return spare_files_.delete_excess(max_spare_bytes);
  }
  // Replaces the keys of group with a table that has no file, so that every read of them fails.
  void mark_unreadable(const std::string& group);

 private:
  // pairs are sorted, and all belong to partition.
  void add_table(Partition& partition, std::span<const StorePair> pairs);
  Status write_merged_tables(const MergePlan& plan, std::vector<Partition>& outputs);
  bool commit_partitions(std::vector<Partition> partitions);

  const StoreDirectory& directory_;
  const std::atomic<bool>& is_closing_;
  StoreCatalog& catalog_;
  SpareFiles spare_files_;
  TableWriter table_writer_;
  BatchSorter sorter_;
};

}  // namespace tandemkv
