#pragma once

#include <deque>
#include <memory>
#include <string_view>

#include "data/effects.h"
#include "data/work_units.h"

namespace tandemkv {

// Visits the effects of one entry in slices.
class EffectCursor {
 public:
  explicit EffectCursor(std::string_view effects = {}) : decoder_(effects) {}

  [[nodiscard]] bool is_at_end() const { return decoder_.is_at_end(); }

  // Calls visit_effect(effect, record) until the work reaches max_work. Returns the work.
  std::size_t visit_slice(CellCache& cache, std::size_t max_work, const auto& visit_effect) {
    std::size_t work = 0;
    for (Record* record = nullptr; !is_at_end() && work < max_work;) {
      Effect effect;
      decoder_(effect);
      if (record == nullptr || !effect.key.empty()) {
        key_ = effect.key.empty() ? key_ : effect.key;
        record = &cache.get_record(key_);
      }
      visit_effect(effect, *record);
      work +=
          cell_write_work + (effect.cell_name.size() + effect.value.size()) / bytes_per_work_unit;
    }
    return work;
  }

 private:
  Decoder decoder_;
  std::string_view key_;
};

// U6: committed effects that the cache does not have yet, since they are those of a large entry or
// follow one. They are views into the log.
class EffectQueue {
 public:
  explicit EffectQueue(std::size_t large_entry_bytes) : large_entry_bytes_(large_entry_bytes) {}

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // Precondition: !is_empty().
  [[nodiscard]] LogIndex get_first_index() const { return entries_.front().index; }

  [[nodiscard]] bool can_apply_at_once(std::string_view effects) const {
    return is_empty() && effects.size() <= large_entry_bytes_;
  }
  // Applies effects at once if they need not be queued. storage holds effects that are not in the
  // log.
  void add_entry(LogIndex index, std::string_view effects, CellCache& cache,
                 std::unique_ptr<ByteBuffer> storage = nullptr) {
    if (can_apply_at_once(effects)) [[likely]] {
      apply_effects(effects, cache);
      return;
    }
    const bool is_large = effects.size() > large_entry_bytes_;
    entries_.push_back({index, EffectCursor(effects), is_large, std::move(storage)});
    large_entry_count_ += is_large ? 1 : 0;
    // A replica that cannot keep up in slices must still keep up.
    while (large_entry_count_ > max_large_entry_count || entries_.size() > max_entry_count) {
      apply_first_entry(cache, SIZE_MAX);
    }
  }

  // Returns the work for large entries. The small ones have only been postponed.
  std::size_t apply_slice(CellCache& cache, std::size_t max_work) {
    std::size_t work = 0;
    while (!is_empty() && work < max_work) {
      if (entries_.front().is_large) {
        work += apply_first_entry(cache, max_work - work);
      } else {
        apply_first_entry(cache, SIZE_MAX);
      }
    }
    return work;
  }

  void discard_entries() {
    entries_.clear();
    large_entry_count_ = 0;
  }

 private:
  static constexpr std::size_t max_large_entry_count = 16;
  static constexpr std::size_t max_entry_count = 1024;

  struct QueuedEntry {
    LogIndex index = 0;
    EffectCursor cursor;
    bool is_large = false;
    std::unique_ptr<ByteBuffer> storage;
  };

  std::size_t apply_first_entry(CellCache& cache, std::size_t max_work) {
    QueuedEntry& entry = entries_.front();
    const std::size_t work = entry.cursor.visit_slice(
        cache, max_work,
        [&](const Effect& effect, Record& record) { apply_effect(effect, record, cache); });
    if (entry.cursor.is_at_end()) {
      large_entry_count_ -= entry.is_large ? 1 : 0;
      entries_.pop_front();
    }
    return work;
  }

  const std::size_t large_entry_bytes_;
  std::deque<QueuedEntry> entries_;
  std::size_t large_entry_count_ = 0;
};

}  // namespace tandemkv
