#include "common/rate_limited_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>

namespace tandemkv {
namespace {

constexpr Duration line_interval = std::chrono::seconds(1);
constexpr int burst_line_count = 10;

}  // namespace

void log_warning(std::string_view message) { spdlog::warn("{}", message); }

void print_warning(std::string_view message) {
  std::fputs(fmt::format("tandemkv: warning: {}\n", message).c_str(), stderr);
}

bool RateLimitedLog::reserve_line(Instant now) {
  if (now < next_time_) {
    ++omitted_count_;
    return false;
  }
  next_time_ = std::max(next_time_, now - (burst_line_count - 1) * line_interval) + line_interval;
  return true;
}

void RateLimitedLog::emit_line(std::string line) {
  if (omitted_count_ > 0) {
    line += fmt::format(" ({} similar lines were omitted)", std::exchange(omitted_count_, 0));
  }
  handler_(line);
}

}  // namespace tandemkv
