#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "data/deadlines.h"
#include "raft/raft_leader.h"
#include "shard/integrity/cell_integrity.h"
#include "shard/state/shard_state.h"
#include "shard/time/unassigned_keys.h"

namespace tandemkv {

// Operations and the record of each, whose deadline cell is loaded.
struct BoundOperations {
  Operations operations;
  std::span<Record* const> records;
};

struct ExpiryStep {
  bool is_last = false;  // A record of usual size needs only one.
  std::size_t work = 0;
  std::vector<CellLoad> missing_cells;  // If there are any, the step needs them and has not run.
};

// Completes input with what the node knows.
inline void begin_evaluation(Evaluator& evaluator, EvaluationInput input,
                             const ShardEnvironment& environment, const PendingVersions& versions,
                             const PendingAdditions& additions) {
  input.pending_additions = &additions;
  input.limits = &environment.settings.evaluation_limits;
  evaluator.begin_request(input, versions, environment.settings.expiry_step_cells);
}

// A leader's latest state: the committed state plus every pending entry. It turns requests into
// entries.
class Executor {
 public:
  using RecordCallback = std::function<void(Record&)>;

  // Precondition: state has applied every committed entry.
  Executor(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
           const ShardState& state, const CellIntegrity& integrity);
  Executor(const Executor&) = delete;
  Executor& operator=(const Executor&) = delete;
  ~Executor() { state_.get_cells().set_versions(nullptr); }

  [[nodiscard]] const ControlState& get_latest() const { return latest_; }
  [[nodiscard]] HashRange get_latest_hashes() const;
  // CB12: true if the shard may serve clients, and change deadlines.
  [[nodiscard]] bool is_primary() const {
    return latest_.get_role().role == ShardRole::Primary && !has_pending_role();
  }
  // K4: of the last decision that has released the lock of a key prefix. No record shows that, but
  // a failover that loses it skips the later writes under the prefix (F2).
  [[nodiscard]] LogIndex get_prefix_release_index() const { return prefix_release_index_; }
  // The records that this leader must not use, from the append of their entry on (D4).
  [[nodiscard]] const HashMismatch& get_hash_mismatch() const {
    return integrity_.get_hash_mismatch(latest_);
  }
  [[nodiscard]] const PendingVersions& get_versions() const { return versions_; }
  [[nodiscard]] std::size_t get_pending_bytes() const { return pending_entries_.get_byte_count(); }
  [[nodiscard]] CellCache& get_cache() const { return cache_; }
  UnassignedKeys& get_unassigned_keys() { return unassigned_keys_; }

  // Fills records. Returns how many lack their deadline cell.
  std::size_t find_records(Operations operations, std::vector<Record*>& records);
  // Pins records, and runs load_cells for `loads` and the first chunk of each record that lacks it.
  void load_records(std::span<Record* const> records, std::vector<CellLoad> loads, RecordPins& pins,
                    LoadCallback callback, const RecordCallback& handle_record = nullptr);
  // May call callback at once, and never does once the executor is destroyed. Nothing of a diverged
  // replica counts as loaded. Calls handle_record, which may be null, after each single load.
  void load_cells(const std::vector<CellLoad>& loads, LoadCallback callback,
                  const RecordCallback& handle_record = nullptr);

  void begin_evaluation(Evaluator& evaluator, const EvaluationInput& input) const {
    tandemkv::begin_evaluation(evaluator, input, environment_, versions_, pending_additions_);
  }
  // Increases when a record with is_watched changes. A commit does not change the latest state.
  [[nodiscard]] std::uint64_t count_watched_changes(bool is_latest_state) const {
    return versions_.get_watched_version_count() +
           (is_latest_state ? 0 : cache_.get_watched_write_count());
  }
  // T3, T9: returns a transaction whose lock conflicts with a new write, or null.
  [[nodiscard]] const TransactionId* find_blocking_lock(Operations operations) const;
  // Returns the outcome Conflict if request is a prepare or a decider's part, and meets a lock or a
  // deadline at or before time_ms.
  [[nodiscard]] std::optional<Evaluation> find_transaction_conflict(const ClientRequest& request,
                                                                    BoundOperations bound,
                                                                    std::int64_t time_ms) const;
  // Precondition: request.id is new, and evaluation is that of the latest state.
  void append_write(const ClientRequest& request, Operations operations,
                    const Evaluation& evaluation, bool is_replay, bool locks_only_fields = false);
  // Precondition: the latest state has the transaction's lock. For a commit, the cache has the
  // fields that it adds to.
  void execute_decision(const ClientRequest& decision);
  void append_entry(const Entry& entry);
  // R7: the client has closed. Only this leader knows that, so a failover leaves it to expire.
  void add_closed_client(const ClientId& client);
  // Appends an entry that expires the oldest of them, if they closed at least retention ago.
  void expire_closed_clients(Duration retention);
  // Call after the committed entries have been applied, and before the log is trimmed.
  void release_entries();

  // An unassigned deadline counts as none. Precondition: the record's deadline cell is loaded.
  [[nodiscard]] std::optional<std::int64_t> get_deadline(const Record& record,
                                                         ReadPoint point = {}) const {
    return find_assigned_deadline(versions_, record, point);
  }
  // X8: returns nothing unless the record's deadline is unassigned. The precondition is the same.
  [[nodiscard]] std::optional<std::int64_t> find_key_time_to_live(const Record& record) const {
    if (latest_.get_split().has_moved_key(record.get_key())) [[unlikely]] {
      return std::nullopt;  // The child's leader finds it.
    }
    return find_unassigned_time_to_live(record.get_key(), read_deadline_cell(versions_, record));
  }
  // Queues the record if its deadline is unassigned, which an earlier leader may have left.
  void queue_unassigned_key(const Record& record) {
    if (find_key_time_to_live(record)) {
      unassigned_keys_.add_key(record.get_key());
    }
  }
  // Returns a transaction that has locked any part of the record, or null.
  [[nodiscard]] const TransactionId* find_lock(const Record& record) const;
  // True if the record's deadline has certainly passed, and neither a lock nor a split prevents its
  // deletion.
  [[nodiscard]] bool is_expired(const Record& record) const;
  // Appends the next step of an expired record's deletion, unless the previous step is pending, or
  // the write rate delays it (B8). The caller tries again after each commit and tick.
  [[nodiscard]] ExpiryStep expire_record(Record& record);

 private:
  struct ExpiryProgress {
    std::string next_name;
    LogIndex step_index = 0;
    std::size_t unpaid_work = 0;
  };

  // If a failover lost a pending promotion, F2 would skip the writes that completed after it.
  [[nodiscard]] bool has_pending_role() const {
    return latest_.get_role_index() > raft_.get_commit_index();
  }
  void add_pending_entry(const Entry& entry, std::string_view stored_entry, LogIndex index);
  std::string_view encode_detail(const auto& detail);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  const Log& log_;
  RaftLeader& leader_;
  const ShardState& state_;
  const CellIntegrity& integrity_;
  CellCache& cache_;
  ControlState latest_;
  PendingVersions versions_;
  PendingAdditions pending_additions_;  // Of the locks in latest_.
  LogIndex prefix_release_index_ = 0;
  Reservation pending_entries_;
  Reservation pinned_memory_;                                  // Of versions_.
  Reservation client_table_;                                   // Of latest_.
  std::deque<std::pair<Instant, ClientId>> closed_clients_;    // Sorted by the time of closing.
  std::map<std::string, ExpiryProgress> unfinished_expiries_;  // By key.
  UnassignedKeys unassigned_keys_{environment_.cluster_clock};
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv
