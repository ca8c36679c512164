#pragma once

// For tests of code that exits the process.

#include <gtest/gtest.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

namespace tandemkv {

// Death tests match the standard error stream.
inline void log_to_standard_error() {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
}

// Makes writes past byte_count fail, as they do on a full disk.
inline void limit_file_size(rlim_t byte_count) {
  std::signal(SIGXFSZ, SIG_IGN);
  const rlimit limit = {byte_count, byte_count};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
}

}  // namespace tandemkv
