#pragma once

// The rule for writes without an idempotency key.

#include <optional>
#include <string_view>
#include <utility>

#include "client/client_core.h"
#include "gateway/plan.h"
#include "gateway/strong_only_guard.h"
#include "gateway/unresolved_writes.h"

namespace tandemkv::gateway {

inline constexpr std::string_view strong_only_message =
    "a write that can change a strong-only field needs an idempotency key, since a client "
    "library can send it twice; send STRONG MULTI, APPLY ID <unique key>, this command and EXEC";

// The request was executed and had no effect.
inline bool is_rejected(const Reply& reply) {
  return reply.status.code == ErrorCode::ConditionFailed ||
         reply.status.code == ErrorCode::InvalidArgument;
}

// The request had no effect, and may succeed later.
inline bool is_transient(const Reply& reply) {
  return reply.status.code == ErrorCode::Conflict || reply.status.code == ErrorCode::Unavailable ||
         reply.status.code == ErrorCode::Overloaded;
}

// Turns reply into that of the request without its first guard_size operations.
inline void remove_guard_results(Reply& reply, std::size_t guard_size) {
  if (reply.is_ok()) {
    reply.results.erase(reply.results.begin(),
                        reply.results.begin() + static_cast<std::ptrdiff_t>(guard_size));
  } else if (reply.failed_operation_index >= guard_size) {
    reply.failed_operation_index -= guard_size;
  } else {
    reply.failed_operation_index = max_operation_count;  // No FailureRule has it.
    if (reply.status.code == ErrorCode::ConditionFailed) {
      reply.status = {ErrorCode::InvalidArgument, std::string(strong_only_message)};
    }
  }
}

enum class RequestMode : std::uint8_t {
  Default,
  PlainWrite,    // It fails if it can change a strong-only field.
  UnlockedRead,  // See ClientCore::submit_bounded_request.
};

// callback gets nothing instead of a reply if request must be submitted again: those fields have
// changed, or it has waited for an indeterminate write.
void submit_guarded_request(const Environment& environment, const ConnectionState& state,
                            RequestNumber number, Request request, RequestMode mode,
                            auto callback) {
  ClientCore& client = environment.client;
  if (const auto session = environment.unresolved_writes.find_conflict(state, request)) {
    client.submit_flush(*session, number, [callback](Reply reply) {
      callback(reply.is_ok() ? std::nullopt : std::optional(std::move(reply)));
    });
    return;
  }
  const bool is_plain_write = mode == RequestMode::PlainWrite;
  const StrongOnlyFields& fields = client.get_strong_only_fields();
  const bool permits_reserved_keys = request.permits_reserved_keys();
  // A Redis client cannot be told of a lost write, so a causal command takes the strong path too.
  if (request.get_consistency() == Consistency::Causal && mode != RequestMode::UnlockedRead) {
    const Request causal_request = std::exchange(request, Request(Consistency::Strong));
    append_operations(request, causal_request);
  }
  const std::size_t guard_size =
      is_plain_write ? insert_strong_only_guard(request, fields.patterns) : 0;
  if (permits_reserved_keys) {
    request.permit_reserved_keys();
  }
  const std::uint64_t version_bound = is_plain_write ? fields.settings_version + 1 : 0;
  client.submit_bounded_request(
      state.session, number, std::move(request), version_bound,
      [&client, guard_size, version_bound, callback](Reply reply) {
        if (is_transient(reply) && version_bound != 0 &&
            client.get_strong_only_fields().settings_version >= version_bound) {
          callback(std::nullopt);
        } else {
          remove_guard_results(reply, guard_size);
          callback(std::move(reply));
        }
      },
      /*is_from_reader=*/state.is_read_only,
      /*is_unlocked_read=*/mode == RequestMode::UnlockedRead);
}

}  // namespace tandemkv::gateway
