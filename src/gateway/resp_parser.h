#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/request.h"
#include "tandemkv/status.h"

namespace tandemkv::gateway {

inline constexpr std::size_t max_inline_command_bytes = 65536;
inline constexpr std::size_t max_argument_count = 8 * max_operation_count;
// After a reconnection, a client library repeats all its subscriptions in one command.
inline constexpr std::size_t max_subscription_argument_count = std::size_t{1} << 20;
// Above max_request_bytes, so that a slightly oversized command does not close its connection.
inline constexpr std::size_t max_command_bytes = 2 * max_request_bytes;

// A command name and its arguments.
using Arguments = std::span<const std::string_view>;

// Parses RESP arrays of bulk strings, and inline commands.
class RespParser {
 public:
  // Returns the byte count of the first command in input, or 0 if that command is incomplete.
  // After an error the start of the next command is unknown.
  Result<std::size_t> parse_command(std::string_view input);
  // Empty for a blank line. Valid while input is, until the next parse_command.
  [[nodiscard]] Arguments get_arguments() const { return arguments_; }
  // After an incomplete command, an estimate of its size. It exceeds the size of the input.
  [[nodiscard]] std::size_t get_expected_bytes() const { return expected_bytes_; }

 private:
  Result<std::size_t> parse_array(std::string_view input);
  Result<std::size_t> parse_inline(std::string_view input);

  std::vector<std::string_view> arguments_;
  std::vector<std::string> inline_words_;
  std::size_t expected_bytes_ = 0;
};

// Compares ASCII text without regard to case.
bool is_keyword(std::string_view argument, std::string_view keyword);

}  // namespace tandemkv::gateway
