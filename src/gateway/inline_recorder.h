#pragma once

#include <cstdint>
#include <memory>

#include "gateway/history_record.h"
#include "gateway/write_leases.h"

namespace tandemkv::gateway {

// Takes and ends the lease of one connection, and decides which of its writes are recorded inline.
//
// Invariant: if a write that the header lacks has taken effect, then the shard of every earlier
// such write holds that write's fingerprint. So a resend is recognized on its first write's shard
// alone, whichever other shards are unavailable.
class InlineRecorder {
 public:
  // The references must outlive this object.
  InlineRecorder(const std::shared_ptr<StoredHistory>& history, HistoryRecord& record,
                 WriteLeases& leases, const Clock& clock)
      : history_(history), record_(record), leases_(leases), clock_(clock) {}

  // Whether the writes that the stored header lacks may run, with add_inline_writes.
  [[nodiscard]] bool is_inline() const { return is_inline_; }

  // Call it after each append_write. It schedules an update of the header unless that can wait.
  void record_write(ShardId shard, bool needs_header);
  // Precondition: is_inline().
  void add_inline_writes(ShardId shard, Request& request);
  // Call it for each request that has a recorded write.
  void handle_outcome(bool is_applied);
  void handle_write_reply() { --unanswered_count_; }
  void end_expired_lease();
  void end_lease();

 private:
  const std::shared_ptr<StoredHistory>& history_;
  HistoryRecord& record_;
  WriteLeases& leases_;
  const Clock& clock_;
  bool is_inline_ = false;
  bool is_last_write_eligible_ = false;
  ShardId last_shard_{};
  std::size_t unanswered_count_ = 0;
  // Applied requests in quick succession that a lease would have served.
  std::uint32_t streak_length_ = 0;
  Instant use_time_;  // Of the last such request.
};

}  // namespace tandemkv::gateway
