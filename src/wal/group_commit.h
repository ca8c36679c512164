#pragma once

#include <functional>
#include <string_view>
#include <utility>

#include "common/batch_timer.h"
#include "common/byte_buffer.h"
#include "common/config.h"
#include "net/transport.h"
#include "wal/wal.h"
#include "wire/frame.h"

namespace tandemkv {

// Writes the records of all replicas to the WAL, and holds each acknowledgement back until every
// record before it is durable.
class GroupCommit {
 public:
  // The destination of a node's messages to itself.
  static constexpr ConnectionId own_connection{~std::uint64_t{0}};

  GroupCommit(const Settings& settings, const Clock& clock, Wal& wal, Transport& transport)
      : settings_(settings), clock_(clock), wal_(wal), transport_(transport) {}

  // A buffer that grew to the exact size of a large record would be copied for the next small one.
  void reserve_record(std::size_t byte_count) {
    wal_.get_open_buffer().reserve_tail(byte_count + byte_count / 4);
  }
  // Its write starts within get_max_write_delay(), or sooner for a waiter.
  void append_record(const auto& record) {
    append_awaited_record(record);
    needs_deadline_ = true;
  }
  // For a record that matters only to a following send_after_sync, and may wait for spaced writes.
  void append_awaited_record(const auto& record) { append_frame(wal_.get_open_buffer(), record); }
  // From the next write on, concurrent waiters get fewer writes. See WriteSpacing.
  void set_writes_spaced(bool are_writes_spaced) { are_writes_spaced_ = are_writes_spaced; }

  // For a client's reply.
  void send_after_sync(ConnectionId connection, const auto& message) {
    record_waiter(connection);
    send_to_peer_after_sync(connection, message, true);
  }
  // Unless a request awaits message, it hastens no write, and accompanies the connection's next
  // packet within batch_window.
  void send_to_peer_after_sync(ConnectionId connection, const auto& message, bool is_awaited) {
    const bool needs_write = !wal_.get_open_buffer().is_empty();
    has_waiter_ |= needs_write && is_awaited;
    ByteBuffer& queue = needs_write ? open_queue_ : writing_queue_;
    encode_fields(queue, connection, is_awaited);
    append_frame(queue, message);
  }
  // Something other than a message waits for all records so far. Returns the last batch with any.
  BatchNumber hasten_write() {
    const bool needs_write = !wal_.get_open_buffer().is_empty();
    has_waiter_ |= needs_write;
    return wal_.get_open_batch() - (needs_write ? 0 : 1);
  }
  // A request of source waits for the next write. The parts of one transaction count once.
  void record_waiter(ConnectionId source) {
    if (const std::pair waiter(clock_.get_time(), source);
        std::exchange(last_waiter_, waiter) != waiter) {
      batch_timer_.add_item(waiter.first, timing_);
    }
  }

  // True from the start of a write until release_messages has seen the batch durable.
  [[nodiscard]] bool is_writing() const { return wal_.get_open_batch() - 1 > released_batch_; }
  // The batch that holds the records appended last, unless a write has started since.
  [[nodiscard]] BatchNumber get_open_batch() const { return wal_.get_open_batch(); }
  [[nodiscard]] std::size_t get_open_bytes() const { return wal_.get_open_buffer().get_size(); }
  [[nodiscard]] bool is_durable(BatchNumber batch) const { return batch <= released_batch_; }
  [[nodiscard]] Duration get_max_write_delay() const;
  // From start_due_write to the release of the messages.
  [[nodiscard]] Duration get_median_write_duration() const { return timing_.round_trip; }
  // When a waiter's write can start. Instant::max() during a write.
  [[nodiscard]] Instant get_ready_time() const {
    return is_writing() ? Instant::max()
                        : std::min(open_deadline_, batch_timer_.get_start_time(timing_));
  }
  // When the write in progress has taken so long that requests should not wait for it.
  // Instant::max() without one.
  [[nodiscard]] Instant get_stall_time() const;
  [[nodiscard]] bool is_stalled() const { return clock_.get_time() >= get_stall_time(); }
  // Call in each iteration. Starts to write the open batch if it is due. Returns when it will be,
  // or Instant::max() if it is empty or waits for the write in progress.
  // The batch ends with time_ms, for the history.
  Instant start_due_write(std::int64_t time_ms);
  // Sends the messages whose records are durable.
  void release_messages(const std::function<void(std::string_view)>& handle_own_frame);
  [[nodiscard]] bool has_releasable_messages() const {
    return !is_writing() && !writing_queue_.is_empty();
  }

 private:
  void record_finished_write();

  const Settings& settings_;
  const Clock& clock_;
  Wal& wal_;
  Transport& transport_;
  BatchNumber released_batch_ = 0;
  BatchTimer batch_timer_;
  std::pair<Instant, ConnectionId> last_waiter_;
  RoundTripMedian write_duration_;
  BatchTiming timing_;
  Instant write_time_;                      // Of the last write's start.
  Instant open_deadline_ = Instant::max();  // For the write of the open batch.
  bool has_waiter_ = false;                 // For the open batch.
  bool needs_deadline_ = false;             // Likewise.
  bool are_writes_spaced_ = false;
  // Each item is a connection id, is_awaited and a frame.
  ByteBuffer open_queue_;
  ByteBuffer writing_queue_;  // For the last closed batch, which may be durable already.
  ByteBuffer released_queue_;
};

}  // namespace tandemkv
