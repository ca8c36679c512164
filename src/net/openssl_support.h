#pragma once

#include <openssl/err.h>

#include <memory>
#include <string_view>

#include "common/check.h"

namespace tandemkv {

template <auto free_object>
struct OpensslDeleter {
  void operator()(auto* object) const { free_object(object); }
};

template <typename Object, auto free_object>
using OpensslPointer = std::unique_ptr<Object, OpensslDeleter<free_object>>;

// Returns "ACTION: " and the first error of this thread's OpenSSL error queue, which it clears.
inline Status take_openssl_error(ErrorCode code, std::string_view action) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return make_error(code, "{}: {}", action, reason != nullptr ? reason : "no further detail");
}

}  // namespace tandemkv
