#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "execution/control_state.h"
#include "execution/evaluator.h"
#include "execution/pending_versions.h"
#include "replication/election.h"
#include "replication/replica.h"
#include "replication/write_intents.h"

namespace tandemkv {

// A leader's latest state: the committed state plus every pending entry. It turns requests into
// entries. Functions that take a request use host.operations and host.records.
class Executor {
 public:
  Executor(ReplicaHost& host, Replica& replica);
  ~Executor();

  [[nodiscard]] const ControlState& get_latest() const { return latest_; }
  [[nodiscard]] const PendingVersions& get_versions() const { return versions_; }
  [[nodiscard]] std::size_t get_pending_bytes() const { return pending_bytes_; }
  WriteIntents& get_write_intents() { return write_intents_; }

  // Fills host.records. Returns true if they are complete and have the values that are read.
  bool find_records();
  // Pins records, loads those that lack a value, and then calls callback. It may call it at once.
  // It never does once the executor is destroyed. No record of a diverged replica counts as loaded.
  void load_records(const std::vector<Record*>& records, RecordPins& pins, LoadCallback callback);

  Evaluation evaluate_operations(std::int64_t time_ms, ReadPoint point = {},
                                 bool is_replay = false);
  // Evaluates a write or a prepare. Precondition: it conflicts with no lock, and no deadline of its
  // records is at or before time_ms, unless it is a prepare or a decider's part, which then fail
  // with Conflict.
  Evaluation evaluate_write(const ClientRequest& request, std::int64_t time_ms, bool is_replay);
  // Precondition: request.id is new, and evaluation is that of the preceding evaluate_write.
  void append_write(const ClientRequest& request, const Evaluation& evaluation, bool is_replay);
  void execute_decision(const TransactionId& transaction, bool is_commit);
  // Precondition: the record is complete.
  [[nodiscard]] std::optional<std::int64_t> get_deadline(const Record& record,
                                                         ReadPoint point = {}) const;
  // Returns the lowest deadline of host.records.
  [[nodiscard]] std::optional<std::int64_t> find_first_deadline() const;
  // True if one of host.records has a deadline at or before time_ms.
  [[nodiscard]] bool follows_deadline(std::int64_t time_ms) const;
  // Returns a transaction that has locked any part of the record, or null.
  [[nodiscard]] const TransactionId* find_lock(const Record& record) const;
  // True if the record's deadline has certainly passed, and no lock delays its expiry.
  [[nodiscard]] bool is_overdue(const Record& record) const;
  // Appends the next step of an overdue record's expiry, unless the previous step is pending.
  // Returns true after the last step, which is the only one for a record of usual size.
  [[nodiscard]] bool expire_record(Record& record);
  void append_entry(const Entry& entry);

  // Call before the log is trimmed.
  void release_entries(LogIndex old_commit_index);

 private:
  struct ExpiryProgress {
    std::string next_name;
    LogIndex step_index = 0;
  };

  void add_pending_entry(const Entry& entry, std::string_view stored_entry, LogIndex index);
  std::string_view encode_detail(const auto& detail);

  ReplicaHost& host_;
  Replica& replica_;
  ShardState& state_;
  ControlState latest_;
  PendingVersions versions_;
  WriteIntents write_intents_;
  std::map<std::string, ExpiryProgress> unfinished_expiries_;  // By key.
  std::size_t pending_bytes_ = 0;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv
