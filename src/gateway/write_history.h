#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "common/types.h"

namespace tandemkv::gateway {

// A hash of the bytes of a command or MULTI block. It is the same in every gateway process.
using Fingerprint = std::uint64_t;

// Counts the leases of one gateway process from 1; see WriteLeases.
using LeaseNumber = std::uint64_t;

// What a gateway knows about the replies of a connection. The values are stored.
enum class DeliveryState : std::uint8_t {
  Pending = 0,    // A reply is unsent, unacknowledged by TCP, or very recent.
  Delivered = 1,  // TCP acknowledged every reply, and the connection stayed open.
  Closed = 2,     // TCP acknowledged every reply, and the peer then closed the connection.
  Failed = 3,     // The connection ended in any other way.
};

// How long after its last change a history is compared with new connections. The short lifetime
// applies where a resend is unlikely, since a false match costs a new command an error.
inline constexpr Duration long_history_lifetime = std::chrono::minutes(10);
inline constexpr Duration short_history_lifetime = std::chrono::seconds(15);

// A history that should change and has not for this long belongs to a failed connection or gateway.
// It exceeds the first backoff of the stock clients, and is below their socket timeouts.
inline constexpr Duration inactivity_timeout = std::chrono::milliseconds(2500);

// The part of a history that every lookup reads. The writes of a connection have ascending indexes.
struct HistoryHeader {
  DeliveryState state = DeliveryState::Pending;
  std::string library_name;  // ClientLibrary::name.
  std::string client_name;
  std::uint64_t first_index = 0;
  std::uint64_t end_index = 0;
  // Counts the stored headers that followed new input, which shows that the client is connected.
  std::uint64_t activity_count = 0;
  bool is_streaming = false;  // The client's last commands followed each other without a pause.
  // Writes before first_index that were dropped at the capacity limit, and the first of them.
  std::uint64_t overflow_count = 0;
  Fingerprint overflow_fingerprint = 0;
  // If the history is a refused resend: its position in a series of resends, from 1.
  std::uint32_t resend_number = 0;
  LeaseNumber lease_number = 0;  // Of the connection's last lease, or 0.
  bool has_lease = false;        // Later writes may be stored only inline. Implies Pending.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.state, self.library_name, self.client_name, self.first_index, self.end_index,
          self.activity_count, self.is_streaming, self.overflow_count, self.overflow_fingerprint,
          self.resend_number, self.lease_number, self.has_lease);
  }
};

// The end of a history, as a request under a lease stores it.
struct InlineWrites {
  std::uint64_t first_index = 0;  // Of the whole history.
  std::uint64_t end_index = 0;
  std::vector<Fingerprint> fingerprints;  // Of the last writes before end_index.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.first_index, self.end_index, self.fingerprints);
  }
};

// The writes of one connection, of any gateway, whose replies its client may not have received.
struct WriteHistory : HistoryHeader {
  static constexpr std::uint64_t max_write_count = 1 << 20;
  // Fingerprints are stored in chunks of this many indexes.
  static constexpr std::uint64_t chunk_size = 64;

  [[nodiscard]] std::uint64_t get_write_count() const { return end_index - first_index; }
  [[nodiscard]] bool is_empty() const { return end_index == first_index && !has_lease; }
  // Writes after end_index may have taken effect.
  [[nodiscard]] bool has_remote_lease() const { return has_lease && is_remote; }
  [[nodiscard]] bool is_loaded() const { return fingerprints.size() == get_write_count(); }
  [[nodiscard]] bool is_open() const { return state <= DeliveryState::Delivered; }
  // True for every fingerprint unless is_loaded().
  [[nodiscard]] bool may_contain(Fingerprint fingerprint) const;
  [[nodiscard]] Instant get_expiry_time() const;
  [[nodiscard]] InlineWrites copy_writes_from(std::uint64_t index) const;

  void append_write(Fingerprint fingerprint);
  // Has no effect unless writes is newer than this history.
  void merge_writes(const InlineWrites& writes);
  void remove_writes_before(std::uint64_t index);
  // No write may be appended afterward, since it would reuse an index.
  void remove_writes_from(std::uint64_t index);
  void remove_all_writes();

  // Those of the indexes up to end_index. A remote history has only the last until it is loaded.
  std::deque<Fingerprint> fingerprints;
  bool is_remote = false;  // Its connection is of another gateway process.
  // Times are of this process, so no two clocks are compared.
  Instant change_time;                       // The last input or reply, or observed header change.
  Instant max_expiry_time = Instant::max();  // Set when a part of the history was resent.

  // Unless is_remote.
  Instant open_time;
  Instant input_time;
  Fingerprint first_fingerprint = 0;  // Of the connection's first write, even if that still waits.
};

}  // namespace tandemkv::gateway
