#include "gateway/record_layout.h"

#include <absl/strings/ascii.h>

#include <limits>

namespace tandemkv::gateway {

using enum OperationKind;
using IntegerLimits = std::numeric_limits<std::int64_t>;

void require_hash(Command& command, std::string_view key) {
  command.add_guard({RequireAbsent, key, content_field}, wrong_type_error);
}

void require_string(Command& command, std::string_view key) {
  command.add_conditional({RequireAbsent, key, content_field}, [&] {
    command.add_guard({RequireNoPrefix, key}, wrong_type_error);
  });
  command.add_guard({RequireAbsent, key, order_field}, wrong_type_error);
}

void require_list(Command& command, std::string_view key) {
  command.add_conditional({RequirePrefix, key}, [&] {
    command.add_guard({RequireExists, key, content_field}, wrong_type_error);
    command.add_guard({RequireExists, key, order_field}, wrong_type_error);
  });
}

std::size_t add_existence_read(Command& command, std::string_view key) {
  return command.add_conditional({RequirePrefix, key}, [&] {
    command.add_operation({GetExpiry, key});
  });
}

std::size_t add_increment(Command& command, std::string_view key, std::string_view field,
                          std::int64_t amount, std::string_view non_integer_error) {
  // Increment reports both errors as InvalidArgument. This condition tells them apart.
  const Operation has_room =
      amount < 0 ? Operation{RequireAtLeast, key, field, {}, IntegerLimits::min() - amount}
                 : Operation{RequireAtMost, key, field, {}, IntegerLimits::max() - amount};
  command.add_guard(has_room, "ERR increment or decrement would overflow", non_integer_error);
  return command.add_operation({Increment, key, field, {}, amount});
}

bool can_write_whole_record(const Command& command) {
  return !command.plan.is_causal() || command.environment.config.strong_only_fields.empty();
}

void add_deadline_removal(Command& command, std::string_view key) {
  if (can_write_whole_record(command)) {
    command.add_operation({ExpireAt, key});
  } else {
    command.add_guard({RequireExpiryAtLeast, key, {}, {}, IntegerLimits::max()},
                      "ERR a causal command cannot remove an expiry deadline in a cluster with "
                      "strong_only_fields; use the STRONG prefix");
  }
}

std::int64_t parse_deadline(Command& command, std::string_view text, TimeFormat format,
                            bool requires_positive) {
  const std::int64_t amount = command.parse_integer_argument(text);
  std::int64_t deadline_ms = 0;
  if ((requires_positive && amount <= 0) ||
      __builtin_mul_overflow(amount, format.unit_ms, &deadline_ms) ||
      __builtin_add_overflow(deadline_ms,
                             format.is_absolute ? 0 : command.environment.clock.get_wall_time_ms(),
                             &deadline_ms) ||
      deadline_ms == IntegerLimits::max() || deadline_ms == IntegerLimits::min()) {
    command.set_error(fmt::format("ERR invalid expire time in '{}' command",
                                  absl::AsciiStrToLower(std::string(command.arguments[0]))));
    return 0;
  }
  return deadline_ms;
}

void add_deadline(Command& command, std::string_view key, std::int64_t deadline_ms) {
  command.add_operation(deadline_ms <= command.environment.clock.get_wall_time_ms()
                            ? Operation{DeleteRecord, key}
                            : Operation{ExpireAt, key, {}, {}, deadline_ms});
}

}  // namespace tandemkv::gateway
