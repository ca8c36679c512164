#pragma once

#include <cstddef>
#include <vector>

#include "common/types.h"
#include "wal/wal_format.h"

namespace tandemkv {

// W1: how far a leader has read its WAL for one follower, and the unacknowledged entries from
// there.
class WalStream {
 public:
  // The follower's next entry does not precede it.
  [[nodiscard]] const WalBoundary& get_cursor() const { return cursor_.boundary; }

  // The WAL has the entries from next_index on after boundary.
  void advance_cursor(const WalBoundary& boundary, LogIndex next_index) {
    if (boundary.position > cursor_.boundary.position) {
      cursor_ = {boundary, next_index};
    }
  }

  void record_sent_run(LogIndex last_index) {
    if (unacknowledged_.empty() || unacknowledged_.back().cursor.boundary != cursor_.boundary) {
      unacknowledged_.push_back({.cursor = cursor_});
    }
    unacknowledged_.back().last_index = last_index;
  }

  // After a lost message, this moves the cursor back only to the slice that had its entries.
  void follow_progress(LogIndex match_index, LogIndex next_index) {
    for (; !unacknowledged_.empty() && unacknowledged_.back().last_index >= next_index;
         unacknowledged_.pop_back()) {
      cursor_ = unacknowledged_.back().cursor;
    }
    if (next_index < cursor_.first_index) {
      cursor_ = {};
    }
    std::erase_if(unacknowledged_,
                  [&](const SentRuns& runs) { return runs.last_index <= match_index; });
  }

 private:
  struct Cursor {
    WalBoundary boundary;
    LogIndex first_index = 0;
  };
  // Of one slice.
  struct SentRuns {
    Cursor cursor;
    LogIndex last_index = 0;
  };

  Cursor cursor_;
  std::vector<SentRuns> unacknowledged_;
};

}  // namespace tandemkv
