#pragma once

#include <cstddef>
#include <deque>
#include <string_view>

#include "shard/state/deferred_pairs.h"
#include "store/prefetcher.h"

namespace tandemkv {

// A1: committed entries in log order whose effects are deferred. They stay in the memory into which
// the log has received them. Each leaves the buffer either for the cache or for the store, and
// counts as dirty in the CacheAccount until then.
class EntryBuffer {
 public:
  explicit EntryBuffer(CacheAccount& account) : account_(account) {}
  EntryBuffer(const EntryBuffer&) = delete;
  EntryBuffer& operator=(const EntryBuffer&) = delete;
  ~EntryBuffer() { discard_entries(); }

  [[nodiscard]] bool is_empty() const { return byte_count_ == 0; }
  // These two return the memory that they have added. The second is for effects that no entry has.
  std::size_t append_run(SharedRun run);
  std::size_t append_effects(std::string_view effects);
  void discard_entries();

  // Moves the oldest effects to cache, until the work reaches max_work. Returns the work.
  // Precondition: !has_selection().
  std::size_t apply_slice(CellCache& cache, Prefetcher& prefetcher, std::size_t max_work);

  // Selects the present entries for write_back_slice.
  void select_entries();
  [[nodiscard]] bool has_selection() const { return selected_bytes_ > 0; }
  [[nodiscard]] std::size_t get_selected_bytes() const { return selected_bytes_; }
  // Moves the oldest selected entries to output, until they reach max_bytes.
  void write_back_slice(std::string_view generation_prefix, DeferredPairs& output,
                        std::size_t max_bytes);

 private:
  struct Item {
    SharedRun run;
    std::size_t memory_bytes = 0;
  };

  std::size_t add_memory_bytes(std::size_t byte_count);
  SharedRun take_first_run();

  CacheAccount& account_;
  std::size_t byte_count_ = 0;      // The memory_bytes of all items.
  std::size_t selected_bytes_ = 0;  // Those of a prefix of them.
  std::deque<Item> items_;
  // Of the last append_run. The tail counts as unused memory once a run is in another chunk.
  const void* last_chunk_ = nullptr;
  std::size_t last_tail_bytes_ = 0;
  EffectReader reader_;  // What apply_slice has left of the first item, unless it is at its end.
};

}  // namespace tandemkv
