#include "shard/state/entry_buffer.h"

#include <memory>
#include <string>
#include <utility>

#include "data/work_units.h"

namespace tandemkv {

std::size_t EntryBuffer::add_memory_bytes(std::size_t byte_count) {
  items_.back().memory_bytes += byte_count;
  byte_count_ += byte_count;
  account_.add_buffer_bytes(byte_count);
  return byte_count;
}

std::size_t EntryBuffer::append_run(SharedRun run) {
  std::size_t byte_count = run.entries.size();
  const bool is_new_chunk = std::exchange(last_chunk_, run.memory.get()) != run.memory.get();
  const std::size_t old_tail_bytes = std::exchange(last_tail_bytes_, run.tail_bytes);
  if (!is_empty()) {
    SharedRun& last = items_.back().run;
    const bool is_last_open =
        selected_bytes_ < byte_count_ && (items_.size() > 1 || reader_.is_at_end());
    if (is_new_chunk) {
      byte_count += old_tail_bytes;
    } else if (is_last_open && last.memory == run.memory &&
               last.entries.end() == run.entries.begin()) {
      last.entries = {last.entries.begin(), run.entries.end()};
      return add_memory_bytes(byte_count);
    }
  }
  items_.push_back({std::move(run)});
  return add_memory_bytes(byte_count + sizeof(Item));
}

std::size_t EntryBuffer::append_effects(std::string_view effects) {
  const auto entries = std::make_shared<const std::string>(encode_to_string(
      encode_to_string(Entry{.kind = EntryKind::ExpireRecord, .effects = effects})));
  items_.push_back({{entries, *entries}});
  return add_memory_bytes(entries->size() + sizeof(Item));
}

SharedRun EntryBuffer::take_first_run() {
  Item item = std::move(items_.front());
  items_.pop_front();
  // The chunk may be freed now, and a new one at its address must be charged like any other.
  if (item.run.memory.get() == last_chunk_ &&
      (items_.empty() || items_.front().run.memory != item.run.memory)) {
    last_tail_bytes_ = 0;
  }
  byte_count_ -= item.memory_bytes;
  selected_bytes_ -= has_selection() ? item.memory_bytes : 0;
  CHECK_INVARIANT(selected_bytes_ <= byte_count_ && items_.empty() == is_empty(),
                  "{} runs remain with byte_count={} and selected_bytes={}", items_.size(),
                  byte_count_, selected_bytes_);
  account_.remove_buffer_bytes(item.memory_bytes);
  return std::move(item.run);
}

void EntryBuffer::discard_entries() {
  reader_ = EffectReader();
  while (!is_empty()) {
    take_first_run();
  }
}

std::size_t EntryBuffer::apply_slice(CellCache& cache, Prefetcher& prefetcher,
                                     std::size_t max_work) {
  CHECK_INVARIANT(!has_selection(), "selected_bytes={} await their write-back", selected_bytes_);
  std::size_t work = 0;
  while (!is_empty() && work < max_work) {
    if (reader_.is_at_end()) {
      reader_ = EffectReader(items_.front().run.entries);
    }
    std::size_t effect_count = 0;
    for (EffectReader reader = reader_;
         !reader.is_at_end() && work < max_work && !prefetcher.is_full(); ++effect_count) {
      const Effect effect = reader.read_effect();
      prefetcher.add_target(cache.get_table(), effect.key, effect.cell_name);
      work +=
          cell_write_work + (effect.cell_name.size() + effect.value.size()) / bytes_per_work_unit;
    }
    prefetcher.prefetch_targets();
    for (; effect_count > 0; --effect_count) {
      const Effect effect = reader_.read_effect();
      apply_effect(effect, cache.get_record(effect.key), cache);
    }
    if (reader_.is_at_end()) {
      take_first_run();
    }
  }
  return work;
}

// The effects that the cache has from the first run are written again, which is harmless.
void EntryBuffer::select_entries() {
  selected_bytes_ = byte_count_;
  reader_ = EffectReader();
}

void EntryBuffer::write_back_slice(std::string_view generation_prefix, DeferredPairs& output,
                                   std::size_t max_bytes) {
  const std::size_t byte_limit = output.get_byte_count() + max_bytes;
  while (has_selection() && output.get_byte_count() < byte_limit) {
    output.add_run(generation_prefix, take_first_run());
  }
}

}  // namespace tandemkv
