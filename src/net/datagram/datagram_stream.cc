#include "net/datagram/datagram_stream.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// More input is acknowledged at the end of the iteration, so that the sender's window stays open.
constexpr std::size_t max_unreported_bytes = 4 * max_packet_bytes;
// More copies of a notice would only fill the socket of a client that does not run its loop.
constexpr Duration stalled_client_interval = std::chrono::minutes(1);

std::uint64_t hash_address(const DatagramAddress& address) {
  std::uint64_t hash = std::uint64_t{address.scope_id} << 32 | address.port;
  for (const std::uint8_t byte : address.host) {
    hash = hash * 65599 + byte;
  }
  return hash;
}

}  // namespace

std::optional<std::string_view> DatagramStream::find_output(std::uint64_t offset) const {
  if (offset < acknowledged_offset_ || offset > get_sent_offset()) {
    return std::nullopt;
  }
  return buffer_.get_view().substr(offset - acknowledged_offset_);
}

std::size_t DatagramStream::write_bytes(DatagramContext& context, std::string_view bytes) {
  const Instant now = context.clock.get_time();
  if (!awaits_acknowledgement()) {
    congestion_.restart_window(now, now - write_time_);
  }
  write_time_ = now;
  if (!is_inbound_) {
    context.retry_budget.record_request();
  }
  // M7: after a timeout, the window is one packet, however short. Further frames would also tell a
  // client whose own packets are lost that the node still answers it (H4).
  const bool is_recovering = timeout_count_ > 0 || next_offset_ < get_sent_offset();
  const std::size_t byte_count = is_recovering ? 0 : std::min(bytes.size(), get_window_room());
  is_blocked_ = byte_count < bytes.size();
  buffer_.append_bytes(bytes.substr(0, byte_count));
  // M4: the client repeats its request until it has this output, so that needs no timer.
  const bool is_exempt = is_inbound_ && reported_offset_ < received_offset_ && !is_blocked_ &&
                         buffer_.get_size() <= 2 * get_segment_bytes();
  if (!is_exempt && !awaits_acknowledgement() && buffer_.get_size() > 0) {
    start_timer(now);
  }
  send_segments(context, /*is_retransmission=*/false);
  return byte_count;
}

std::optional<Segment> DatagramStream::open_packet(std::span<char> packet) {
  constexpr std::size_t header_bytes = sizeof(DataHeader) + sizeof(SegmentHeader);
  const std::size_t overhead_bytes = header_bytes + (cipher_ ? packet_tag_bytes : 0);
  if (packet.size() < overhead_bytes) {
    return std::nullopt;
  }
  const std::uint64_t number = read_header<DataHeader>(packet.data()).number;
  if (number <= received_number_) {
    COVER_BRANCH("M3_old_packet_dropped");
    return std::nullopt;
  }
  // M3: a forged number would otherwise make all later packets look old.
  if (cipher_ && !cipher_->open_packet(number, packet, sizeof(DataHeader))) {
    COVER_BRANCH("M3_forged_packet_dropped");
    return std::nullopt;
  }
  received_number_ = number;
  return Segment{read_header<SegmentHeader>(packet.data() + sizeof(DataHeader)),
                 {packet.data() + header_bytes, packet.size() - overhead_bytes}};
}

DatagramStream::Effects DatagramStream::handle_segment(DatagramContext& context,
                                                       const Segment& segment, bool accepts_input) {
  const Instant now = context.clock.get_time();
  const SegmentHeader& header = segment.header;
  Effects effects{accept_input(segment, accepts_input, now)};
  // M5: the missing bytes may have no timer, so only this side's retransmission would recover them.
  const bool lacks_exempt_bytes = !is_inbound_ && (header.flags & SegmentHeader::needs_ack) == 0 &&
                                  header.offset + segment.bytes.size() > received_offset_;
  const bool had_held_bytes = count_held_bytes() > 0;
  if (!lacks_exempt_bytes && handle_acknowledgement(context, header, now)) {
    effects.is_writable = is_blocked_ || (had_held_bytes && count_held_bytes() == 0);
  }
  // Each packet after a lost one causes a report, but only the first of them counts.
  const bool has_loss =
      (header.flags & SegmentHeader::reports_gap) != 0 && header.ack_number >= recovery_number_;
  if (buffer_.get_size() > 0 && has_loss) {
    COVER_BRANCH("M1_gap_reported");
    congestion_.record_gap(now);
    go_back(context);
  } else if (next_offset_ < get_sent_offset()) {
    send_segments(context, /*is_retransmission=*/true);
  }
  return effects;
}

void DatagramStream::resume_input() {
  has_discarded_input_ = false;
  has_gap_ = true;
  ack_time_ = Instant();
}

void DatagramStream::send_keepalive(DatagramContext& context) {
  send_acknowledgement(context, SegmentHeader::needs_immediate_ack);
}

bool DatagramStream::retransmit_if_due(DatagramContext& context) {
  const Instant now = context.clock.get_time();
  const bool is_due = now >= retransmit_time_;
  if (is_due && !is_inbound_) {
    // A stream that has sent nothing since it was late is no new sign of congestion.
    const bool was_deferred = is_deferred_;
    if (!was_deferred) {
      context.retry_budget.record_late_node(hash_address(address_), now);
    }
    if (!context.retry_budget.admit_retry(now)) {
      COVER_BRANCH("M10_retransmission_deferred");
      start_timer(now, std::min(congestion_.get_timeout(), max_deferral));
      is_deferred_ = true;
      return timeout_count_ == 0 && !was_deferred;
    }
  }
  if (is_due) {
    COVER_BRANCH("datagram_timeout");
    timeout_count_ = std::min<std::uint8_t>(timeout_count_ + 1, max_timeout_count);
    congestion_.record_timeout(now);
    go_back(context);
    if (timeout_count_ == max_timeout_count && !has_timed_out()) {
      retransmit_time_ = now + stalled_client_interval;
    }
  }
  return is_due && timeout_count_ == 1;
}

// The window counts whole packets, so that a long frame is not cut into short ones.
std::size_t DatagramStream::get_window_room() const {
  const std::size_t window_bytes =
      congestion_.get_window_bytes() / max_packet_bytes * get_segment_bytes();
  return window_bytes - std::min<std::size_t>(next_offset_ - acknowledged_offset_, window_bytes);
}

std::string_view DatagramStream::accept_input(const Segment& segment, bool accepts_input,
                                              Instant now) {
  const SegmentHeader& header = segment.header;
  // M6: the reply to a repeated request may be lost, which the offset of the answer then shows.
  const bool is_repeated = !segment.bytes.empty() && header.offset < received_offset_;
  bool is_urgent = is_repeated || (header.flags & SegmentHeader::needs_immediate_ack) != 0;
  std::string_view input;
  if (header.offset > received_offset_) {
    // While input is discarded, a report would only make the sender repeat it at once.
    has_gap_ = !has_discarded_input_;
    is_urgent |= has_gap_;
  } else if (has_next_bytes(segment) && accepts_input) {
    // M1: each byte is delivered once, and in order.
    input = segment.bytes.substr(received_offset_ - header.offset);
    received_offset_ += input.size();
    has_gap_ = has_discarded_input_ = false;
  } else if (has_next_bytes(segment)) {
    COVER_BRANCH("M7_input_discarded");
    has_discarded_input_ = true;
  }
  const bool needs_ack = (header.flags & SegmentHeader::needs_ack) != 0;
  if (is_urgent || (needs_ack && received_offset_ - reported_offset_ > max_unreported_bytes)) {
    ack_time_ = Instant();
  } else if (needs_ack && !input.empty()) {
    ack_time_ = std::min(ack_time_, now + CongestionControl::ack_delay);
  }
  return input;
}

bool DatagramStream::handle_acknowledgement(DatagramContext& context, const SegmentHeader& header,
                                            Instant now) {
  if (header.ack_offset <= acknowledged_offset_ || header.ack_offset > get_sent_offset()) {
    return false;
  }
  if (!is_inbound_ && header.ack_number >= std::max(timed_number_, recovery_number_) &&
      now - timed_send_time_ <= congestion_.get_base_timeout()) {
    context.retry_budget.record_prompt_reply();
  }
  if (timed_number_ != 0 && header.ack_number >= timed_number_) {
    congestion_.record_round_trip(std::max(now - timed_send_time_, Duration(1)));
    timed_number_ = 0;
  }
  const auto byte_count = static_cast<std::uint32_t>(header.ack_offset - acknowledged_offset_);
  congestion_.record_acknowledgement(byte_count);
  buffer_.remove_prefix(byte_count);
  acknowledged_offset_ = header.ack_offset;
  next_offset_ = std::max(next_offset_, acknowledged_offset_);
  timeout_count_ = 0;
  if (buffer_.get_size() == 0) {
    retransmit_time_ = Instant::max();
    is_deferred_ = false;
    timed_number_ = 0;
  } else if (awaits_acknowledgement()) {
    start_timer(now);
  }
  return true;
}

// The jitter separates the streams that one stall of a node has made time out together.
void DatagramStream::start_timer(Instant now, Duration timeout) {
  is_deferred_ = false;
  const auto jitter = static_cast<int>((to_integer(id_) + sent_number_) % 16);
  retransmit_time_ = now + timeout + timeout * jitter / 64;
}

void DatagramStream::go_back(DatagramContext& context) {
  next_offset_ = acknowledged_offset_;
  recovery_number_ = sent_number_ + 1;
  timed_number_ = 0;
  timed_send_time_ = context.clock.get_time();
  start_timer(timed_send_time_);
  send_segments(context, /*is_retransmission=*/true);
}

void DatagramStream::send_segments(DatagramContext& context, bool is_retransmission) {
  std::string_view bytes =
      buffer_.get_view().substr(next_offset_ - acknowledged_offset_, get_window_room());
  const std::uint8_t flags = awaits_acknowledgement() ? SegmentHeader::needs_ack : 0;
  // A stalled receiver answers a retransmission early, which would end the backoff (Karn's rule).
  if (!bytes.empty() && flags != 0 && timed_number_ == 0 && !is_retransmission) {
    timed_number_ = sent_number_ + 1;
    timed_send_time_ = context.clock.get_time();
  }
  while (!bytes.empty()) {
    const std::string_view segment = bytes.substr(0, get_segment_bytes());
    bytes.remove_prefix(segment.size());
    const bool fills_window = bytes.empty() && (is_blocked_ || timeout_count_ > 0 ||
                                                next_offset_ + segment.size() < get_sent_offset());
    // M5: of an exempt output, only the last packet may stop the client's timer.
    if (bytes.empty() || flags != 0) {
      reported_offset_ = received_offset_;
    }
    context.counters.retransmitted_packet_count += is_retransmission ? 1 : 0;
    send_packet(context, segment, flags | (fills_window ? SegmentHeader::needs_immediate_ack : 0));
  }
}

void DatagramStream::send_acknowledgement(DatagramContext& context, std::uint8_t flags) {
  ++context.counters.ack_packet_count;
  reported_offset_ = received_offset_;
  send_packet(context, {}, flags);
}

void DatagramStream::send_packet(DatagramContext& context, std::string_view bytes,
                                 std::uint8_t flags) {
  constexpr std::size_t header_bytes = sizeof(DataHeader) + sizeof(SegmentHeader);
  const std::span<char> packet =
      context.add_packet(address_, header_bytes + bytes.size() + (cipher_ ? packet_tag_bytes : 0));
  // M3: the number is the cipher's nonce, and a retransmission has another ack_offset.
  const std::uint64_t number = ++sent_number_;
  flags |= std::exchange(has_gap_, false) ? SegmentHeader::reports_gap : 0;
  write_header(packet.data(), DataHeader{{PacketType::Data, remote_id_, id_}, number});
  write_header(packet.data() + sizeof(DataHeader),
               SegmentHeader{next_offset_, reported_offset_, received_number_, flags});
  std::copy_n(bytes.data(), bytes.size(), packet.data() + header_bytes);
  if (cipher_) {
    cipher_->seal_packet(number, packet, sizeof(DataHeader));
  }
  next_offset_ += bytes.size();
  ack_time_ = Instant::max();
}

}  // namespace tandemkv
