#include "common/check.h"

#include <array>
#include <cstdlib>

namespace tandemkv {

void fail_invariant(const char* file, int line, const char* condition, const std::string& message) {
  fmt::print(stderr, "{}:{}: invariant {} is violated: {}\n", file, line, condition, message);
  std::abort();
}

std::string_view get_error_name(ErrorCode code) {
  static constexpr std::array<std::string_view, 11> names = {
      "ok",           "condition_failed", "conflict",      "rolled_back",
      "unavailable",  "overloaded",       "indeterminate", "invalid_argument",
      "unauthorized", "io_error",         "duplicate"};
  const auto index = static_cast<std::size_t>(code);
  return index < names.size() ? names[index] : "unknown_error";
}

}  // namespace tandemkv
