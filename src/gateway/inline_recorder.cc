#include "gateway/inline_recorder.h"

#include <algorithm>
#include <utility>

namespace tandemkv::gateway {
namespace {

// An applied request also proves that no request of an earlier lease is in flight (R5).
constexpr std::uint32_t min_streak_length = 8;
// Other gateways delay the first writes of the host's new connections while a lease is idle.
constexpr Duration lease_idle_timeout = std::chrono::milliseconds(100);
// Other gateways may revoke the lease of a header that has stopped changing, or delete that header.
constexpr Duration max_header_age = std::chrono::seconds(1);
static_assert(max_header_age < inactivity_timeout);
// Each request repeats the fingerprints that the header lacks. From the first count on, the header
// is updated in the background, and beyond the second a write waits for that.
constexpr std::uint64_t background_update_count = 32;
constexpr std::uint64_t max_inline_count = 128;

}  // namespace

void InlineRecorder::record_write(ShardId shard, bool needs_header) {
  end_expired_lease();
  const std::uint64_t unstored_count =
      history_->end_index - std::max(history_->first_index, history_->stored_end_index);
  // Unanswered writes on several shards may share a transaction. That would lock the fence record
  // of each shard, which costs more than an update of the header.
  const bool changes_shard = std::exchange(last_shard_, shard) != shard && unanswered_count_ > 0;
  ++unanswered_count_;
  is_last_write_eligible_ = !needs_header && !changes_shard && unstored_count <= max_inline_count;
  if (!is_last_write_eligible_) {
    streak_length_ = 0;
  } else if (!history_->has_lease && streak_length_ >= min_streak_length) {
    leases_.grant_lease(history_);
  }
  is_inline_ = is_last_write_eligible_ && history_->has_lease && leases_.prepare_shard(shard) &&
               history_->last_stored_lease == history_->lease_number &&
               (is_inline_ || unstored_count == 1);
  if (!is_inline_ || unstored_count >= background_update_count) {
    record_.schedule_update(history_);
  }
}

void InlineRecorder::add_inline_writes(ShardId shard, Request& request) {
  leases_.add_inline_writes(*history_, shard, request);
}

void InlineRecorder::handle_outcome(bool is_applied) {
  end_expired_lease();
  if (!is_applied) {
    // The request has stored no fingerprint, so later writes wait for the header.
    if (std::exchange(is_inline_, false)) {
      record_.schedule_update(history_);
    }
  } else if (is_last_write_eligible_) {
    use_time_ = clock_.get_time();
    streak_length_ = std::min(streak_length_ + 1, min_streak_length);
  }
}

void InlineRecorder::end_expired_lease() {
  const Instant time = clock_.get_time();
  if (time >= use_time_ + lease_idle_timeout ||
      (history_->has_lease && time >= history_->store_time + max_header_age)) {
    end_lease();
  }
}

void InlineRecorder::end_lease() {
  is_inline_ = false;
  streak_length_ = 0;
  if (std::exchange(history_->has_lease, false)) {
    record_.schedule_update(history_);
  }
}

}  // namespace tandemkv::gateway
