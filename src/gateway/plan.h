#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/session_token.h"
#include "common/types.h"
#include "gateway/resp_writer.h"
#include "tandemkv/reply.h"
#include "tandemkv/request.h"

namespace tandemkv::gateway {

struct Procedure;

// The results of one plan's operations.
using Results = std::span<const OperationResult>;
using ReplyFormatter = std::function<void(Results, RespWriter&)>;

// The reply for a request that fails at one of its conditions.
struct FailureRule {
  std::size_t operation_index = 0;
  std::string_view false_error;    // If the condition is false. Empty: the reply is the integer 0.
  std::string_view invalid_error;  // If the field has the wrong type for the condition.
  std::size_t ordinal = 0;         // If not 0, it is appended to the error.
};

// A PUBLISH. See store_receiver_counts.
struct Publication {
  std::string topic;
  std::optional<std::int64_t> receiver_count;  // If unset, the reply has the present one.
};

// Makes a Plan copyable.
struct EncodedReply : ByteBuffer {
  EncodedReply() = default;
  EncodedReply(const EncodedReply& other) : ByteBuffer() { append_bytes(other.get_view()); }
  EncodedReply(EncodedReply&&) = default;
  EncodedReply& operator=(EncodedReply&&) = default;
};

// One command, or one MULTI block, translated into what the connection must do and reply.
// It refers to no input buffer, and is independent of the stored data.
struct Plan {
  enum class Action : std::uint8_t {
    WriteReply,     // Writes encoded_reply.
    SubmitRequest,  // Submits request, then calls format_reply.
    FlushSession,   // Waits for the session's writes and fence_round, then calls format_reply.
    RunProcedure,   // Runs procedure, which returns the reply.
    Close,          // Writes encoded_reply and closes the connection.
  };

  explicit Plan(Consistency consistency) : request(consistency) {}

  [[nodiscard]] bool is_causal() const { return request.get_consistency() == Consistency::Causal; }
  [[nodiscard]] bool uses_session() const {
    return action != Action::WriteReply && action != Action::Close;
  }
  [[nodiscard]] bool is_plain_write() const { return has_mutation && !has_idempotency_key; }
  [[nodiscard]] bool affects_later_writes() const { return is_watch || selected_database; }

  void set_legacy_plan(Plan plan) {
    byte_count += sizeof(Plan) + plan.byte_count;
    legacy_plan = std::make_shared<Plan>(std::move(plan));
  }

  // Returns the reply text for an error that prevents all effects of the plan.
  [[nodiscard]] std::string format_error(std::string_view error) const;
  void write_success(Results results, RespWriter& writer) const;
  // Precondition: !reply.is_ok().
  void write_failure(const Reply& reply, RespWriter& writer) const;

  Action action = Action::WriteReply;
  Protocol protocol = Protocol::Resp2;
  EncodedReply encoded_reply;
  Request request;
  std::size_t operation_count = 0;
  std::size_t byte_count = 0;  // Of request and encoded_reply, as translated.
  ReplyFormatter format_reply;
  std::vector<FailureRule> failure_rules;
  std::shared_ptr<Procedure> procedure;
  // As release 0.3.3 translated it, if that differs. An outcome which that release has stored has
  // the fingerprint and the results of this plan, so it answers the repeats.
  std::shared_ptr<Plan> legacy_plan;
  std::vector<std::shared_ptr<Publication>> publications;
  ShardId shard{};                // Of the first operation.
  std::uint64_t fence_round = 0;  // The first that covers a flush. 0 if it needs none.
  bool spans_shards = false;
  bool has_mutation = false;
  bool is_watch = false;
  // Of SESSION IMPORT, whose flush waits for no indeterminate write.
  std::optional<SessionToken> imported_token;
  bool is_multi_block = false;
  bool has_idempotency_key = false;
  bool refuses_repeat = false;           // APPLY ID key NX: a repeat of a success gets DUPLICATE.
  std::optional<int> selected_database;  // By a block, for the commands that follow its success.

  // Set by the connection, or for a transient failure, by the translation.
  Instant arrival_time;
  std::string refusal;  // If not empty, the error that is sent instead of running the plan.
  bool needs_key_lookup = false;  // refusal holds only if request finds the idempotency key unused.
};

// Returns the error reply for a request that failed with status.
std::string format_status(const Status& status, bool has_mutation);

// Appends the idempotency keys too.
void append_operations(Request& destination, const Request& source);

// Returns the plan of a MULTI block. It is causal only if all of its requests are.
Plan combine_transaction(std::vector<Plan> plans);

}  // namespace tandemkv::gateway
