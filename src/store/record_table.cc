#include "store/record_table.h"

#include "common/prefetch.h"

namespace tandemkv {

Record& RecordTable::add_record(std::string_view key, std::uint64_t hash) {
  return *table_.insert_slot({hash, std::make_unique<Record>(key)}).record;
}

void RecordTable::erase_record(const Record& record, std::uint64_t hash) {
  table_.erase_slot(
      *table_.find_slot(hash, [&](const Slot& slot) { return slot.record.get() == &record; }));
}

bool RecordTable::destroy_slice(std::size_t max_cell_count) {
  constexpr std::size_t prefetch_distance = 8;
  std::vector<Slot>& slots = table_.release_slots();
  for (std::size_t cell_count = 0; cell_count < max_cell_count && !slots.empty();
       slots.pop_back()) {
    if (slots.size() > 2 * prefetch_distance) {
      if (const auto& later = slots[slots.size() - 2 * prefetch_distance].record) {
        prefetch_object(later.get());
      }
      if (const auto& next = slots[slots.size() - prefetch_distance].record) {
        prefetch_line(next->cells.get_first_chunk().data());
      }
    }
    Record* const record = slots.back().record.get();
    if (record != nullptr && record->cells.has_several_chunks()) {
      record->cells.erase_tail();
      break;
    }
    cell_count += record != nullptr ? 2 + record->cells.get_first_chunk().size() : 1;
  }
  return slots.empty();
}

}  // namespace tandemkv
