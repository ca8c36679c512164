#include "shard/state/deferred_pairs.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "common/yield_point.h"
#include "store/store_keys.h"

namespace tandemkv {

void DeferredPairs::add_run(std::string_view generation_prefix, SharedRun run) {
  byte_count_ += run.entries.size();
  items_.push_back({std::string(generation_prefix), std::move(run)});
}

bool DeferredPairs::find_effect() {
  constexpr std::size_t max_prefetched_bytes = 16 * 1024;
  while (remaining_slots_.slot_count == 0 && reader_.is_at_end()) {
    if (opened_count_ > 0) {
      items_[opened_count_ - 1].run = {};
    }
    if (opened_count_ == items_.size()) {
      items_.clear();
      opened_count_ = 0;
      return false;
    }
    const std::string_view entries = items_[opened_count_++].run.entries;
    prefetch_bytes(entries.data(), std::min(entries.size(), max_prefetched_bytes));
    reader_ = EffectReader(entries);
  }
  return true;
}

void DeferredPairs::append_effect(std::string_view generation_prefix, ByteBuffer& pairs) {
  if (remaining_slots_.slot_count > 0) [[unlikely]] {
    COVER_BRANCH("A2_slot_range_written_back");
    std::string name;
    make_element_cell_name(name, slot_effect_.cell_name.substr(1), remaining_slots_.first_slot++);
    append_cell_pairs(pairs, generation_prefix, slot_effect_.key, name, {});
    remaining_slots_.slot_count -= 1;
    ++cell_count_;
  } else if (const Effect effect = reader_.read_effect(); effect.is_slot_range()) [[unlikely]] {
    slot_effect_ = effect;
    remaining_slots_ = decode_trusted<SlotRange>(effect.value);
  } else {
    append_cell_pairs(pairs, generation_prefix, effect.key, effect.cell_name, effect.value);
    ++cell_count_;
  }
}

bool DeferredPairs::append_pairs(ByteBuffer& pairs, std::size_t max_bytes) {
  while (find_effect()) {
    if (pairs.get_size() >= max_bytes) {
      return false;
    }
    const std::size_t old_size = pairs.get_size();
    append_effect(items_[opened_count_ - 1].generation_prefix, pairs);
    yield_for_bytes(pairs.get_size() - old_size);
  }
  return true;
}

}  // namespace tandemkv
