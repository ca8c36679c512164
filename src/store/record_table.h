#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "common/prefetch.h"
#include "store/record.h"

namespace tandemkv {

// Owns records, by key. Linear probing with the hash beside the pointer lets a prefetch reach a
// record through one cache line, where a Swiss table needs two dependent ones.
class RecordTable {
 public:
  RecordTable() : slots_(min_slot_count) {}

  // These take hash_bytes(key). The first returns null if there is no such record.
  [[nodiscard]] Record* find_record(std::string_view key, std::uint64_t hash) const {
    for (std::size_t index = hash & get_mask(); slots_[index].record; index = get_next(index)) {
      if (slots_[index].hash == hash && slots_[index].record->get_key() == key) {
        return slots_[index].record.get();
      }
    }
    return nullptr;
  }
  // Precondition: no record has this key.
  Record& add_record(std::string_view key, std::uint64_t hash);
  void erase_record(const Record& record, std::uint64_t hash);
  // Frees a bounded part of the table, which no lookup may use afterwards. Returns true at the end.
  bool destroy_slice();

  void prefetch_slot(std::uint64_t hash) const { prefetch_line(&slots_[hash & get_mask()]); }
  // Like find_record, but does not read the record, so its key may differ.
  [[nodiscard]] const Record* guess_record(std::uint64_t hash) const {
    std::size_t index = hash & get_mask();
    while (slots_[index].record && slots_[index].hash != hash) {
      index = get_next(index);
    }
    return slots_[index].record.get();
  }

 private:
  static constexpr std::size_t min_slot_count = 8;

  struct Slot {
    std::uint64_t hash = 0;
    std::unique_ptr<Record> record;
  };

  [[nodiscard]] std::size_t get_mask() const { return slots_.size() - 1; }
  [[nodiscard]] std::size_t get_next(std::size_t index) const { return (index + 1) & get_mask(); }
  Record& insert_slot(Slot slot);

  std::vector<Slot> slots_;  // A power of two, at most three quarters full.
  std::size_t record_count_ = 0;
};

}  // namespace tandemkv
