#pragma once

#include <span>
#include <string>
#include <utility>
#include <vector>

#include "store/record_store.h"
#include "store/store_batch.h"
#include "store/tables/opened_store.h"
#include "store/tables/table_writer.h"

namespace tandemkv {

// Adds batches to a store, each as a new run of every group in it. Keys beyond the end of a group
// extend its oldest run instead. A store has one at a time, which may work beside its TableMerger.
// It blocks.
class BatchWriter {
 public:
  BatchWriter(OpenedStore& store, TransferHandler handle_transfer, bool is_compressed = false)
      : store_(store),
        is_compressed_(is_compressed),
        file_(store.files, SpacePriority::Batch, std::move(handle_transfer)),
        table_writer_(store.files, file_) {}

  // Returns false if the store is closing, or with no effect if the disk is full.
  [[nodiscard]] bool write_batch(const StoreBatch& batch);

 private:
  // The live samples of a batch's keys and records in one group.
  struct GroupSamples {
    std::string group;
    std::vector<Sample> written;
    std::vector<Sample> deleted;
  };

  // pairs are sorted. Appends the live samples of their records to records.
  void write_tables(std::span<const StorePair> pairs, RunNumber run, bool needs_deletions,
                    std::uint64_t table_bytes, CatalogEdit& edit, std::vector<Sample>& records);
  // Adds the tables of group that have any of samples to edit, without those.
  static void update_samples(const KeyGroup& group, const GroupSamples& samples, CatalogEdit& edit);

  OpenedStore& store_;
  const bool is_compressed_;
  FileWriter file_;
  TableWriter table_writer_;
  BatchSorter sorter_;
};

}  // namespace tandemkv
