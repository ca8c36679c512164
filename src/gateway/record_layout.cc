#include "gateway/record_layout.h"

#include <absl/strings/ascii.h>

#include <limits>

#include "common/check.h"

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
  command.add_guard({RequireAbsent, key, marker_field}, wrong_type_error);
}

std::size_t add_existence_read(Command& command, std::string_view key,
                               OperationKind deadline_read) {
  return command.add_conditional({RequirePrefix, key}, [&] {
    command.add_operation({deadline_read, key});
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

void add_deadline_removal(Command& command, std::string_view key) {
  command.add_operation({ExpireAt, key});
}

Operation make_deadline_condition(std::string_view key) {
  return {RequireExpiryAtMost, key, {}, {}, IntegerLimits::max() - 1};
}

void add_stale_deadline_removal(Command& command, std::string_view key) {
  command.add_conditional({RequireNoPrefix, key}, [&] {
    command.add_conditional(make_deadline_condition(key),
                            [&] { add_deadline_removal(command, key); });
  });
}

Deadline parse_deadline(Command& command, std::string_view text, TimeFormat format,
                        bool requires_positive) {
  // As in Redis, a time to live is invalid if its deadline could overflow.
  constexpr std::int64_t max_present_ms = std::int64_t{1} << 43;  // In the year 2248.
  const std::int64_t amount = command.parse_integer_argument(text);
  std::int64_t time_ms = 0;
  if ((requires_positive && amount <= 0) ||
      __builtin_mul_overflow(amount, format.unit_ms, &time_ms) ||
      time_ms >= IntegerLimits::max() - (format.is_absolute ? 0 : max_present_ms) ||
      time_ms == IntegerLimits::min()) {
    command.set_error(fmt::format("ERR invalid expire time in '{}' command",
                                  absl::AsciiStrToLower(std::string(command.arguments[0]))));
    return {};
  }
  return {time_ms, format.is_absolute};
}

void add_deadline(Command& command, std::string_view key, Deadline deadline) {
  const auto add_deletion = [&] { command.add_operation({DeleteRecord, key}); };
  if (deadline.time_ms <= 0) {
    add_deletion();
  } else if (deadline.is_absolute) {
    // Later commands of a transaction must not find a record whose deadline has passed.
    command.add_operation({ExpireAt, key, {}, {}, deadline.time_ms});
    command.add_conditional({RequireTimeToLiveAtMost, key}, add_deletion);
  } else {
    command.add_operation({ExpireAfter, key, {}, {}, deadline.time_ms});
  }
}

}  // namespace tandemkv::gateway
