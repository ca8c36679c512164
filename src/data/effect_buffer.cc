#include "data/effect_buffer.h"

#include <algorithm>
#include <string>
#include <utility>

#include "common/instrumentation.h"
#include "data/work_units.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_slice_bytes = 256 * 1024;
constexpr std::size_t read_ahead_bytes = 1024;

std::size_t get_spare_capacity(const ByteBuffer& chunk) {
  return chunk.get_capacity() - chunk.get_size();
}

}  // namespace

void EffectBuffer::append_effects(std::string_view effects) {
  if (effects.empty()) {
    return;
  }
  if (is_empty() || get_spare_capacity(chunks_.back()) < effects.size()) {
    unused_bytes_ += is_empty() ? 0 : get_spare_capacity(chunks_.back());
    chunks_.emplace_back().reserve_tail(std::max(effects.size(), 16 * account_.slice_cell_count));
  }
  chunks_.back().append_bytes(effects);
  unread_bytes_ += effects.size();
  update_account();
}

void EffectBuffer::discard_effects() {
  chunks_.clear();
  cursor_ = {};
  written_slot_count_ = 0;
  unread_bytes_ = selected_bytes_ = unused_bytes_ = 0;
  update_account();
}

void EffectBuffer::update_account() {
  const std::size_t bytes = unread_bytes_ + unused_bytes_;
  const std::size_t difference = bytes - std::exchange(accounted_bytes_, bytes);  // Modular.
  account_.total_bytes += difference;
  account_.dirty_bytes += difference;
  account_.buffer_bytes += difference;
}

Effect EffectBuffer::read_effect(Cursor& cursor) const {
  const std::string_view chunk = chunks_.front().get_view();
  Decoder decoder(chunk.substr(cursor.offset));
  Effect effect;
  decoder(effect);
  cursor.key = effect.key = effect.key.empty() ? cursor.key : effect.key;
  CHECK_INVARIANT(decoder.is_ok() && !effect.key.empty(),
                  "the effect at offset={} of a chunk of {} bytes is malformed", cursor.offset,
                  chunk.size());
  cursor.offset = chunk.size() - decoder.get_remainder().size();
  return effect;
}

void EffectBuffer::remove_effects(const Cursor& cursor) {
  const std::size_t byte_count = cursor.offset - std::exchange(cursor_, cursor).offset;
  unread_bytes_ -= byte_count;
  selected_bytes_ -= std::min(selected_bytes_, byte_count);
  if (cursor_.offset == chunks_.front().get_size()) {
    unused_bytes_ -= chunks_.size() > 1 ? get_spare_capacity(chunks_.front()) : 0;
    chunks_.pop_front();
    cursor_ = {};
  }
}

std::size_t EffectBuffer::apply_slice(CellCache& cache, Prefetcher& prefetcher,
                                      std::size_t max_work) {
  CHECK_INVARIANT(!has_selection(), "selected_bytes={} await their write-back", selected_bytes_);
  std::size_t work = 0;
  while (!is_empty() && work < max_work) {
    Cursor end = cursor_;
    while (end.offset < chunks_.front().get_size() && work < max_work && !prefetcher.is_full()) {
      const Effect effect = read_effect(end);
      prefetcher.add_target(cache.get_table(), effect.key, effect.cell_name);
      work +=
          cell_write_work + (effect.cell_name.size() + effect.value.size()) / bytes_per_work_unit;
    }
    prefetcher.prefetch_targets();
    for (Cursor cursor = cursor_; cursor.offset < end.offset;) {
      const Effect effect = read_effect(cursor);
      apply_effect(effect, cache.get_record(effect.key), cache);
    }
    remove_effects(end);
  }
  update_account();
  return work;
}

void EffectBuffer::write_back_slice(std::string_view generation_prefix, ByteBuffer& pairs,
                                    std::size_t max_pair_count) {
  const std::size_t size_limit = pairs.get_size() + max_slice_bytes;
  std::string name;
  for (; max_pair_count > 0 && has_selection() && pairs.get_size() < size_limit; --max_pair_count) {
    Cursor next = cursor_;
    const Effect effect = read_effect(next);
    prefetch_line(chunks_.front().get_data() +
                  std::min(next.offset + read_ahead_bytes, chunks_.front().get_size()));
    ++account_.written_cell_count;
    if (effect.is_slot_range()) [[unlikely]] {
      COVER_BRANCH("A2_slot_range_written_back");
      const auto range = decode_trusted<SlotRange>(effect.value);
      const std::uint32_t slot = range.first_slot + written_slot_count_;
      append_cell_pairs(pairs, generation_prefix, effect.key,
                        make_element_cell_name(name, effect.cell_name.substr(1), slot), {});
      if (++written_slot_count_ < range.slot_count) {
        continue;
      }
      written_slot_count_ = 0;
    } else {
      append_cell_pairs(pairs, generation_prefix, effect.key, effect.cell_name, effect.value);
    }
    remove_effects(next);
  }
  update_account();
}

}  // namespace tandemkv
