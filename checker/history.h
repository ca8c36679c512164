#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/notification.h"
#include "tandemkv/reply.h"
#include "tandemkv/request.h"

// What clients sent and received. docs/history-format.md specifies the meaning of every member.
namespace tandemkv::checker {

// Time on one clock that all recorders of a history share and that never goes back.
using Timestamp = std::chrono::nanoseconds;

struct SessionKey {
  std::uint64_t client = 0;  // Below 2^32 in a file. A restarted client takes a new number.
  std::uint64_t session = 0;

  auto operator<=>(const SessionKey&) const = default;
};

enum class InitialState : std::uint8_t {
  Empty,     // The records did not exist before the history.
  Distinct,  // They may have, but held no value or element that the history writes, bar integers.
  Unknown,
};

struct HistoryHeader {
  std::uint32_t shard_count = 1;
  InitialState initial_state = InitialState::Empty;
  Timestamp max_clock_error{0};               // Bound on the error of every timestamp.
  std::vector<std::uint32_t> sampled_shards;  // Empty: all shards.
  // The times order each session's submissions and the deliveries of its replies exactly.
  bool has_delivery_order = false;
  // A session may send consecutive requests as one, as the gateway does with a pipeline.
  bool has_merged_requests = false;
  // Bound on how early or late a time to live ends. Absent: a record may expire at any time.
  std::optional<Timestamp> max_expiry_error;
  // Shards have split, so only keys with one hash share a shard. All shard numbers are founding
  // ones.
  bool has_splits = false;

  [[nodiscard]] bool is_sampled(std::string_view key) const;
};

// An Operation that owns its bytes. `value` is the result of abbreviate_value.
struct RecordedOperation {
  OperationKind kind = OperationKind::Get;
  std::uint32_t skip_count = 0;
  std::int64_t integer = 0;
  std::string key;
  std::string field;
  std::string value;
};

struct Invocation {
  Timestamp time{0};  // Taken before the request is submitted.
  SessionKey session;
  RequestNumber request_number = 0;
  Consistency consistency = Consistency::Strong;
  std::vector<RecordedOperation> operations;  // Empty for a flush.
};

enum class OutcomeKind : std::uint8_t {
  Completion,  // The request's callback.
  Resolution,  // on_resolved.
  LostWrites,  // on_lost_writes.
  Export,      // The callback of an export. request_number is the last request before the export.
  Import,      // The session was created from the export with the same handoff_id.
};

// Anything that the client library told the application about one session.
struct Outcome {
  OutcomeKind kind = OutcomeKind::Completion;
  ErrorCode code = ErrorCode::Ok;
  std::uint32_t failed_operation_index = 0;
  Timestamp time{0};  // Taken in the callback or later.
  SessionKey session;
  RequestNumber request_number = 0;
  std::uint64_t handoff_id = 0;
  std::vector<OperationResult> results;  // Values and elements are results of abbreviate_value.
  std::vector<RequestNumber> lost_writes;
};

struct RecordedNotification {
  Timestamp time{0};        // Taken in the callback or later. Equal times keep the recorded order.
  SessionKey subscription;  // `session` is its number within the client.
  NotificationKind kind = NotificationKind::Changed;
  std::string key;
  std::uint64_t index = 0;
  std::vector<Change> changes;  // Values are results of abbreviate_value.
};

struct ClientCrash {
  Timestamp time{0};
  std::uint64_t client = 0;
};

// Throughout [start_time, end_time], a majority of the shard's replicas ran no code.
struct MajorityLoss {
  Timestamp start_time{0};
  Timestamp end_time{0};
  std::optional<std::uint32_t> shard;  // Absent: every shard.
};

// The order within each vector has no meaning.
struct History {
  HistoryHeader header;
  std::vector<Invocation> invocations;
  std::vector<Outcome> outcomes;
  std::vector<ClientCrash> client_crashes;
  std::vector<MajorityLoss> majority_losses;
  std::vector<RecordedNotification> notifications;
};

// Returns value, or "#SIZE:HASH" if it is longer than 48 bytes or starts with '#'.
std::string abbreviate_value(std::string_view value);
// Returns the byte count of the value from which abbreviate_value made abbreviated_value.
std::int64_t get_original_size(std::string_view abbreviated_value);

}  // namespace tandemkv::checker
