#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "raft/raft_leader.h"
#include "shard/shard_state.h"
#include "shard/write_intents.h"

namespace tandemkv {

// Operations and the record of each, which is complete and has the values that they read.
struct BoundOperations {
  Operations operations;
  std::span<Record* const> records;
};

// A leader's latest state: the committed state plus every pending entry. It turns requests into
// entries.
class Executor {
 public:
  // Precondition: state has applied every committed entry.
  Executor(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
           const ShardState& state);

  [[nodiscard]] const ControlState& get_latest() const { return latest_; }
  [[nodiscard]] const PendingVersions& get_versions() const { return versions_; }
  [[nodiscard]] std::size_t get_pending_bytes() const { return pending_entries_.get_byte_count(); }
  WriteIntents& get_write_intents() { return write_intents_; }

  // Fills records. Returns true if they are complete and have the values that are read.
  bool find_records(Operations operations, std::vector<Record*>& records);
  // Pins records, loads those that lack a value, and then calls callback. It may call it at once.
  // It never does once the executor is destroyed. No record of a diverged replica counts as loaded.
  void load_records(const std::vector<Record*>& records, RecordPins& pins, LoadCallback callback);

  // The views in an Evaluation are valid until the next evaluation on this worker.
  Evaluation evaluate_read(BoundOperations bound, std::int64_t time_ms, ReadPoint point = {});
  // Evaluates a write or a prepare. Precondition: it conflicts with no lock, and no deadline of its
  // records is at or before time_ms, unless it is a prepare or a decider's part, which then fail
  // with Conflict.
  Evaluation evaluate_write(const ClientRequest& request, BoundOperations bound,
                            std::int64_t time_ms, bool is_replay);
  // Precondition: request.id is new, and evaluation is that of the preceding evaluate_write.
  void append_write(const ClientRequest& request, Operations operations,
                    const Evaluation& evaluation, bool is_replay);
  // Precondition: the latest state has the transaction's lock.
  void execute_decision(const TransactionId& transaction, bool is_commit);
  void append_entry(const Entry& entry);
  // Call after the committed entries have been applied, and before the log is trimmed.
  void release_entries();

  // Precondition: the record is complete.
  [[nodiscard]] std::optional<std::int64_t> get_deadline(const Record& record,
                                                         ReadPoint point = {}) const;
  [[nodiscard]] std::optional<std::int64_t> find_first_deadline(
      std::span<Record* const> records) const;
  // True if one of records has a deadline at or before time_ms.
  [[nodiscard]] bool follows_deadline(std::span<Record* const> records, std::int64_t time_ms) const;
  // Returns a transaction that has locked any part of the record, or null.
  [[nodiscard]] const TransactionId* find_lock(const Record& record) const;
  // True if the record's deadline has certainly passed, and no lock delays its deletion.
  [[nodiscard]] bool is_expired(const Record& record) const;
  // Appends the next step of an expired record's deletion, unless the previous step is pending.
  // Returns true after the last step, which is the only one for a record of usual size.
  [[nodiscard]] bool expire_record(Record& record);

 private:
  struct ExpiryProgress {
    std::string next_name;
    LogIndex step_index = 0;
  };

  void add_pending_entry(const Entry& entry, std::string_view stored_entry, LogIndex index);
  std::string_view encode_detail(const auto& detail);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  const Log& log_;
  RaftLeader& leader_;
  CellCache& cache_;
  ControlState latest_;
  PendingVersions versions_;
  Reservation pending_entries_;
  WriteIntents write_intents_;
  std::map<std::string, ExpiryProgress> unfinished_expiries_;  // By key.
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv
