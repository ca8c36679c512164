#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "net/connection_table.h"
#include "net/inbound_policy.h"

namespace tandemkv {

// B6: decides which inbound connections stay open, by their descriptors and their memory.
//
// Files and outbound connections keep a reserve of descriptors, and clients may take only a part of
// the rest. A new connection is always accepted, since it may be a peer's or an operator's: at the
// capacity it displaces the oldest one that has not identified itself. A connection is also closed
// if it holds memory that others need. That includes the kernel's memory for its socket, which a
// cgroup counts and which only a close frees.
class ConnectionLimiter {
 public:
  // A connection is stalled if it transfers less than min_progress_bytes in stall_timeout.
  static constexpr Duration stall_timeout = std::chrono::seconds(1);
  static constexpr std::size_t min_progress_bytes = 256 * kibibyte;

  ConnectionLimiter(const InboundPolicy& policy, std::size_t connection_bytes,
                    std::size_t descriptor_limit);

  [[nodiscard]] InputScheduler& get_input_scheduler() { return input_scheduler_; }

  // The caller of these two then closes each connection that find_displaced_connection returns.
  // A datagram stream has no descriptor, but counts like one, since it may move to TCP.
  void add_connection(TcpConnection& connection, std::optional<int> descriptor);
  // Charges the present size of the connection's TLS session or datagram stream.
  void record_session(TcpConnection& connection);
  // Returns None if there is room for all.
  [[nodiscard]] ConnectionId find_displaced_connection() const;
  // Charges the memory of connection to the budget. add_connection calls it.
  void open_account(TcpConnection& connection);
  // Returns false if clients are at their limit.
  bool admit_client(TcpConnection& connection);
  void admit_to_reserve(TcpConnection& connection);
  // admit_client calls it.
  void limit_socket_buffers(TcpConnection& connection) const;
  void remove_connection(TcpConnection& connection);
  // Call it after each send, and when connection stops being read.
  void record_output(TcpConnection& connection);

  // Moves the largest outputs to files if their pool is full.
  void spill_output(const ConnectionTable::Slots& connections, BufferPool& pool, Instant now);
  // Returns the connections whose memory is needed, each with the reason. The caller closes them.
  std::vector<std::pair<ConnectionId, const char*>> find_excess_connections(
      const ConnectionTable::Slots& connections, Instant now);
  // The time for the next call of find_excess_connections.
  [[nodiscard]] Instant get_deadline() const {
    return input_scheduler_.has_waiters() || is_output_scarce() ||
                   socket_bytes_ > budget_.get_socket_limit()
               ? next_check_time_
               : Instant::max();
  }

 private:
  // From then on, AdmissionControl refuses the largest results.
  [[nodiscard]] bool is_output_scarce() const {
    return !spills_output_ && budget_.get_used_bytes(MemoryPool::Output) >=
                                  budget_.get_limit(MemoryPool::Output) / 8 + 1;
  }

  // The connections that hold one resource.
  struct Holders {
    [[nodiscard]] std::size_t get_count() const {
      return unidentified_connections.size() + admitted_count;
    }
    [[nodiscard]] bool has_room_for_client(std::size_t capacity) const;
    void change_kind(const TcpConnection& connection, InboundKind old_kind, InboundKind kind);

    std::size_t admitted_count = 0;
    std::map<std::uint64_t, ConnectionId> unidentified_connections;  // By accept_sequence.
  };

  [[nodiscard]] std::size_t get_descriptor_capacity() const;
  [[nodiscard]] std::size_t get_memory_capacity() const;
  void set_kind(TcpConnection& connection, InboundKind kind);
  void estimate_socket_memory(TcpConnection& connection);

  MemoryBudget unlimited_budget_;
  MemoryBudget& budget_;
  const bool spills_output_;
  const std::size_t connection_bytes_;
  const std::size_t usable_descriptor_count_;
  InputScheduler input_scheduler_;
  Reservation reservation_;
  std::size_t other_descriptor_count_ = 0;  // An estimate of those that are not inbound sockets.
  std::size_t session_bytes_ = 0;           // Of the TLS sessions.
  std::uint64_t last_sequence_ = 0;
  Holders memory_holders_;
  Holders descriptor_holders_;    // A datagram stream has no descriptor.
  std::size_t socket_bytes_ = 0;  // An upper estimate, which only a measurement lowers.
  Instant next_check_time_;
  Instant next_spill_time_;  // After a failure.
};

}  // namespace tandemkv
