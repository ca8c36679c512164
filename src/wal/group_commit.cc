#include "wal/group_commit.h"

#include <algorithm>
#include <utility>

#include "wal/wal_time.h"

namespace tandemkv {
namespace {

// A write takes about 70 us of CPU time, so waiting longer than this would save little.
constexpr Duration max_write_interval = std::chrono::milliseconds(1);
constexpr Duration spaced_write_interval = std::chrono::microseconds(1500);
// A disk takes longer for these bytes than for the sync, so a larger batch saves little either.
constexpr std::size_t max_waiting_bytes = 512 * kibibyte;
// About the time of a commit by the followers, so an earlier one would seldom be the faster path.
constexpr Duration min_stall_duration = std::chrono::milliseconds(1);

}  // namespace

Duration GroupCommit::get_max_write_delay() const {
  return std::min({settings_.batch_window / 5, settings_.pacing_interval, max_write_interval});
}

Instant GroupCommit::get_stall_time() const {
  const Duration duration = std::max(2 * get_median_write_duration(), min_stall_duration);
  return is_writing() ? write_time_ + std::min(duration, settings_.batch_window) : Instant::max();
}

Instant GroupCommit::start_due_write(std::int64_t time_ms) {
  if (wal_.get_open_buffer().is_empty()) {
    return Instant::max();
  }
  const Instant now = clock_.get_time();
  if (needs_deadline_ || !has_waiter_) {
    open_deadline_ = std::min(open_deadline_, now + get_max_write_delay());
  }
  if (is_writing()) {
    return Instant::max();
  }
  if (const Instant due_time = has_waiter_ ? get_ready_time() : open_deadline_;
      now < due_time && get_open_bytes() < max_waiting_bytes) {
    return due_time;
  }
  writing_queue_.append_bytes(open_queue_.get_view());
  open_queue_.clear_contents();
  has_waiter_ = needs_deadline_ = false;
  open_deadline_ = Instant::max();
  write_time_ = now;
  batch_timer_.record_batch(now, /*is_costly=*/true);
  append_awaited_record(WalTime{time_ms});
  wal_.start_write();
  return Instant::max();
}

// With writes in succession, callers that wait for their replies form two groups, each of which
// takes two writes per request. A pause of one write's duration joins them, and costs them nothing.
void GroupCommit::record_finished_write() {
  write_duration_.add_sample(clock_.get_time() - write_time_);
  const Duration duration = write_duration_.get_median();
  const Duration interval =
      are_writes_spaced_ ? spaced_write_interval : std::min(2 * duration, max_write_interval);
  timing_ = {duration, std::min(interval, settings_.pacing_interval)};
}

void GroupCommit::release_messages(const std::function<void(std::string_view)>& handle_own_frame) {
  if (wal_.is_writing() || wal_.get_durable_batch() != wal_.get_open_batch() - 1) {
    return;
  }
  if (std::exchange(released_batch_, wal_.get_durable_batch()) != wal_.get_durable_batch()) {
    record_finished_write();
  }
  std::swap(released_queue_, writing_queue_);
  for (std::string_view queue = released_queue_.get_view(); !queue.empty();) {
    Decoder decoder(queue);
    ConnectionId connection{};
    bool is_awaited = false;
    decoder(connection, is_awaited);
    queue = decoder.get_remainder();
    const char* const frame = queue.data();
    const std::string_view payload = take_frame(queue).value();
    if (connection == own_connection) {
      handle_own_frame(payload);
    } else if (ByteBuffer* output =
                   is_awaited ? transport_.get_output(connection)
                              : transport_.get_timed_output(connection, settings_.batch_window)) {
      output->append_bytes({frame, queue.data()});
    }
  }
  released_queue_.clear_contents();
}

}  // namespace tandemkv
