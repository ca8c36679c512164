#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "net/credentials.h"
#include "runtime/event_loop.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {

// Keeps a closed terminal or log pipe, or a tool that rotates logs, from ending the process.
void ignore_nonfatal_signals();

// Handles signals in iterations of the loop. It counts SIGTERM and SIGINT, and reloads credentials,
// which may be null, at SIGHUP. Create it before the process starts any thread, since threads
// inherit the signal mask. The signals stay blocked after its destruction.
class SignalWatcher final : private EventLoop::DescriptorHandler {
 public:
  explicit SignalWatcher(EventLoop& loop, std::shared_ptr<Credentials> credentials = nullptr);
  ~SignalWatcher() override;

  [[nodiscard]] std::size_t get_signal_count() const { return signal_count_; }

 private:
  void handle_events(int descriptor, std::uint32_t events) override;

  EventLoop& loop_;
  std::shared_ptr<Credentials> credentials_;
  FileDescriptor signals_;
  std::size_t signal_count_ = 0;
};

}  // namespace tandemkv
