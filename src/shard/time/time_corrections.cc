#include "shard/time/time_corrections.h"

#include <algorithm>

namespace tandemkv {
namespace {

// Every checkpoint stores them. Beyond this, the two oldest merge, which only makes times later.
constexpr std::size_t max_correction_count = 32;

}  // namespace

void TimeCorrections::add_stored_time(std::int64_t time_ms) {
  stored_time_ms_ = std::max(stored_time_ms_, time_ms);
  has_change_ = true;
}

void TimeCorrections::set_stored_items(std::vector<TimeCorrection> items) {
  items_ = std::move(items);
  inherited_first_ms_ = 0;
  if (!items_.empty() && items_.back().end_ms == 0) {
    inherited_first_ms_ = items_.back().first_ms;
    items_.pop_back();
  }
}

std::vector<TimeCorrection> TimeCorrections::list_stored_items() const {
  std::vector<TimeCorrection> items = items_;
  if (first_unconfirmed_ms_ == 0 && stored_time_ms_ != 0) {
    items.push_back({get_first_unconfirmed_ms(), 0});
  }
  return items;
}

void TimeCorrections::add_correction(std::int64_t time_ms) {
  const std::int64_t first_ms = get_first_unconfirmed_ms();
  if (first_ms >= time_ms) {
    return;
  }
  has_change_ = true;
  if (!items_.empty() && items_.back().first_ms == first_ms) {
    items_.back().end_ms = std::max(items_.back().end_ms, time_ms);
    return;
  }
  items_.push_back({first_ms, time_ms});
  if (items_.size() > max_correction_count) {
    items_[1] = {std::min(items_[0].first_ms, items_[1].first_ms),
                 std::max(items_[0].end_ms, items_[1].end_ms)};
    items_.erase(items_.begin());
  }
}

void TimeCorrections::finish_start(std::int64_t time_ms) {
  if (first_unconfirmed_ms_ != 0) {
    return;
  }
  if (inherited_first_ms_ != 0) {  // No later run can tell how wrong that run's clock was.
    add_correction(time_ms);
  }
  first_unconfirmed_ms_ = std::min(get_first_new_time_ms(), time_ms);
  has_change_ |= stored_time_ms_ != 0;
}

std::int64_t TimeCorrections::get_first_unconfirmed_ms() const {
  if (first_unconfirmed_ms_ != 0) {
    return first_unconfirmed_ms_;
  }
  return inherited_first_ms_ != 0 ? inherited_first_ms_ : get_first_new_time_ms();
}

TimeCorrection TimeCorrections::find_correction(std::int64_t time_ms) const {
  TimeCorrection latest;
  for (const TimeCorrection& item : items_) {
    latest = item.has_time(time_ms) && item.end_ms > latest.end_ms ? item : latest;
  }
  return latest;
}

std::int64_t TimeCorrections::correct_time(std::int64_t time_ms) const {
  return std::max(time_ms, find_correction(time_ms).end_ms);
}

std::int64_t TimeCorrections::find_earliest_noted_time(std::int64_t start_ms) const {
  std::int64_t earliest_ms = start_ms;
  for (const TimeCorrection& item : items_) {
    earliest_ms = item.end_ms >= start_ms ? std::min(earliest_ms, item.first_ms) : earliest_ms;
  }
  return earliest_ms;
}

}  // namespace tandemkv
