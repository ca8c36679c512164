#pragma once

#include <cstdint>
#include <functional>

#include "common/check.h"
#include "common/types.h"
#include "tandemkv/client.h"
#include "tandemkv/reply.h"

namespace tandemkv {

// The moment from which the application can know a request's reply (L2).
enum class Delivery : std::uint8_t {
  AtCallback,  // The start of the request's callback.
  Deferred,    // The call of ClientCore::acknowledge_reply.
  ByHandler,   // Like Deferred, but an interrupting reply goes to the InterruptionHandler.
};

// Acknowledges the reply and passes it to the request's callback.
using InterruptionHandler = std::function<void(SessionId, const ReplyCallback&, Reply)>;

// L2: a reply which says that a write of its session is, or may be, missing. The requests that were
// submitted before its delivery may depend on that write, so they fail without being sent.
struct Interruption {
  RequestNumber number = 0;
  ErrorCode code = ErrorCode::Ok;
  // The first request that fails after this time causes a warning.
  Instant warning_time = Instant::max();

  // Returns the error of those requests. Only a loss is RolledBack, since that code makes an
  // application reload its state, which would add to an overload.
  [[nodiscard]] Status make_follower_error() const {
    const bool keeps_code = code == ErrorCode::RolledBack || code == ErrorCode::Overloaded;
    return make_error(keeps_code ? code : ErrorCode::Unavailable,
                      "the request was not applied, because it was submitted before the "
                      "application had received the {} reply to request {} of its session",
                      get_error_name(code), number);
  }
};

// Other errors, such as a false condition, are results of the request and the data, which the
// application must expect without any fault.
constexpr bool is_interrupting(ErrorCode code, bool is_write) {
  return code == ErrorCode::RolledBack ||
         (is_write && (code == ErrorCode::Conflict || code == ErrorCode::Unavailable ||
                       code == ErrorCode::Overloaded || code == ErrorCode::Indeterminate ||
                       code == ErrorCode::Unauthorized));
}

}  // namespace tandemkv
