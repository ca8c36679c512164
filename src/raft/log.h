#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/prefetch.h"
#include "common/types.h"
#include "raft/messages.h"

namespace tandemkv {

// The entries of an EntryRun, which stay valid and unchanged when the log has trimmed them.
struct SharedRun {
  std::shared_ptr<const void> memory;
  std::string_view entries;
  std::size_t tail_bytes = 0;  // The part of memory that follows entries.
};

// The in-memory tail of a shard's log, and the terms of the whole log (L1). Entry bytes never move,
// and are stored as they are sent, so that replication encodes nothing per follower.
class Log {
 public:
  // node_byte_count is the total over all logs of the node.
  explicit Log(std::size_t& node_byte_count) : node_byte_count_(node_byte_count) {}
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;
  ~Log() { reset_log(0, {}); }

  // Entries up to the base index are trimmed.
  [[nodiscard]] LogIndex get_base_index() const { return base_index_; }
  [[nodiscard]] LogIndex get_last_index() const { return last_index_; }
  // Precondition: index <= get_last_index().
  [[nodiscard]] Position get_position(LogIndex index) const;
  [[nodiscard]] Position get_last_position() const { return get_position(last_index_); }
  [[nodiscard]] bool has_position(Position position) const {
    return position.index <= last_index_ && get_position(position.index) == position;
  }
  // Return 0 if the log has no entry of term.
  [[nodiscard]] LogIndex get_first_index_of(Term term) const;
  [[nodiscard]] LogIndex get_last_index_of(Term term) const;
  // Returns the last index up to max_index that this log shares with the one that has term_starts.
  // Precondition: that one reaches max_index.
  [[nodiscard]] LogIndex find_common_index(const std::vector<Position>& term_starts,
                                           LogIndex max_index) const;
  // The first position of every term, up to index.
  [[nodiscard]] std::vector<Position> get_term_starts(LogIndex index) const;

  // Precondition for these: get_base_index() < index <= get_last_index().
  [[nodiscard]] std::string_view get_entry(LogIndex index) const;
  // Returns at least the entry at index, and sets run_end to the last index of the run.
  [[nodiscard]] EntryRun get_run(LogIndex index, LogIndex max_index, LogIndex& run_end) const {
    if (index <= last_term_start_.index || index < last_chunk_index_) {
      return find_earlier_run(index, max_index, run_end);
    }
    const std::uint64_t offset = get_end_offset(index - 1);
    const std::size_t byte_count = get_end_offset(max_index) - offset;
    run_end = max_index;
    return {{last_term_start_.term, index - 1},
            last_term_start_.term,
            {free_bytes_.data() - (end_offset_ - offset), byte_count}};
  }
  // Precondition: get_run returns the entries from index to last_index together.
  [[nodiscard]] SharedRun share_run(LogIndex index, LogIndex last_index) const;
  // Prefetches the start of each entry from index to last_index, which begin at data.
  void prefetch_headers(const char* data, LogIndex index, LogIndex last_index) const;
  // Returns the last index of the entries from index on that fit into max_bytes, at least index.
  [[nodiscard]] LogIndex find_last_index(LogIndex index, std::size_t max_bytes) const;
  // The size of the retained entries after after_index up to last_index.
  [[nodiscard]] std::size_t get_byte_count(LogIndex after_index, LogIndex last_index) const;

  // Prefetches what the next append writes.
  void prefetch_tail() const {
    prefetch_bytes(free_bytes_.data(), std::min<std::size_t>(free_bytes_.size(), 256));
    prefetch_line(&end_offsets_[get_slot(last_index_)]);
  }
  // Appends one entry, the concatenation of the three parts. Returns the stored copy.
  std::span<char> append_entry(Term term, std::string_view prefix, std::string_view middle = {},
                               std::string_view suffix = {});
  // Appends entries of an EntryRun, up to the first whose kind is stop_kind. Returns the rest.
  std::string_view append_entries(Term term, std::string_view entries, std::uint8_t stop_kind);
  void truncate_after(LogIndex index);
  void trim_through(LogIndex index);
  void reset_log(LogIndex base_index, std::vector<Position> term_starts);

 private:
  static constexpr std::size_t min_slot_count = 64;

  struct Chunk {
    std::shared_ptr<char[]> bytes;
    std::size_t capacity = 0;
    LogIndex first_index = 0;
    std::uint64_t start_offset = 0;
  };

  [[nodiscard]] std::size_t get_slot(LogIndex index) const {
    return index & (end_offsets_.size() - 1);
  }
  [[nodiscard]] std::uint64_t get_end_offset(LogIndex index) const {
    if (index == last_index_) {
      return end_offset_;
    }
    return index <= base_index_ ? base_offset_ : end_offsets_[get_slot(index)];
  }
  [[nodiscard]] EntryRun find_earlier_run(LogIndex index, LogIndex max_index,
                                          LogIndex& run_end) const;
  void resize_slots(std::size_t slot_count);
  void enter_term(Term term);
  void add_offset(std::size_t entry_bytes);
  char* allocate_bytes(std::size_t size);

  std::size_t& node_byte_count_;
  LogIndex base_index_ = 0;
  LogIndex last_index_ = 0;
  Position last_term_start_;  // A copy of term_starts_.back(), which saves a cache miss.
  std::uint64_t base_offset_ = 0;
  std::uint64_t end_offset_ = 0;
  // Copies from the last chunk, so that its use does not read the deque.
  std::span<char> free_bytes_;
  LogIndex last_chunk_index_ = 0;
  // A ring with one slot per retained entry. Its size is a power of two.
  std::vector<std::uint64_t> end_offsets_ = std::vector<std::uint64_t>(min_slot_count);
  std::deque<Chunk> chunks_;
  std::vector<Position> term_starts_;
};

}  // namespace tandemkv
