#include "store/record_table.h"

#include <utility>

namespace tandemkv {

Record& RecordTable::insert_slot(Slot slot) {
  std::size_t index = slot.hash & get_mask();
  while (slots_[index].record) {
    index = get_next(index);
  }
  slots_[index] = std::move(slot);
  return *slots_[index].record;
}

Record& RecordTable::add_record(std::string_view key, std::uint64_t hash) {
  if (4 * ++record_count_ > 3 * slots_.size()) {
    for (Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
      if (slot.record) {
        insert_slot(std::move(slot));
      }
    }
  }
  return insert_slot({hash, std::make_unique<Record>(key)});
}

// Moves later slots back into the gap, so that lookups need no tombstones.
void RecordTable::erase_record(const Record& record, std::uint64_t hash) {
  std::size_t gap = hash & get_mask();
  while (slots_[gap].record.get() != &record) {
    gap = get_next(gap);
  }
  slots_[gap].record.reset();
  --record_count_;
  for (std::size_t index = get_next(gap); slots_[index].record; index = get_next(index)) {
    const std::size_t probe_length = (index - slots_[index].hash) & get_mask();
    if (probe_length >= ((index - gap) & get_mask())) {
      slots_[std::exchange(gap, index)] = std::move(slots_[index]);
    }
  }
}

bool RecordTable::destroy_slice() {
  for (std::size_t cell_count = 0; cell_count < CellList::max_chunk_cell_count && !slots_.empty();
       slots_.pop_back()) {
    Record* const record = slots_.back().record.get();
    if (record != nullptr && record->cells.has_several_chunks()) {
      record->cells.erase_tail();
      break;
    }
    cell_count += record != nullptr ? 2 + record->cells.get_first_chunk().size() : 1;
  }
  return slots_.empty();
}

}  // namespace tandemkv
