#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string_view>

#include "common/byte_buffer.h"
#include "data/effects.h"
#include "store/prefetcher.h"

namespace tandemkv {

// A1: committed effects in log order, copied without being decoded. Each leaves the buffer once,
// either for the cache or for the store. Its memory counts as dirty in the CacheAccount.
class EffectBuffer {
 public:
  explicit EffectBuffer(CacheAccount& account) : account_(account) {}
  EffectBuffer(const EffectBuffer&) = delete;
  EffectBuffer& operator=(const EffectBuffer&) = delete;
  ~EffectBuffer() { discard_effects(); }

  [[nodiscard]] bool is_empty() const { return chunks_.empty(); }
  // effects are those of one entry.
  void append_effects(std::string_view effects);
  void discard_effects();

  // Moves the oldest effects to cache, until the work reaches max_work. Returns the work.
  // Precondition: !has_selection().
  std::size_t apply_slice(CellCache& cache, Prefetcher& prefetcher, std::size_t max_work);

  // Selects the present effects for write_back_slice.
  void select_effects() { selected_bytes_ = unread_bytes_; }
  [[nodiscard]] bool has_selection() const { return selected_bytes_ > 0; }
  // Moves the oldest selected effects to pairs, as about max_pair_count StorePairs at most.
  void write_back_slice(std::string_view generation_prefix, ByteBuffer& pairs,
                        std::size_t max_pair_count);

 private:
  // A position in the first chunk.
  struct Cursor {
    std::size_t offset = 0;
    std::string_view key;  // Of the effect before it.
  };

  // Returns the effect at cursor with its key filled in, and advances cursor.
  Effect read_effect(Cursor& cursor) const;
  // Removes the effects before cursor.
  void remove_effects(const Cursor& cursor);
  void update_account();

  CacheAccount& account_;
  std::deque<ByteBuffer> chunks_;  // Invariant: each has an unread effect, and starts with a key.
  Cursor cursor_;
  std::uint32_t written_slot_count_ = 0;  // Of the slot range at cursor_.
  std::size_t unread_bytes_ = 0;
  std::size_t selected_bytes_ = 0;
  std::size_t unused_bytes_ = 0;  // The spare capacity of all chunks but the last.
  std::size_t accounted_bytes_ = 0;
};

}  // namespace tandemkv
