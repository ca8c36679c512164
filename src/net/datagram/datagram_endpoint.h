#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <queue>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "net/datagram/datagram_stream.h"

namespace tandemkv {

enum class StreamEnd : std::uint8_t {
  Reset,        // The other side has closed the stream, does not know it, or refuses the Open.
  Unreachable,  // No socket is bound to its address.
  Timeout,
  Revoked,
};

// Only handle_stream_open and handle_stream_input may open or close streams.
class DatagramHandler {
 public:
  virtual ~DatagramHandler() = default;
  // A client has proved its address. Returns the owner of the new stream. handle_stream_open
  // follows.
  virtual ConnectionId accept_stream(const DatagramStream& stream) = 0;
  virtual void handle_stream_open(ConnectionId owner) = 0;
  // If it returns false, the input is discarded, and resume_input requests it again.
  [[nodiscard]] virtual bool accepts_stream_input(ConnectionId owner) = 0;
  // bytes is valid during the call.
  virtual void handle_stream_input(ConnectionId owner, std::string_view bytes) = 0;
  // write_bytes may take more, or the stream holds less memory.
  virtual void handle_stream_writable(ConnectionId owner) = 0;
  // A client's retransmission timer has expired, with no retransmission since an acknowledgement.
  virtual void handle_stream_stall(ConnectionId owner) = 0;
  // The stream is gone. If handle_stream_open was not called, none of its bytes were sent.
  virtual void handle_stream_end(ConnectionId owner, StreamEnd reason) = 0;
};

// The datagram streams of one process: their handshakes, their timers and the dispatch of packets.
// A deterministic state machine without I/O. Not thread-safe.
class DatagramEndpoint {
 public:
  // Of the streams whose client has not proved its address. Further Opens are refused.
  static constexpr std::size_t max_half_open_count = 4096;
  static constexpr Duration half_open_timeout = std::chrono::seconds(10);
  // Keeps the entries of firewalls, and finds the clients whose process has ended.
  static constexpr std::chrono::seconds keepalive_interval{30};
  // A client answers only while its program runs the event loop.
  static constexpr Duration idle_timeout = std::chrono::hours(1);

  // Others must not be able to predict draw_bits. authenticator may be null.
  DatagramEndpoint(const Clock& clock, PacketOutput& output, DatagramHandler& handler,
                   std::function<std::uint64_t()> draw_bits, StreamAuthenticator* authenticator);

  void start_listening() { is_listening_ = true; }
  // The stream is valid until it is closed or has ended, which it does if the node has not accepted
  // it within timeout. A node that answers Busy gets longer. Returns null if the authenticator has
  // no ticket.
  const DatagramStream* open_stream(const DatagramAddress& address, NodeId target,
                                    ConnectionId owner, Duration timeout);
  // Whether the stream is still opening, and its node has answered Busy.
  [[nodiscard]] bool is_node_busy(const DatagramStream& stream) const;
  // Discards the unacknowledged output, and sends a Reset. The handler is not called.
  void close_stream(const DatagramStream& stream);
  // See DatagramStream for these two. Precondition: the stream is open.
  std::size_t write_bytes(const DatagramStream& stream, std::string_view bytes);
  void resume_input(const DatagramStream& stream);
  // A suspended stream ignores all packets, so its received offset stays the same.
  void set_suspended(const DatagramStream& stream, bool is_suspended);
  // Returns the owner of the open stream with these two ids, or None.
  [[nodiscard]] ConnectionId find_owner(StreamId id, StreamId remote_id) const;

  // With thousands of streams, each access to one misses the cache. These two steps, each for all
  // packets of a batch, overlap the misses. The second returns the owner of the stream, or None.
  void prefetch_stream(std::span<const char> packet) const;
  [[nodiscard]] ConnectionId prefetch_output(std::span<const char> packet) const;
  // May change packet.
  void handle_packet(const DatagramAddress& address, std::span<char> packet);
  // An ICMP error says that no socket has received sent_packet, of which it may quote only a part.
  void handle_unreachable(std::span<const char> sent_packet);
  // Call once per iteration, after its input.
  void run_timers();
  // Call at the end of each iteration. Sends the acknowledgements that no output has carried.
  void finish_iteration();
  [[nodiscard]] Instant get_deadline() const;

  // The Opens that wait for their key exchange.
  [[nodiscard]] std::size_t get_request_count() const { return requested_ids_.size(); }
  [[nodiscard]] const DatagramCounters& get_counters() const { return context_.counters; }

 private:
  enum class State : std::uint8_t {
    Free,
    Opening,    // A client waits for the Accept.
    Requested,  // A node has queued the Open for its authenticator.
    Accepted,   // It waits for the first Data packet.
    Open,
    Suspended,
  };

  struct Handshake {
    Instant deadline;
    Instant repeat_time = Instant::max();  // These four are a client's.
    Duration repeat_delay{};
    std::optional<Instant> first_busy_time;
    std::unique_ptr<StreamHandshake> keys;
    std::string payload;  // Of this side's packet, or while Requested of the Open.
  };

  // All that an exchange touches, in adjacent cache lines.
  struct alignas(64) Slot {
    DatagramStream stream;
    ConnectionId owner = ConnectionId::None;
    Instant timer_time = Instant::max();  // Of its valid entry in timers_.
    std::unique_ptr<Handshake> handshake;
    State state = State::Free;
    bool is_touched = false;           // It is in touched_slots_.
    std::uint8_t keepalive_count = 0;  // Intervals that have ended since its last packet.

    [[nodiscard]] Instant get_deadline() const;
  };

  static constexpr std::uint32_t chunk_slot_count = 64;

  using Timer = std::pair<Instant, std::uint32_t>;  // With the index of a slot.

  [[nodiscard]] Slot& get_slot(std::uint32_t index) const {
    return (*slot_chunks_[index / chunk_slot_count])[index % chunk_slot_count];
  }
  [[nodiscard]] Slot& get_slot(StreamId id) const;
  // Whatever stream it holds. Null if packet names no slot.
  [[nodiscard]] const Slot* find_destination(std::span<const char> packet) const;
  [[nodiscard]] Slot* find_slot(StreamId id) const;
  Slot& allocate_slot(bool is_inbound, const DatagramAddress& address, Duration timeout);
  void free_slot(Slot& slot);
  void end_handshake(Slot& slot);
  void end_stream(Slot& slot, StreamEnd reason);
  void touch_slot(Slot& slot);
  void schedule_timer(Slot& slot);
  void run_slot_timers(Slot& slot);
  void send_keepalives();
  void close_revoked_streams();

  // These return false if they reject the packet.
  bool dispatch_packet(const DatagramAddress& address, std::span<char> packet);
  bool handle_open(const DatagramAddress& address, StreamId remote_id, std::string_view payload);
  bool handle_accept(Slot& slot, StreamId remote_id, std::string_view payload);
  bool handle_busy(Slot& slot);
  bool handle_data(Slot& slot, std::span<char> packet);

  void accept_requested_stream();
  void send_handshake(Slot& slot);
  void send_header(const DatagramAddress& address, const PacketHeader& header);
  void send_reset(const DatagramAddress& address, StreamId destination, StreamId source);

  DatagramContext context_;
  DatagramHandler& handler_;
  const std::function<std::uint64_t()> draw_bits_;
  StreamAuthenticator* const authenticator_;
  bool is_listening_ = false;
  std::uint64_t credentials_version_ = 0;
  // A pointer for each slot would itself miss the cache.
  std::vector<std::unique_ptr<std::array<Slot, chunk_slot_count>>> slot_chunks_;
  std::uint32_t slot_count_ = 0;
  std::vector<std::uint32_t> free_indexes_;
  // A deadline changes in every exchange, but is mostly gone by the end of the iteration. So only
  // then do these slots get a timer, and a timer is not moved when its deadline becomes later.
  std::vector<Slot*> touched_slots_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  // By the client's address and id.
  std::map<std::pair<DatagramAddress, StreamId>, Slot*> half_open_slots_;
  std::deque<StreamId> requested_ids_;
  Instant keepalive_time_;
  std::uint32_t keepalive_group_ = 0;
};

}  // namespace tandemkv
