#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "common/types.h"

namespace tandemkv {

// Receives one line of text. Servers pass it to their log, and a client to its application.
using WarningHandler = std::function<void(std::string_view message)>;

void log_warning(std::string_view message);
// Writes to standard error, since standard output belongs to the application or the command.
void print_warning(std::string_view message);

// For warnings that requests can cause: a burst of 10 lines, and then one line per second.
class RateLimitedLog {
 public:
  explicit RateLimitedLog(WarningHandler handler = log_warning) : handler_(std::move(handler)) {}

  // Calls format_line only if the line is written.
  void write_line(Instant now, const auto& format_line) {
    if (reserve_line(now)) {
      emit_line(format_line());
    }
  }

 private:
  bool reserve_line(Instant now);
  void emit_line(std::string line);

  WarningHandler handler_;
  Instant next_time_ = Instant::min();
  std::uint64_t omitted_count_ = 0;
};

}  // namespace tandemkv
