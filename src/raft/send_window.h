#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "common/config.h"
#include "net/transport.h"
#include "raft/log.h"
#include "raft/window_messages.h"

namespace tandemkv {

// B5: bounds the entries and snapshot chunks in flight on one link to what the link has delivered
// within a short horizon, and to none while the receiver's disk is behind. A backlog then stays in
// the logs, and other messages do not queue behind it. Shards that wait for the window take turns
// of equal size (journal/network/link-window.md).
class SendWindow {
 public:
  static constexpr std::size_t max_size = 8 * mebibyte;

  SendWindow(const Settings& settings, const Clock& clock, Transport& transport)
      : settings_(settings), clock_(clock), transport_(transport), size_(get_idle_size()) {}

  // Call when the link comes up or goes down. What was in flight counts as lost.
  void reset_connection(ConnectionId connection, Duration latency);

  // Returns the bytes that shard may send now. After 0, run_turns resumes the shard.
  [[nodiscard]] std::size_t request_bytes(ShardId shard) {
    return turns_.empty() && get_free_bytes() > 0 ? get_free_bytes() : request_turn(shard);
  }
  // True if send_message would neither queue nor fragment a message.
  [[nodiscard]] bool can_send_whole(ShardId shard, std::size_t byte_count) {
    return request_bytes(shard) > 0 && fits_whole(byte_count);
  }
  // byte_count is the size of the message's contents. If it exceeds request_bytes, the message is
  // sent in fragments, and after 0 it is queued for the shard's turn.
  void send_message(ShardId shard, const auto& message, std::size_t byte_count) {
    const bool may_send = request_bytes(shard) > 0;
    if (may_send && fits_whole(byte_count)) [[likely]] {
      transport_.send_message(connection_, message);
      record_sent_bytes(byte_count);
      charge_turn(byte_count);
      return;
    }
    ByteBuffer frame;
    append_frame(frame, message);
    if (may_send) {
      send_frame(shard, std::move(frame));
    } else {
      queued_bytes_ += frame.get_size();
      queued_frames_.at(shard).push_back(std::move(frame));
    }
  }
  // Sends append in fragments, without a copy of its entries, which are those of run.
  // Precondition: request_bytes(append.shard) > 0.
  void send_in_fragments(Append append, SharedRun run);
  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }
  // True while other messages would overtake one that shard has passed to send_message.
  [[nodiscard]] bool has_unsent_frames(ShardId shard) const {
    return (!unsent_parts_.empty() && fragmented_shard_ == shard) ||
           (queued_bytes_ > 0 && queued_frames_.contains(shard) &&
            !queued_frames_.at(shard).empty());
  }
  // A recent round trip was long enough for the window to limit the link.
  [[nodiscard]] bool is_limited() const;

  void handle_reply(const WindowReply& reply);
  // loop_delay is how late the event loops of both nodes have recently been, in total.
  void run_timers(Duration loop_delay);
  // Call after these two. resume_shard must send what the shard has for this link.
  void run_turns(absl::FunctionRef<void(ShardId)> resume_shard);

  // A lasting delay is either the window's own queue or a longer route. Only an empty link tells
  // them apart, and the links of a node may share a queue. So if one window has_lasting_delay,
  // the caller drains all, and calls measure_latency on each once none is_draining.
  [[nodiscard]] bool has_lasting_delay() const;
  void drain_if_queueing();
  [[nodiscard]] bool is_draining() const { return is_measuring_ && get_bytes_in_flight() > 0; }
  void measure_latency();

 private:
  struct Turn {
    ShardId shard{};
    std::ptrdiff_t credit_bytes = 0;  // Negative after a message that exceeded it.
  };

  [[nodiscard]] std::size_t get_min_size() const { return settings_.min_link_window_bytes; }
  [[nodiscard]] std::size_t get_idle_size() const { return 16 * get_min_size(); }
  [[nodiscard]] std::size_t get_bytes_in_flight() const { return sent_bytes_ - delivered_bytes_; }
  [[nodiscard]] std::size_t get_unused_bytes() const {
    return is_measuring_ || is_receiver_full_ ? 0 : size_ - std::min(size_, get_bytes_in_flight());
  }
  [[nodiscard]] std::size_t get_free_bytes() const {
    return unsent_parts_.empty() ? get_unused_bytes() : 0;
  }
  [[nodiscard]] bool fits_whole(std::size_t byte_count) const {
    return byte_count <= get_free_bytes() + get_min_size();
  }
  void charge_turn(std::size_t byte_count) {
    if (is_in_turn_) {
      turns_.front().credit_bytes -= static_cast<std::ptrdiff_t>(byte_count);
    }
  }
  [[nodiscard]] Duration get_horizon() const;
  std::size_t request_turn(ShardId shard);
  void record_sent_bytes(std::size_t byte_count);
  void send_probe();
  void send_frame(ShardId shard, ByteBuffer frame);
  void send_queued_frames(ShardId shard);
  void start_fragments(ShardId shard, std::vector<std::string_view> parts);
  void send_fragments();
  void decay_size();

  const Settings& settings_;
  const Clock& clock_;
  Transport& transport_;
  ConnectionId connection_ = ConnectionId::None;
  std::size_t size_;
  // Invariant: delivered_bytes_ and probed_bytes_ are at most sent_bytes_.
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t probed_bytes_ = 0;
  std::uint64_t delivered_bytes_ = 0;
  // The rest of the fragmented frame, last part first. These view large_frame_ and large_run_.
  std::vector<std::string_view> unsent_parts_;
  bool is_measuring_ = false;
  bool is_receiver_full_ = false;
  bool is_in_turn_ = false;       // That of turns_.front().
  bool needs_next_turn_ = false;  // Of the shard in turn.
  std::deque<Turn> turns_;
  std::size_t queued_bytes_ = 0;
  // Invariant: its keys are the shards of turns_.
  absl::flat_hash_map<ShardId, std::list<ByteBuffer>> queued_frames_;

  ByteBuffer large_frame_;
  SharedRun large_run_;
  std::size_t fragment_offset_ = 0;
  std::uint64_t large_frame_id_ = 0;
  ShardId fragmented_shard_{};

  Duration latency_{};  // The round trip of the empty link.
  Duration round_trip_{};
  Duration loop_delay_{};
  Instant probe_time_;
  Instant decay_time_;
  std::optional<Instant> measurement_time_;  // When the first probe of the empty link was sent.
  std::optional<Instant> first_delay_time_;  // Every round trip since then was long.
  std::optional<Instant> last_delay_time_;
};

}  // namespace tandemkv
