// Nodes have no such increment, so these commands read and then write. As in Redis, they compute
// with long double.

#include <absl/strings/ascii.h>

#include <cerrno>
#include <cmath>
#include <cstdio>
#include <cstdlib>

#include "gateway/command_table.h"
#include "gateway/transaction.h"

namespace tandemkv::gateway {
namespace {

constexpr std::size_t max_text_bytes = 5 * kibibyte;  // Holds every long double.

// Accepts the infinities, but not NaN.
long double require_float(const std::string& text, std::string_view error = float_error) {
  if (!text.empty() && text.size() < max_text_bytes && !absl::ascii_isspace(text[0])) {
    char* end = nullptr;
    errno = 0;
    const long double value = std::strtold(text.c_str(), &end);
    if (end == text.c_str() + text.size() && errno == 0 && !std::isnan(value)) {
      return value;
    }
  }
  throw CommandError{std::string(error)};
}

// A native client may have stored a list or a set, whose reply is an array or an integer.
long double require_stored_float(const RespValue& value, std::string_view error = float_error) {
  return value.is_null()
             ? 0
             : require_float(value.type == RespValue::Type::Bulk ? value.text : "", error);
}

std::string format_sum(long double sum) {
  if (!std::isfinite(sum)) {
    throw CommandError{"ERR increment would produce NaN or Infinity"};
  }
  // fmt 9 prints too many digits of a value below the precision.
  std::string text(max_text_bytes, '\0');
  text.resize(std::snprintf(text.data(), text.size(), "%.17Lf", sum));
  text.erase(text.find_last_not_of('0') + 1);
  text.erase(text.find_last_not_of('.') + 1);
  return text == "-0" ? "0" : text;
}

Task<> increment_string(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const RespValue value = co_await transaction.run_command("get", arguments[1]);
  const std::string sum = format_sum(require_stored_float(value) + require_float(arguments[2]));
  co_await transaction.run_command("set", arguments[1], sum, "keepttl");
  writer.write_bulk(sum);
}

Task<> increment_field(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const long double amount = require_float(arguments[3]);
  if (std::isinf(amount)) {
    throw CommandError{"ERR value is NaN or Infinity"};
  }
  const RespValue value = co_await transaction.run_command("hget", arguments[1], arguments[2]);
  constexpr std::string_view field_error = "ERR hash value is not a float";
  const std::string sum = format_sum(require_stored_float(value, field_error) + amount);
  // A native list without elements is null too.
  const RespValue result = co_await transaction.run_command(value.is_null() ? "hsetnx" : "hmset",
                                                            arguments[1], arguments[2], sum);
  if (value.is_null() && result.get_integer() == 0) {
    throw CommandError{std::string(field_error)};
  }
  writer.write_bulk(sum);
}

}  // namespace

CommandDefinitions get_float_commands() {
  using enum CommandKind;
  return {
      {"incrbyfloat", 3, Write, first_key, translate_write_procedure<increment_string>},
      {"hincrbyfloat", 4, Write, first_key, translate_write_procedure<increment_field>},
  };
}

}  // namespace tandemkv::gateway
