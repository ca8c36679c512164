#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "store/tables/merge_planner.h"
#include "store/tables/store_catalog.h"

namespace tandemkv {

// Converted: the store holds a copy of a database of release 0.1, which is still the valid one.
enum class OpeningPhase : std::uint8_t { Reading, Converted, Writing };

// What the readers and writers of a table store share. It has no thread and no clock. Its functions
// block.
struct OpenedStore {
  // Only reading is possible before start_writing.
  OpenedStore(std::unique_ptr<StoreDirectory> directory, const StoreSizes& sizes,
              const CatalogContents& contents);

  // Removes what a crash has left, and writes the catalog anew in the current format.
  void start_writing();
  // These two are thread-safe.
  [[nodiscard]] std::optional<MergePlan> plan_merge();
  [[nodiscard]] std::uint64_t get_table_bytes() const;
  // These two are for the thread that merges, between its steps. The second returns true once no
  // file from before the first is left.
  void start_rewrite();
  [[nodiscard]] bool finish_rewrite();
  // Replaces the keys of group with a table that has no file, so that every read of them fails.
  void mark_unreadable(const std::string& group);

  StoreFiles files;
  StoreCatalog catalog;
  MergePlanner planner;  // It needs StoreCatalog::lock_changes.
  const bool was_catalog_durable;
  OpeningPhase phase = OpeningPhase::Reading;
  bool has_lost_contents = false;
  bool has_unconverted_groups = false;
};

}  // namespace tandemkv
