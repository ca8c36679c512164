#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "common/types.h"
#include "net/datagram/congestion_control.h"
#include "net/datagram/packet.h"
#include "net/datagram/retry_budget.h"
#include "net/datagram/send_buffer.h"
#include "net/datagram/stream_authenticator.h"

namespace tandemkv {

struct DatagramCounters {
  std::uint64_t sent_packet_count = 0;
  std::uint64_t received_packet_count = 0;
  std::uint64_t retransmitted_packet_count = 0;
  std::uint64_t ack_packet_count = 0;       // Sent without bytes of a stream.
  std::uint64_t rejected_packet_count = 0;  // Malformed, outdated, forged or of no stream.
  std::uint64_t stream_count = 0;           // With those in a handshake.
};

// What the streams of one endpoint share.
struct DatagramContext {
  const Clock& clock;
  PacketOutput& output;
  DatagramCounters counters{};
  RetryBudget retry_budget{};  // For the retransmissions of outbound streams.

  std::span<char> add_packet(const DatagramAddress& address, std::size_t byte_count) {
    ++counters.sent_packet_count;
    return output.add_packet(address, byte_count);
  }
};

// The contents of an authentic Data packet.
struct Segment {
  SegmentHeader header;
  std::string_view bytes;
};

// One side of an ordered, reliable byte stream, after its handshake.
//
// The receiver accepts only the next bytes, and after a loss the sender goes back to the first that
// is unacknowledged. TCP needs a third packet for an exchange, which acknowledges the reply. Here a
// short reply has no timer, and is acknowledged by the next request. If it is lost, so is the
// acknowledgement of its request, and the client's retransmission leads the node to repeat it.
class DatagramStream {
 public:
  // What handle_segment leaves to its caller.
  struct Effects {
    std::string_view input;    // The next bytes of the stream.
    bool is_writable = false;  // The window has opened, or count_held_bytes has fallen.
  };

  DatagramStream() = default;
  DatagramStream(bool is_inbound, StreamId id, const DatagramAddress& address)
      : id_(id), address_(address), is_inbound_(is_inbound) {}
  // cipher may be null.
  void set_remote(StreamId remote_id, std::unique_ptr<PacketCipher> cipher) {
    remote_id_ = remote_id;
    cipher_ = std::move(cipher);
  }

  [[nodiscard]] StreamId get_id() const { return id_; }
  [[nodiscard]] StreamId get_remote_id() const { return remote_id_; }
  [[nodiscard]] const DatagramAddress& get_address() const { return address_; }
  [[nodiscard]] const PacketCipher* get_cipher() const { return cipher_.get(); }
  [[nodiscard]] bool is_inbound() const { return is_inbound_; }
  [[nodiscard]] std::uint64_t get_received_offset() const { return received_offset_; }
  [[nodiscard]] std::uint64_t get_sent_offset() const {
    return acknowledged_offset_ + buffer_.get_size();
  }
  // Returns the output from offset on, or nothing if that is acknowledged or was never sent.
  [[nodiscard]] std::optional<std::string_view> find_output(std::uint64_t offset) const;
  [[nodiscard]] bool awaits_acknowledgement() const { return retransmit_time_ != Instant::max(); }
  // The memory beyond the SendBuffer::max_small_bytes that an idle stream may hold.
  [[nodiscard]] std::size_t count_held_bytes() const {
    return buffer_.get_capacity() > SendBuffer::max_small_bytes ? buffer_.get_capacity() : 0;
  }
  [[nodiscard]] bool has_discarded_input() const { return has_discarded_input_; }
  // For retransmit_if_due and send_due_acknowledgement.
  [[nodiscard]] Instant get_deadline() const { return std::min(ack_time_, retransmit_time_); }
  // True if the other side has accepted nothing for about 10 s, while further output waits or
  // this side is a client. A node keeps a notice for a client that does not run its loop.
  [[nodiscard]] bool has_timed_out() const {
    return timeout_count_ >= max_timeout_count && (is_blocked_ || !is_inbound_);
  }

  void prefetch_output() const {
    buffer_.prefetch_start();
    if (cipher_) {
      prefetch_bytes(cipher_.get(), 128);  // Its keys.
    }
  }
  // Sends the prefix of bytes that the window permits, and returns its size.
  std::size_t write_bytes(DatagramContext& context, std::string_view bytes);
  // Decrypts packet in place. Returns nothing if it is malformed, forged, or older than another.
  std::optional<Segment> open_packet(std::span<char> packet);
  [[nodiscard]] bool has_next_bytes(const Segment& segment) const {
    return segment.header.offset <= received_offset_ &&
           received_offset_ - segment.header.offset < segment.bytes.size();
  }
  // Without accepts_input, the next bytes are discarded, and resume_input requests them again.
  Effects handle_segment(DatagramContext& context, const Segment& segment, bool accepts_input);
  void resume_input();
  // Makes the other side answer, or its kernel if the process has ended.
  void send_keepalive(DatagramContext& context);
  // Returns true for each timeout up to the first retransmission since bytes were acknowledged.
  bool retransmit_if_due(DatagramContext& context);
  void send_due_acknowledgement(DatagramContext& context, Instant now) {
    if (now >= ack_time_) {
      send_acknowledgement(context, 0);
    }
  }

 private:
  static constexpr std::uint8_t max_timeout_count = 15;
  // M10: a deferred retransmission asks the budget again after this time.
  static constexpr Duration max_deferral = std::chrono::milliseconds(100);

  [[nodiscard]] std::size_t get_segment_bytes() const {
    return max_packet_bytes - sizeof(DataHeader) - sizeof(SegmentHeader) -
           (cipher_ ? packet_tag_bytes : 0);
  }
  [[nodiscard]] std::size_t get_window_room() const;
  std::string_view accept_input(const Segment& segment, bool accepts_input, Instant now);
  // Returns whether more bytes are acknowledged.
  bool handle_acknowledgement(DatagramContext& context, const SegmentHeader& header, Instant now);
  void start_timer(Instant now) { start_timer(now, congestion_.get_timeout()); }
  void start_timer(Instant now, Duration timeout);
  void go_back(DatagramContext& context);
  void send_segments(DatagramContext& context, bool is_retransmission);
  void send_acknowledgement(DatagramContext& context, std::uint8_t flags);
  void send_packet(DatagramContext& context, std::string_view bytes, std::uint8_t flags);

  StreamId id_ = StreamId::None;
  StreamId remote_id_ = StreamId::None;
  DatagramAddress address_;
  std::unique_ptr<PacketCipher> cipher_;

  std::uint64_t received_number_ = 0;
  std::uint64_t received_offset_ = 0;
  std::uint64_t reported_offset_ = 0;  // The last ack_offset that was sent.
  Instant ack_time_ = Instant::max();  // When an acknowledgement is sent by itself.

  SendBuffer buffer_;  // Starts at acknowledged_offset_.
  std::uint64_t acknowledged_offset_ = 0;
  std::uint64_t next_offset_ = 0;  // Below get_sent_offset() only while going back.
  std::uint64_t sent_number_ = 0;
  std::uint64_t recovery_number_ = 0;  // Of the first packet after going back.
  std::uint64_t timed_number_ = 0;     // Of the packet whose round trip is being measured, or 0.
  Instant timed_send_time_;  // Of that packet, or else of the packet with recovery_number_.
  Instant write_time_;
  Instant retransmit_time_ = Instant::max();
  CongestionControl congestion_;
  std::uint8_t timeout_count_ = 0;  // Since bytes were last acknowledged.
  bool is_inbound_ = false;
  bool is_blocked_ = false;  // The last write_bytes did not take all of its bytes.
  bool has_gap_ = false;     // The next packet reports it.
  bool has_discarded_input_ = false;
  bool is_deferred_ = false;  // The retry budget has refused the due retransmission.
};

}  // namespace tandemkv
