#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "common/time_correction.h"

namespace tandemkv {

// Y4. A node notes the times of its writes and cuts before a clock quorum can confirm them. If its
// clock then proves to have been behind, the times since the last confirmation count as later ones.
class TimeCorrections {
 public:
  // Recovery calls these with the times that the node has stored, and with each list_stored_items.
  void add_stored_time(std::int64_t time_ms);
  void set_stored_items(std::vector<TimeCorrection> items);
  // If the node has never known the time since some start, a last item with end_ms = 0 says so.
  [[nodiscard]] std::vector<TimeCorrection> list_stored_items() const;
  // True once after each change of list_stored_items.
  bool take_change() { return std::exchange(has_change_, false); }

  // The node's time has jumped forward to time_ms.
  void add_correction(std::int64_t time_ms);
  // The node knows that the present is at most time_ms.
  void finish_start(std::int64_t time_ms);
  // The times that the node has noted before time_ms are right, or corrected.
  void confirm_times_before(std::int64_t time_ms) { first_unconfirmed_ms_ = time_ms; }

  [[nodiscard]] std::int64_t get_first_unconfirmed_ms() const;
  // Above all times of earlier runs.
  [[nodiscard]] std::int64_t get_first_new_time_ms() const { return stored_time_ms_ + 1; }
  // Returns the correction with the latest end that has time_ms, or an empty one.
  [[nodiscard]] TimeCorrection find_correction(std::int64_t time_ms) const;
  [[nodiscard]] std::int64_t correct_time(std::int64_t time_ms) const;
  // Returns the earliest time that correct_time raises to start_ms or beyond.
  [[nodiscard]] std::int64_t find_earliest_noted_time(std::int64_t start_ms) const;

 private:
  std::vector<TimeCorrection> items_;  // Oldest first.
  std::int64_t stored_time_ms_ = 0;
  std::int64_t inherited_first_ms_ = 0;    // An earlier run noted unconfirmed times from here on.
  std::int64_t first_unconfirmed_ms_ = 0;  // 0 before finish_start.
  bool has_change_ = false;
};

}  // namespace tandemkv
