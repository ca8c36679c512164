#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>

#include "tandemkv/status.h"

namespace tandemkv {

[[noreturn]] void fail_invariant(const char* file, int line, const char* condition,
                                 const std::string& message);

template <typename... Arguments>
Status make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace tandemkv

// Terminates the process if condition is false, in every build. The rest is a fmt message.
#define CHECK_INVARIANT(condition, ...)                                                     \
  do {                                                                                      \
    if (!(condition)) [[unlikely]] {                                                        \
      ::tandemkv::fail_invariant(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                       \
  } while (false)
