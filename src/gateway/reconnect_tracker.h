#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "common/types.h"

namespace tandemkv::gateway {

// Stock clients replace a closed connection silently and resend its unanswered commands. This
// carries what the closed connection could not report to its successors: the connections with the
// same identity, which is a hash of the peer's host and the client name. See
// journal/gateway-reconnects.md.
class ReconnectTracker {
 public:
  using Identity = std::uint64_t;
  // Numbers the closed connections whose sessions are being flushed.
  using FlushNumber = std::uint64_t;

  static constexpr Duration fingerprint_lifetime = std::chrono::seconds(15);
  static constexpr Duration notice_lifetime = std::chrono::minutes(10);
  // Per table. At the limit, a new entry evicts the oldest.
  static constexpr std::size_t max_entry_count = 65536;

  explicit ReconnectTracker(const Clock& clock) : clock_(clock) {}

  FlushNumber begin_flush(Identity identity);
  void end_flush(Identity identity, FlushNumber number) { flushes_.erase({identity, number}); }
  [[nodiscard]] FlushNumber get_last_flush_number() const { return last_flush_number_; }
  [[nodiscard]] bool has_flush(Identity identity, FlushNumber max_number) const;

  // error is the reply to one later command of identity.
  void add_notice(Identity identity, std::string error);
  std::optional<std::string> take_notice(Identity identity);

  // Each fingerprint matches one later command of identity.
  void add_fingerprint(Identity identity, std::uint64_t fingerprint);
  bool take_fingerprint(Identity identity, std::uint64_t fingerprint);
  [[nodiscard]] bool has_fingerprints() const { return !fingerprints_.is_empty(); }

 private:
  // A multimap whose entries expire in the order of insertion.
  class ExpiringTable {
   public:
    explicit ExpiringTable(Duration lifetime) : lifetime_(lifetime) {}

    void add_entry(std::uint64_t key, std::string value, Instant time);
    std::optional<std::string> take_entry(std::uint64_t key, Instant time);
    [[nodiscard]] bool is_empty() const { return entries_.empty(); }

   private:
    using Entries = std::multimap<std::uint64_t, std::pair<std::uint64_t, std::string>>;
    struct Expiry {
      Instant time;
      Entries::iterator entry;
    };

    void erase_entry(Entries::iterator entry);

    const Duration lifetime_;
    std::uint64_t last_sequence_ = 0;
    Entries entries_;                           // Key to sequence and value.
    std::map<std::uint64_t, Expiry> expiries_;  // By sequence.
  };

  const Clock& clock_;
  FlushNumber last_flush_number_ = 0;
  std::set<std::pair<Identity, FlushNumber>> flushes_;
  ExpiringTable notices_{notice_lifetime};
  ExpiringTable fingerprints_{fingerprint_lifetime};
};

}  // namespace tandemkv::gateway
