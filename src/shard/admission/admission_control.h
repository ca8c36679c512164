#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "common/disk_budget.h"
#include "net/transport.h"
#include "runtime/memory_budget.h"
#include "shard/admission/client_retention.h"
#include "shard/admission/fair_queue.h"
#include "shard/messages.h"
#include "shard/shard_services.h"
#include "shard/state/control_state.h"
#include "wal/group_commit.h"
#include "wire/messages.h"

namespace tandemkv {

// B1: the share of the backlog's capacity, in eighths, that a kind of entry may fill.
enum class AdmissionClass : std::uint8_t { Causal = 8, Strong = 10, Control = 12 };

// What the next step of a request takes.
struct Demand {
  std::optional<AdmissionClass> entry;  // It appends an entry, for a write unless that is Control.
  std::size_t result_bytes = 0;
  bool is_result_copied = true;
  bool holds_reply = false;  // The reply waits for the entry of another request.
  bool holds_request = false;
  bool loads_records = false;
  std::size_t entry_bytes = 0;  // Of an evaluated write, if that is far larger than its request.
};

struct ShardBacklog {
  std::size_t entry_count = 0;
  std::size_t entry_bytes = 0;
  // Bounds the pending entries of the node, so that they fit the shard's disks (W5).
  std::size_t max_disk_bytes = 0;
  std::size_t pinned_bytes = 0;  // See PendingVersions::get_pinned_bytes.
};

// The request that makes a Demand, and what its shard has in use.
struct AdmissionRequest {
  ConnectionId connection;
  const ClientRequest& request;
  std::size_t request_bytes;
  Operations operations;
  Instant arrival_time;
  RequestCost& charged_cost;  // In this and earlier attempts.
  const ControlState& state;
  ShardBacklog backlog;
  std::size_t held_count;  // Of requests or replies, as demanded.
  bool is_out_of_space;    // W3.
};

struct Admitted {};
// The request proceeds, waits in the FairQueue as that item, or is refused.
using AdmissionResult = std::variant<Admitted, FairQueue::Item, RefusalReason>;

enum class SnapshotFit : std::uint8_t { Fits, FitsWithoutOldCells, DoesNotFit };

// B1, B2, W4, W5: the limits on the memory and the disk that the requests, the entries and the
// snapshots of all shards of a worker take.
class AdmissionControl {
 public:
  AdmissionControl(const Settings& settings, const Clock& clock, const Transport& transport,
                   MemoryBudget& budget, const CacheAccount& cache,
                   const CheckpointSignals& checkpoint_signals, const GroupCommit& group_commit,
                   FairQueue& fair_queue);

  // Applies every limit and share. Call it before the request's first effect. An admitted result
  // counts as output until finish_iteration.
  [[nodiscard]] AdmissionResult reserve_capacity(const Demand& demand,
                                                 const AdmissionRequest& admission_request);
  // True if reserve_capacity would admit demand and charge nothing, whatever is in use.
  static bool is_free(const Demand& demand, std::size_t operation_count,
                      std::size_t request_bytes) {
    return !demand.entry && !demand.holds_reply && !demand.holds_request &&
           demand.entry_bytes == 0 && demand.result_bytes <= max_small_result_bytes &&
           !causes_stall(operation_count, request_bytes);
  }
  // is_large: the request is above max_usual_request_bytes.
  [[nodiscard]] bool has_backlog_capacity(AdmissionClass admission_class, bool is_large,
                                          const ShardBacklog& backlog) const;
  // B2: call when a replica of the node becomes a leader.
  void record_new_leader();
  // U3: the cache is well above its limit, as it becomes if records grow that it cannot evict.
  [[nodiscard]] bool is_cache_overfull() const;
  // False if a follower must ignore entries of this total size. The leader then sends them again.
  [[nodiscard]] bool admit_entries(std::size_t entry_bytes);
  // X4, B8: the later steps of all large deletions are one flow of the write rate. Returns false,
  // with no effect, if that has exceeded its share. work is that of the previous step.
  [[nodiscard]] bool admit_deletion_step(ShardId shard, std::size_t work);
  // old_bytes is the size of the cells that the snapshot of chunk replaces. Records a deficit.
  [[nodiscard]] SnapshotFit admit_snapshot(const SnapshotChunk& chunk, std::uint64_t old_bytes);
  // For what an admitted snapshot has yet to write.
  [[nodiscard]] Reservation reserve_disk_bytes(std::size_t byte_count) {
    return {reserved_disk_bytes_, byte_count};
  }
  // For ShardBacklog::pinned_bytes of one leader.
  [[nodiscard]] Reservation reserve_pinned_bytes() { return {pinned_bytes_, 0}; }
  // Call it before output is sent. The transport then charges what remains unsent.
  void finish_iteration() { new_output_.set_byte_count(0); }

  ClientRetention& get_client_retention() { return client_retention_; }

  // Call once per tick. budget counts the cells that checkpoints have yet to write. Followers may
  // take entry_bytes until the next call, less any earlier excess.
  void set_disk_budget(const DiskBudget& budget, std::uint64_t entry_bytes) {
    disk_budget_ = budget;
    disk_quota_bytes_ =
        std::min<std::int64_t>(disk_quota_bytes_, 0) + static_cast<std::int64_t>(entry_bytes);
  }
  [[nodiscard]] const DiskBudget& get_disk_budget() const { return disk_budget_; }
  // The last snapshot that was refused would now fit as a move, with one unit to spare.
  [[nodiscard]] bool has_space_for_move() const;
  // W3: whether a shard that is out of space may still store byte_count bytes of results under an
  // idempotency key. They stay for hours, and must not take the space that deletions need.
  [[nodiscard]] bool has_space_for_outcome(std::size_t byte_count) const {
    return byte_count <= kibibyte && disk_budget_.get_snapshot_bytes(SnapshotPriority::Urgent) > 0;
  }
  // Empty unless a snapshot was refused recently.
  [[nodiscard]] std::string describe_disk_deficit() const;

 private:
  struct DiskDeficit {
    std::int64_t missing_bytes = 0;
    Instant time;
  };

  // The transaction whose parts wait for the memory of their results, instead of being refused.
  struct WaitingTransaction {
    TransactionId id;
    std::pair<bool, std::uint64_t> priority;  // The same on every node.
    Instant expiry_time;
    std::size_t result_bytes = 0;  // Of the part that was evaluated last.
  };

  // What another snapshot may add. Negative by the amount that is lacking.
  [[nodiscard]] std::int64_t get_available_bytes(SnapshotPriority priority) const {
    return disk_budget_.get_snapshot_bytes(priority) -
           static_cast<std::int64_t>(reserved_disk_bytes_);
  }
  [[nodiscard]] bool has_large_entry_capacity() const;
  std::optional<RefusalReason> find_exhausted_resource(const Demand& demand,
                                                       const AdmissionRequest& admission_request);
  bool awaits_other_parts(RefusalReason exhausted_resource, const Demand& demand,
                          const AdmissionRequest& admission_request);
  [[nodiscard]] bool is_waiting_transaction(const ClientRequest& request) const;
  AdmissionResult charge_shares(const Demand& demand, const AdmissionRequest& admission_request);
  bool admit_to_waiting_pool(const AdmissionRequest& admission_request, MemoryPool pool);
  [[nodiscard]] bool has_load_capacity(const ClientRequest& request) const;
  [[nodiscard]] bool has_output_capacity(ConnectionId connection, std::size_t result_bytes) const;

  const Settings& settings_;
  const Clock& clock_;
  const Transport& transport_;
  const MemoryBudget& budget_;
  const CacheAccount& cache_;
  const CheckpointSignals& checkpoint_signals_;
  const GroupCommit& group_commit_;
  FairQueue& fair_queue_;
  Reservation new_output_;
  std::size_t pinned_bytes_ = 0;
  // Of the last request that each waiting pool admitted, if that was a part of one.
  std::array<std::optional<TransactionId>, memory_pool_count> last_transactions_;
  std::optional<WaitingTransaction> waiting_transaction_;
  DiskBudget disk_budget_;
  std::int64_t disk_quota_bytes_ = INT64_MAX;
  std::size_t reserved_disk_bytes_ = 0;
  std::map<ShardId, DiskDeficit> disk_deficits_;
  std::int64_t last_refused_bytes_ = 0;
  Instant cold_cache_end_time_ = Instant::min();
  ClientRetention client_retention_{settings_, clock_};
};

}  // namespace tandemkv
