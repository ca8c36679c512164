#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <forward_list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/config.h"
#include "common/types.h"
#include "gateway/plan.h"
#include "gateway/resp_parser.h"
#include "net/transport.h"
#include "runtime/memory_budget.h"
#include "tandemkv/client.h"

namespace tandemkv {
class ClientCore;
}  // namespace tandemkv

namespace tandemkv::gateway {

class ChannelHub;
class ClusterTime;
class ContendedRecords;
class FenceRounds;
class ProcedureTimers;
class ScriptCache;
class ScriptPool;
class UnresolvedWrites;
class WaitingPops;
class WaitQueue;

inline constexpr std::string_view missing_key_error =
    "ERR a write needs an idempotency key, since a client library can send it twice; send MULTI, "
    "APPLY ID <unique key>, this command and EXEC, or start the gateway with --at-least-once";
inline constexpr std::string_view reader_error = "NOPERM reader credentials do not permit a write";
inline constexpr std::string_view syntax_error = "ERR syntax error";
inline constexpr std::string_view integer_error = "ERR value is not an integer or out of range";
inline constexpr std::string_view float_error = "ERR value is not a valid float";
inline constexpr std::string_view standalone_error = "ERR Command not allowed inside a transaction";
inline constexpr std::string_view transaction_memory_error =
    "OOM the gateway's memory for open transactions is full";

// What all connections of one gateway share.
struct Environment {
  // Whether the shard of key has a leader that this gateway reaches.
  [[nodiscard]] bool has_ready_leader(std::string_view key) const;
  [[nodiscard]] ShardId get_key_shard(std::string_view key) const;
  [[nodiscard]] std::uint32_t get_data_shard_count() const;

  const ClusterConfig& config;
  const Clock& clock;
  ClientCore& client;
  MemoryBudget& memory_budget;
  ProcedureTimers& timers;
  WaitQueue& wait_queue;
  WaitingPops& waiting_pops;
  ContendedRecords& contended_records;
  ClusterTime& cluster_time;
  ScriptCache& script_cache;
  ScriptPool& script_pool;
  ChannelHub& channels;
  UnresolvedWrites& unresolved_writes;
  FenceRounds& fence_rounds;
  Duration request_timeout{};
  Duration script_timeout{};
  bool accepts_plain_writes = false;
  std::string run_id;
  std::uint16_t port = 0;
  std::size_t connection_count = 0;
};

// The commands after MULTI.
struct OpenTransaction {
  Consistency default_consistency = Consistency::Strong;
  int earlier_database = 0;  // A discarded block's SELECT has no effect.
  std::vector<Plan> plans;
  std::size_t operation_count = 0;
  std::size_t byte_count = 0;
  bool has_error = false;
  bool has_transient_error = false;
  std::optional<Reservation> reservation{};
};

// Returns an error if a transaction cannot have this size, or else an empty string.
std::string check_transaction_size(const MemoryBudget& budget, std::size_t operation_count,
                                   std::size_t byte_count, std::size_t overhead_bytes = 0);

struct WatchedKeys {
  Reservation reservation;
  std::map<std::string, std::string> versions;  // By key. Empty unless its WATCH has succeeded.
};

// The state of a connection that its commands change. It is updated when a command is translated.
struct ConnectionState {
  // Only commands for subscriptions are then permitted, since a message looks like a reply.
  [[nodiscard]] bool is_resp2_subscriber() const {
    return protocol == Protocol::Resp2 && !(topics.empty() && shard_topics.empty());
  }

  std::uint64_t id = 0;
  SessionId session = 0;  // Equal to id until a write is indeterminate. See UnresolvedWrites.
  ConnectionId connection{};
  std::string remote;  // The client's host. Its certificate can change at a reconnection.
  std::uint64_t first_fence_round = 0;  // The first that starts after the connection was accepted.
  Protocol protocol = Protocol::Resp2;
  Consistency default_consistency = Consistency::Strong;
  int database = 0;
  std::string name;
  std::optional<OpenTransaction> transaction;
  std::shared_ptr<WatchedKeys> watched_keys;
  std::map<std::string, Reservation> topics;  // See ChannelHub.
  std::map<std::string, Reservation> shard_topics;
  bool is_read_only = false;         // The client has reader credentials.
  bool is_session_required = false;  // The last command was a successful SESSION REQUIRE.
};

// Argument indexes of the keys, as COMMAND reports them. A negative last counts from the end.
struct KeyRange {
  int first = 0;
  int last = 0;
  int step = 0;
};

// Builds the plan of one command. After set_error, the plan is discarded and the first error is the
// reply, so a handler may continue with the placeholder that a parse function returned.
class Command {
 public:
  Command(Arguments arguments, Consistency consistency, ConnectionState& state,
          const Environment& environment)
      : arguments(arguments), state(state), environment(environment), plan(consistency) {}

  void set_error(std::string_view text);
  void set_arity_error();
  [[nodiscard]] const std::string& get_error() const { return error_; }
  std::int64_t parse_integer_argument(std::string_view text);

  // Returns a view that operations may hold.
  std::string_view store_bytes(std::string bytes) {
    return stored_bytes_.emplace_front(std::move(bytes));
  }
  // Returns the key of the record that holds key in the selected database.
  std::string_view get_record_key(std::string_view key);
  // Applies get_record_key to the arguments at the indexes of keys.
  void map_key_arguments(KeyRange keys);
  // Returns the index of operation's result.
  std::size_t add_operation(const Operation& operation);
  // If condition is false, the command has no effect. The error texts must be static.
  void add_guard(const Operation& condition, std::string_view false_error,
                 std::string_view invalid_error = {});
  // The operations that add_body adds run only if condition is true. Returns the index of the
  // condition, whose result is_skipped if it is false.
  std::size_t add_conditional(const Operation& condition, const auto& add_body) {
    const std::size_t index = add_operation(condition);
    add_body();
    operations_[index].skip_count = static_cast<std::uint32_t>(operations_.size() - index - 1);
    return index;
  }

  // For a command without operations.
  RespWriter get_writer() { return {plan.encoded_reply, state.protocol}; }
  void reply_ok() { get_writer().write_status("OK"); }
  // These set the reply of a command with operations, from the result at index.
  void reply_with_value(std::size_t index);
  void reply_with_integer(std::size_t index);  // 0 if there is no value.
  void reply_with_condition(std::size_t index);

  // A handler calls it where its plan differs from that of release 0.3.3, and builds the latter if
  // the result is true. See Plan::legacy_plan.
  bool select_legacy_form() {
    has_legacy_form = true;
    return is_legacy;
  }

  // Encodes the operations, whose views must still be valid, into plan.
  void finish_plan();

  Arguments arguments;
  ConnectionState& state;
  const Environment& environment;
  Plan plan;
  bool has_transient_error = false;  // The commands behind this one must not run (L2).
  bool follows_session_require = false;
  bool is_nested = false;  // A procedure runs it, so no fingerprint depends on its operations.
  bool has_legacy_form = false;
  bool is_legacy = false;

 private:
  absl::InlinedVector<Operation, 8> operations_;
  std::string error_;
  std::vector<std::string_view> mapped_arguments_;
  std::forward_list<std::string> stored_bytes_;
};

// Accepts the infinities, but not NaN. As in Redis, a range's bound may also be empty, which is 0,
// start with blanks, or be outside the range of double.
std::optional<double> parse_double(std::string_view text, bool is_range_bound = false);

// Writes bytes as a bulk string, a list as an array, a set as its size, and an absent field as
// null.
void write_value(const OperationResult& result, RespWriter& writer);
void write_field_value(const Field& field, RespWriter& writer);
void write_field_map(const std::vector<Field>& fields, RespWriter& writer);

}  // namespace tandemkv::gateway
