#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/byte_buffer.h"
#include "raft/log.h"
#include "shard/state/effect_reader.h"

namespace tandemkv {

// A2: committed entries on their way into one store batch. The event loop adds them without reading
// them, and then the store's thread turns their effects into StorePairs.
class DeferredPairs {
 public:
  void add_run(std::string_view generation_prefix, SharedRun run);
  // Of the added entries, which is about the size of their pairs.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

  // Appends to pairs until it has max_bytes, and frees the entries. Returns true if none is left.
  bool append_pairs(ByteBuffer& pairs, std::size_t max_bytes);
  [[nodiscard]] std::uint64_t get_cell_count() const { return cell_count_; }

 private:
  struct Item {
    std::string generation_prefix;
    SharedRun run;
  };

  // Returns false if no effect is left.
  bool find_effect();
  void append_effect(std::string_view generation_prefix, ByteBuffer& pairs);

  std::vector<Item> items_;
  std::size_t byte_count_ = 0;
  std::size_t opened_count_ = 0;  // reader_ belongs to the last of these items.
  EffectReader reader_;
  Effect slot_effect_;
  SlotRange remaining_slots_;  // Of slot_effect_.
  std::uint64_t cell_count_ = 0;
};

}  // namespace tandemkv
