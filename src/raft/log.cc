#include "raft/log.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/check.h"
#include "raft/entry_checksum.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t chunk_bytes = 16 * 1024 - 64;  // The reference count takes the rest.
// The ring of offsets is about half full.
constexpr std::size_t slot_bytes = 2 * sizeof(std::uint64_t);

}  // namespace

Position Log::get_position(LogIndex index) const {
  if (index >= last_term_start_.index) {
    return {last_term_start_.term, index};
  }
  const auto next = std::partition_point(term_starts_.begin(), term_starts_.end(),
                                         [&](Position start) { return start.index <= index; });
  return {next == term_starts_.begin() ? Term::None : std::prev(next)->term, index};
}

LogIndex Log::get_first_index_of(Term term) const {
  const auto start = std::lower_bound(term_starts_.begin(), term_starts_.end(), Position{term, 0});
  return start != term_starts_.end() && start->term == term ? start->index : 0;
}

LogIndex Log::get_last_index_of(Term term) const {
  const auto start = std::lower_bound(term_starts_.begin(), term_starts_.end(), Position{term, 0});
  if (start == term_starts_.end() || start->term != term) {
    return 0;
  }
  return std::next(start) == term_starts_.end() ? last_index_ : std::next(start)->index - 1;
}

LogIndex Log::find_common_index(const std::vector<Position>& term_starts,
                                LogIndex max_index) const {
  for (auto start = term_starts.rbegin(); start != term_starts.rend(); ++start) {
    if (start->index <= max_index && has_position(*start)) {
      return std::min(max_index, get_last_index_of(start->term));
    }
    max_index = std::min(max_index, start->index - 1);
  }
  return 0;
}

std::vector<Position> Log::get_term_starts(LogIndex index) const {
  std::vector<Position> starts = term_starts_;
  std::erase_if(starts, [&](Position start) { return start.index > index; });
  return starts;
}

std::string_view Log::get_entry(LogIndex index) const {
  CHECK_INVARIANT(index > base_index_ && index <= last_index_,
                  "index={} is outside base_index={} to last_index={}", index, base_index_,
                  last_index_);
  std::string_view entry;
  LogIndex run_end = 0;
  Decoder(get_run(index, index, run_end).entries)(entry);
  return entry;
}

EntryRun Log::find_earlier_run(LogIndex index, LogIndex max_index, LogIndex& run_end) const {
  const Term term = get_position(index).term;
  if (term != last_term_start_.term) {
    max_index = std::min(max_index, get_last_index_of(term));
  }
  const std::uint64_t offset = get_end_offset(index - 1);
  const char* data = nullptr;
  if (index >= last_chunk_index_) {
    data = free_bytes_.data() - (end_offset_ - offset);
  } else {
    const auto next = std::ranges::upper_bound(chunks_, index, {}, &Chunk::first_index);
    data = std::prev(next)->bytes.get() + (offset - std::prev(next)->start_offset);
    max_index = next == chunks_.end() ? max_index : std::min(max_index, next->first_index - 1);
  }
  run_end = max_index;
  return {get_position(index - 1), term, {data, get_end_offset(max_index) - offset}};
}

SharedRun Log::share_run(LogIndex index, LogIndex last_index) const {
  const Chunk& chunk =
      index >= last_chunk_index_
          ? chunks_.back()
          : *std::prev(std::ranges::upper_bound(chunks_, index, {}, &Chunk::first_index));
  const std::size_t begin = get_end_offset(index - 1) - chunk.start_offset;
  const std::size_t end = get_end_offset(last_index) - chunk.start_offset;
  CHECK_INVARIANT(end <= chunk.capacity, "index={} and last_index={} are in different chunks",
                  index, last_index);
  return {chunk.bytes, {chunk.bytes.get() + begin, end - begin}, chunk.capacity - end};
}

void Log::prefetch_headers(const char* data, LogIndex index, LogIndex last_index) const {
  constexpr std::size_t header_bytes = 32;
  const std::uint64_t start_offset = get_end_offset(index - 1);
  for (; index <= last_index; ++index) {
    prefetch_bytes(data + (get_end_offset(index - 1) - start_offset), header_bytes);
  }
}

LogIndex Log::find_last_index(LogIndex index, std::size_t max_bytes) const {
  const std::uint64_t max_offset = get_end_offset(index - 1) + max_bytes;
  if (end_offset_ <= max_offset) {
    return last_index_;
  }
  for (LogIndex step = std::bit_floor(last_index_ - index); step > 0; step /= 2) {
    index += index + step < last_index_ && get_end_offset(index + step) <= max_offset ? step : 0;
  }
  return index;
}

void Log::resize_slots(std::size_t slot_count) {
  std::vector<std::uint64_t> end_offsets(slot_count);
  for (LogIndex index = base_index_ + 1; index <= last_index_; ++index) {
    end_offsets[index & (slot_count - 1)] = end_offsets_[get_slot(index)];
  }
  end_offsets_ = std::move(end_offsets);
}

std::size_t Log::get_byte_count(LogIndex after_index, LogIndex last_index) const {
  return after_index >= last_index ? 0 : get_end_offset(last_index) - get_end_offset(after_index);
}

char* Log::allocate_bytes(std::size_t size) {
  if (free_bytes_.size() < size) {
    const std::size_t capacity = std::max(size, chunk_bytes);
    last_chunk_index_ = last_index_ + 1;
    chunks_.push_back({std::make_shared_for_overwrite<char[]>(capacity), capacity,
                       last_chunk_index_, end_offset_});
    free_bytes_ = {chunks_.back().bytes.get(), capacity};
  }
  return std::exchange(free_bytes_, free_bytes_.subspan(size)).data();
}

void Log::enter_term(Term term) {
  if (term != last_term_start_.term) [[unlikely]] {
    CHECK_INVARIANT(term > last_term_start_.term, "term={} follows term={}", term,
                    last_term_start_.term);
    last_term_start_ = term_starts_.emplace_back(Position{term, last_index_ + 1});
  }
}

inline void Log::add_offset(std::size_t entry_bytes) {
  if (last_index_ - base_index_ == end_offsets_.size()) [[unlikely]] {
    resize_slots(2 * end_offsets_.size());
  }
  end_offset_ += entry_bytes;
  end_offsets_[get_slot(++last_index_)] = end_offset_;
  node_byte_count_ += entry_bytes + slot_bytes;
}

std::span<char> Log::append_entry(Term term, std::string_view prefix, std::string_view middle,
                                  std::string_view suffix) {
  enter_term(term);
  const std::size_t entry_bytes = prefix.size() + middle.size() + suffix.size();
  const std::size_t size = get_varint_size(entry_bytes) + entry_bytes;
  char* const payload = write_varint(allocate_bytes(size), entry_bytes);
  // Not std::ranges::copy, which libstdc++ 12 compiles to a loop over bytes for a const source.
  char* cursor = std::copy_n(prefix.data(), prefix.size(), payload);
  cursor = std::copy_n(middle.data(), middle.size(), cursor);
  std::copy_n(suffix.data(), suffix.size(), cursor);
  add_offset(size);
  return {payload, entry_bytes};
}

// The entries that share a chunk take one copy.
std::string_view Log::append_entries(Term term, std::string_view entries, std::uint8_t stop_kind) {
  std::string_view uncopied = entries;
  char* target = free_bytes_.data();
  const auto copy_entries = [&] {
    std::copy_n(uncopied.data(), uncopied.size() - entries.size(), target);
    uncopied = entries;
  };
  for (Decoder decoder(entries); !decoder.is_at_end(); entries = decoder.get_remainder()) {
    std::string_view entry;
    decoder(entry);
    if (entry.empty() || get_entry_kind(entry) == stop_kind) [[unlikely]] {
      break;
    }
    enter_term(term);
    const std::size_t size = entries.size() - decoder.get_remainder().size();
    if (size <= free_bytes_.size()) [[likely]] {
      free_bytes_ = free_bytes_.subspan(size);
    } else {
      copy_entries();
      target = allocate_bytes(size);
    }
    add_offset(size);
  }
  copy_entries();
  return entries;
}

void Log::truncate_after(LogIndex index) {
  while (!chunks_.empty() && chunks_.back().first_index > index) {
    chunks_.pop_back();
  }
  // Later entries start a new chunk, which keeps the entries within a chunk contiguous.
  free_bytes_ = {};
  last_chunk_index_ = index + 1;
  node_byte_count_ -= get_byte_count(index, last_index_) + (last_index_ - index) * slot_bytes;
  end_offset_ = get_end_offset(index);
  last_index_ = index;
  term_starts_ = get_term_starts(index);
  last_term_start_ = term_starts_.empty() ? Position{} : term_starts_.back();
}

void Log::trim_through(LogIndex index) {
  if (index <= base_index_) {
    return;
  }
  const std::uint64_t end_offset = get_end_offset(index);
  node_byte_count_ -= end_offset - base_offset_ + (index - base_index_) * slot_bytes;
  base_index_ = index;
  base_offset_ = end_offset;
  while (chunks_.size() > 1 && chunks_[1].first_index <= index + 1) {
    chunks_.pop_front();
  }
  if (index == last_index_ && free_bytes_.empty()) {
    chunks_.clear();
  }
  if (end_offsets_.size() > 4 * std::max<std::size_t>(last_index_ - index, min_slot_count)) {
    resize_slots(end_offsets_.size() / 2);
  }
}

void Log::reset_log(LogIndex base_index, std::vector<Position> term_starts) {
  trim_through(last_index_);
  chunks_.clear();
  free_bytes_ = {};
  base_index_ = base_index;
  last_index_ = base_index;
  term_starts_ = std::move(term_starts);
  last_term_start_ = term_starts_.empty() ? Position{} : term_starts_.back();
}

}  // namespace tandemkv
