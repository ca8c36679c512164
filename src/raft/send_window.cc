#include "raft/send_window.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/instrumentation.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_window_fragment_bytes = 16 * kibibyte;

}  // namespace

void SendWindow::reset_connection(ConnectionId connection, Duration latency) {
  latency_ = latency;
  connection_ = connection;
  delivered_bytes_ = probed_bytes_ = sent_bytes_;
  for (const Turn& turn : turns_) {
    queued_frames_.at(turn.shard).clear();
  }
  queued_bytes_ = 0;
  unsent_parts_.clear();
  large_run_ = {};
  large_frame_ = {};
  is_measuring_ = is_receiver_full_ = false;
  measurement_time_.reset();
  first_delay_time_.reset();
}

// A busy event loop delays replies whatever is in flight, and a smaller window would not help it.
Duration SendWindow::get_horizon() const {
  return settings_.heartbeat_interval + latency_ * 3 / 2 + 3 * loop_delay_;
}

bool SendWindow::is_limited() const {
  return last_delay_time_ && clock_.get_time() - *last_delay_time_ < settings_.get_idle_interval();
}

std::size_t SendWindow::request_turn(ShardId shard) {
  if (is_in_turn_ && turns_.front().shard == shard) {
    const std::ptrdiff_t credit_bytes = std::max<std::ptrdiff_t>(turns_.front().credit_bytes, 0);
    const std::size_t byte_count =
        std::min(get_free_bytes(), static_cast<std::size_t>(credit_bytes));
    needs_next_turn_ = byte_count == 0;
    return byte_count;
  }
  if (queued_frames_.try_emplace(shard).second) {
    COVER_BRANCH("B5_shard_waits_for_window");
    turns_.push_back({shard});
  }
  return 0;
}

void SendWindow::run_turns(absl::FunctionRef<void(ShardId)> resume_shard) {
  send_fragments();
  while (!turns_.empty() && get_free_bytes() > 0) {
    const auto turn_bytes = static_cast<std::ptrdiff_t>(size_ / 4);
    std::ptrdiff_t& credit_bytes = turns_.front().credit_bytes;
    if (credit_bytes <= 0) {
      const bool has_other_senders = turns_.size() > 1;
      credit_bytes = (has_other_senders ? credit_bytes : 0) + turn_bytes;
    }
    needs_next_turn_ = credit_bytes <= 0;
    if (!needs_next_turn_) {
      is_in_turn_ = true;
      send_queued_frames(turns_.front().shard);
      resume_shard(turns_.front().shard);
      is_in_turn_ = false;
    }
    const Turn turn = turns_.front();
    if (needs_next_turn_ && turn.credit_bytes > 0) {
      return;  // The window is full, and the turn continues once it opens.
    }
    turns_.pop_front();
    if (needs_next_turn_) {
      turns_.push_back(turn);
    } else {
      CHECK_INVARIANT(queued_frames_.at(turn.shard).empty(),
                      "shard={} ends its turns with queued frames", turn.shard);
      queued_frames_.erase(turn.shard);
    }
  }
}

void SendWindow::record_sent_bytes(std::size_t byte_count) {
  sent_bytes_ += byte_count;
  if (sent_bytes_ - probed_bytes_ >= size_ / 4) {
    send_probe();
  }
}

void SendWindow::send_probe() {
  probed_bytes_ = sent_bytes_;
  probe_time_ = clock_.get_time();
  transport_.send_message(connection_,
                          WindowProbe{sent_bytes_, probe_time_.time_since_epoch().count()});
}

void SendWindow::send_queued_frames(ShardId shard) {
  for (std::list<ByteBuffer>& frames = queued_frames_.at(shard);
       !frames.empty() && request_turn(shard) > 0; frames.pop_front()) {
    queued_bytes_ -= frames.front().get_size();
    send_frame(shard, std::move(frames.front()));
  }
}

// Precondition: the window has free bytes.
void SendWindow::send_frame(ShardId shard, ByteBuffer frame) {
  charge_turn(frame.get_size());
  if (fits_whole(frame.get_size())) {
    if (ByteBuffer* output = transport_.get_output(connection_)) {
      output->append_bytes(frame.get_view());
    }
    record_sent_bytes(frame.get_size());
    return;
  }
  large_frame_ = std::move(frame);
  start_fragments(shard, {large_frame_.get_view().substr(frame_header_bytes)});
}

void SendWindow::send_in_fragments(Append append, SharedRun run) {
  charge_turn(run.entries.size());
  append.run.entries = {};
  ByteBuffer frame;
  append_frame(frame, append);
  const std::string_view payload = frame.get_view().substr(frame_header_bytes);
  // The decoded view shows where the entries belong. It follows their size, which is one byte here.
  const std::size_t tail_offset =
      decode_trusted<Append>(payload.substr(1)).run.entries.data() - payload.data();
  large_frame_.append_bytes(payload.substr(0, tail_offset - 1));
  encode_fields(large_frame_, run.entries.size());
  const std::size_t head_bytes = large_frame_.get_size();
  large_frame_.append_bytes(payload.substr(tail_offset));
  large_run_ = std::move(run);
  start_fragments(append.shard, {large_frame_.get_view().substr(0, head_bytes), large_run_.entries,
                                 large_frame_.get_view().substr(head_bytes)});
}

void SendWindow::start_fragments(ShardId shard, std::vector<std::string_view> parts) {
  COVER_BRANCH("B5_frame_fragmented");
  ++large_frame_id_;
  fragmented_shard_ = shard;
  fragment_offset_ = 0;
  std::ranges::reverse(parts);
  unsent_parts_ = std::move(parts);
  send_fragments();
}

void SendWindow::send_fragments() {
  while (!unsent_parts_.empty() && get_unused_bytes() > 0) {
    std::string_view& part = unsent_parts_.back();
    const std::string_view bytes = part.substr(
        0, std::min(std::max(get_unused_bytes(), get_min_size() / 4), max_window_fragment_bytes));
    if (part.remove_prefix(bytes.size()); part.empty()) {
      unsent_parts_.pop_back();
    }
    transport_.send_message(connection_, FrameFragment{large_frame_id_, fragment_offset_,
                                                       unsent_parts_.empty(), bytes});
    fragment_offset_ += bytes.size();
    record_sent_bytes(bytes.size());
    if (unsent_parts_.empty()) {
      large_frame_ = {};
      large_run_ = {};
    }
  }
}

// Delivered bytes add to the size, and decay with the horizon as their time constant. The floor is
// the same for all links, so those that share a bottleneck converge on equal rates.
void SendWindow::decay_size() {
  const Instant now = clock_.get_time();
  const Duration elapsed = now - std::exchange(decay_time_, now);
  const std::size_t floor = is_limited() ? get_min_size() : get_idle_size();
  const Duration horizon = get_horizon();
  size_ = floor + (std::max(size_, floor) - floor) * horizon.count() / (horizon + elapsed).count();
}

void SendWindow::handle_reply(const WindowReply& reply) {
  const Instant now = clock_.get_time();
  const Instant send_time{Duration(reply.send_time_us)};
  if (reply.position < delivered_bytes_ || reply.position > sent_bytes_ || send_time > now ||
      reply.send_time_us < 0) {
    return;
  }
  is_receiver_full_ = reply.is_receiver_full;
  round_trip_ = now - send_time;
  latency_ = std::min(latency_, round_trip_);
  if (measurement_time_ && send_time >= *measurement_time_) {
    COVER_BRANCH("B5_latency_measured");
    latency_ = round_trip_;
    is_measuring_ = false;
    measurement_time_.reset();
    last_delay_time_ = now;
  }
  if (round_trip_ > get_horizon() * 4 / 5) {
    first_delay_time_ = first_delay_time_.value_or(now);
    last_delay_time_ = now;
  } else {
    first_delay_time_.reset();
  }
  size_ += reply.position - std::exchange(delivered_bytes_, reply.position);
  decay_size();
  size_ = std::min(size_, max_size);
}

void SendWindow::run_timers(Duration loop_delay) {
  loop_delay_ = loop_delay;
  decay_size();
  // The last probe may be lost, or the window may have shrunk below the bytes that follow it.
  if (is_receiver_full_ || ((get_bytes_in_flight() >= size_ / 2 || is_measuring_) &&
                            clock_.get_time() - probe_time_ >= settings_.heartbeat_interval)) {
    send_probe();
  }
}

bool SendWindow::has_lasting_delay() const {
  return first_delay_time_ && last_delay_time_ &&
         *last_delay_time_ - *first_delay_time_ >= settings_.failure_timeout;
}

void SendWindow::drain_if_queueing() {
  if (round_trip_ - latency_ > settings_.tick_interval + 2 * loop_delay_ || has_lasting_delay()) {
    is_measuring_ = true;
    send_probe();
  }
}

void SendWindow::measure_latency() {
  if (is_measuring_ && !measurement_time_) {
    measurement_time_ = clock_.get_time();
    send_probe();
  }
}

}  // namespace tandemkv
