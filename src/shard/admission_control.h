#pragma once

#include <optional>

#include "net/transport.h"
#include "runtime/memory_budget.h"
#include "shard/control_state.h"
#include "shard/shard_services.h"
#include "wal/group_commit.h"
#include "wire/messages.h"

namespace tandemkv {

// B1: the share of the backlog's capacity, in eighths, that a kind of entry may fill.
enum class AdmissionClass : std::uint8_t { Causal = 8, Strong = 10, Control = 12 };

// Empty if a request may take a resource.
using Verdict = std::optional<RefusalReason>;

// B1, B2: decides for all shards of a worker whether a request may take a resource. Each check
// precedes the request's first effect. RequestGate::admit_attempt sends the refusals.
class AdmissionControl {
 public:
  AdmissionControl(const Settings& settings, const Clock& clock, const Transport& transport,
                   MemoryBudget& budget, const CacheAccount& cache,
                   const CheckpointSignals& checkpoint_signals, const GroupCommit& group_commit);

  // The counts and sizes are those of the request's shard. max_disk_bytes bounds the pending
  // entries of the node, so that they fit the shard's disks (W5).
  [[nodiscard]] Verdict check_backlog(AdmissionClass admission_class, std::size_t entry_count,
                                      std::size_t entry_bytes, std::size_t max_disk_bytes) const;
  // For a write above max_usual_request_bytes. Every follower copies it to its link, log, WAL and
  // cache, and a node follows several leaders, so each leader may have few of them in progress.
  [[nodiscard]] bool has_large_write_capacity() const;
  // False if a follower must ignore entries of this total size. The leader then sends them again.
  [[nodiscard]] bool has_follower_capacity(std::size_t entry_bytes) const;
  [[nodiscard]] Verdict admit_waiter(const ClientRequest& request, std::size_t waiter_count,
                                     std::size_t request_bytes);
  [[nodiscard]] Verdict admit_reply(const ClientRequest& request, std::size_t reply_count,
                                    std::size_t result_bytes);
  [[nodiscard]] Verdict check_load(const ClientRequest& request) const;
  // For the completion and the lock that a write or a prepare would add to state.
  [[nodiscard]] Verdict check_control_state(const ClientRequest& request,
                                            const ControlState& state) const;
  // If it admits the result, that counts as output until finish_iteration.
  [[nodiscard]] Verdict reserve_output(ConnectionId connection, std::size_t result_bytes) {
    return result_bytes <= max_small_result_bytes ? Verdict()
                                                  : reserve_large_output(connection, result_bytes);
  }
  // Call it before output is sent. The transport then charges what remains unsent.
  void finish_iteration() { new_output_.set_byte_count(0); }

 private:
  bool admit_to_waiting_pool(const ClientRequest& request, std::size_t byte_count);
  Verdict reserve_large_output(ConnectionId connection, std::size_t result_bytes);
  [[nodiscard]] bool has_output_capacity(ConnectionId connection, std::size_t result_bytes) const;

  const Settings& settings_;
  const Clock& clock_;
  const Transport& transport_;
  const MemoryBudget& budget_;
  const CacheAccount& cache_;
  const CheckpointSignals& checkpoint_signals_;
  const GroupCommit& group_commit_;
  Reservation new_output_;
  // Of the last request that each waiting pool admitted, if that was a part of one.
  std::optional<TransactionId> last_usual_transaction_;
  std::optional<TransactionId> last_large_transaction_;
};

}  // namespace tandemkv
