#include "common/logging.h"

#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <thread>

namespace tandemkv {
namespace {

// Bypasses stdio, whose flush at exit would wait for the stalled reader.
class OutputSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    std::ignore = ::write(STDOUT_FILENO, line.data(), line.size());
  }
  void flush_() override {}
};

}  // namespace

void start_background_logging() {
  constexpr std::size_t max_queued_line_count = 4096;
  // The thread inherits this mask, which leaves every signal to the event loop.
  sigset_t all_signals;
  sigset_t old_mask;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &old_mask);
  spdlog::init_thread_pool(max_queued_line_count, 1);
  ::pthread_sigmask(SIG_SETMASK, &old_mask, nullptr);
  // Never destroyed: the destructor would wait for the stalled reader.
  static const auto* const pool = new std::shared_ptr(spdlog::thread_pool());
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      "", std::make_shared<OutputSink>(), *pool, spdlog::async_overflow_policy::overrun_oldest));
  std::atexit(flush_log);
}

void flush_log() {
  using namespace std::chrono_literals;
  // The queue is empty once the thread has taken this flush, and so has written every line.
  spdlog::default_logger()->flush();
  const auto deadline = std::chrono::steady_clock::now() + 1s;
  const auto pool = spdlog::thread_pool();
  while (pool && pool->queue_size() > 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace tandemkv
