#pragma once

#include <map>
#include <optional>
#include <string>

#include "gateway/cluster_time.h"
#include "gateway/procedure.h"
#include "gateway/record_lease.h"
#include "gateway/resp_value.h"

namespace tandemkv::gateway {

// One attempt to run commands atomically, each of which may depend on the replies to those before.
// Every command is previewed (G3) on top of the attempt's earlier writes. At the end, one request
// applies the writes if no record that was read has a new version (G1).
class Transaction {
 public:
  // Thrown when a record that the attempt has read has changed.
  struct VersionConflict {
    std::string key;
    Words used_keys;  // Of all records that the attempt has read or written.
  };

  // Thrown when the attempt could remove an item that belongs to a blocked pop.
  struct UnservedPops {
    Words keys;
  };

  // plan must outlive this object.
  Transaction(ProcedureContext& context, const Plan& plan);

  // These return the encoded reply. After an error reply, the command has had no effect. They throw
  // CommandError only if the whole transaction must fail.
  Task<std::string> run_plan(const Plan& plan);
  Task<std::string> run_words(Words words, ConnectionState& state, bool is_read_only = false);
  // These take the keys of records. They return the reply in RESP2, and throw CommandError if it is
  // an error. translate is a handler, which may build what no Redis command can express.
  Task<RespValue> run_handler(Arguments arguments, const std::function<void(Command&)>& translate);
  Task<RespValue> run_command(Words words);
  template <typename... Word>
  Task<RespValue> run_command(const char* name, const Word&... words) {
    return run_command(Words{name, std::string(words)...});
  }

  // Returns the keys of the records that the attempt has written so far, in ascending order.
  [[nodiscard]] Words list_written_keys() const {
    Words keys;
    for (const auto& [key, access] : accesses_) {
      if (access.operation_count > 0) {
        keys.push_back(key);
      }
    }
    return keys;
  }

  // Returns the cluster time. Transactions with the same first key get increasing values, in the
  // order of their commits.
  Task<ClusterTime::UnixTime> read_time();

  // A command tests only its own records, so the replies so far may be from different states.
  // Throws VersionConflict unless they are from one.
  Task<> validate_reads();
  void require_version(const std::string& key, const std::string& version);
  // Keeps the first kept_count operations.
  void discard_writes(std::size_t kept_count = 0);
  // Applies the writes together with the operations of claim. Returns false, with no effect, if a
  // condition of claim is false. The caller holds reply_bytes meanwhile.
  Task<bool> commit_writes(Request claim, const RecordLease& lease, std::size_t reply_bytes);

  ProcedureContext& context;

 private:
  struct Access {
    std::string version;  // Empty until a reply depends on the record.
    Request writes;
    std::size_t operation_count = 0;  // Of writes.
    bool may_set_time_to_live = false;
  };
  using Accesses = std::map<std::string, Access, std::less<>>;
  // The results of GetExpiry at the end of a preview.
  using Deadlines = std::vector<std::pair<Access*, std::optional<std::int64_t>>>;

  [[noreturn]] void throw_conflict(std::string_view key) const;
  // Adds a condition for each record that was read, and returns their keys.
  std::vector<std::string_view> add_version_conditions(Request& request,
                                                       std::int64_t lease_id) const;
  Task<Reply> preview_request(const Request& request, Deadlines& deadlines);
  void add_writes(const Plan& plan, Results results);
  static void store_deadlines(const Deadlines& deadlines);

  const Plan& plan_;
  Accesses accesses_;  // By key.
  std::size_t read_record_count_ = 0;
  std::vector<Access*> write_order_;  // One item for each operation of the writes.
  bool is_validated_ = true;  // The last preview has read all of those records at one instant.
  std::optional<ClusterTime::Sample> time_sample_;
  Instant last_time_read_;
  Reservation reservation_;  // Of the writes.
};

// Runs the body of plan's procedure until an attempt commits, and returns the encoded reply. keys
// are those that it probably writes. No attempt but the first starts after deadline.
Task<std::string> run_attempts(ProcedureContext& context, const Plan& plan, const Words& keys,
                               Instant deadline);
// The same, after the gateway's earlier commands on the procedure's keys.
Task<std::string> run_transaction(ProcedureContext& context, const Plan& plan);

}  // namespace tandemkv::gateway
