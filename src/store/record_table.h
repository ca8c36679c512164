#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "common/probing_table.h"
#include "store/record.h"

namespace tandemkv {

// Owns records, by key. The hash is beside the pointer, so a prefetch reaches a record through one
// cache line.
class RecordTable {
 public:
  static constexpr std::size_t usual_probe_bytes = 64;  // Four slots.

  // These take hash_bytes(key). The first returns null if there is no such record.
  [[nodiscard]] Record* find_record(std::string_view key, std::uint64_t hash) const {
    return get_record(table_.find_slot(hash, [&](const Slot& slot) {
      return slot.hash == hash && slot.record->get_key() == key;
    }));
  }
  // Precondition: no record has this key.
  Record& add_record(std::string_view key, std::uint64_t hash);
  void erase_record(const Record& record, std::uint64_t hash);
  // Frees a bounded part of the table, which no lookup may use afterwards. Returns true at the end.
  bool destroy_slice(std::size_t max_cell_count);

  // Calls visit with the records from the slot at cursor on, until it returns false. Returns the
  // next cursor, or 0 at the end. A change of the table between calls may skip or repeat records.
  std::size_t visit_records(std::size_t cursor, const auto& visit) const {
    for (const std::span<const Slot> slots = table_.get_slots(); cursor < slots.size(); ++cursor) {
      if (slots[cursor].record && !visit(*slots[cursor].record)) {
        return cursor + 1;
      }
    }
    return 0;
  }

  [[nodiscard]] const void* get_first_slot(std::uint64_t hash) const {
    return table_.get_first_slot(hash);
  }
  // Like find_record, but does not read the record, so its key may differ.
  [[nodiscard]] const Record* guess_record(std::uint64_t hash) const {
    return get_record(table_.find_slot(hash, [&](const Slot& slot) { return slot.hash == hash; }));
  }

 private:
  struct Slot {
    std::uint64_t hash = 0;
    std::unique_ptr<Record> record;

    [[nodiscard]] bool is_used() const { return record != nullptr; }
    [[nodiscard]] std::uint64_t get_hash() const { return hash; }
  };

  static Record* get_record(const Slot* slot) {
    return slot != nullptr ? slot->record.get() : nullptr;
  }

  ProbingTable<Slot, 8> table_;
};

}  // namespace tandemkv
