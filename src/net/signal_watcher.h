#pragma once

#include <cstddef>
#include <cstdint>

#include "net/event_loop.h"
#include "net/file_descriptor.h"

namespace tandemkv {

// Turns SIGTERM and SIGINT into iterations of the loop. Create it before the process starts any
// thread, since threads inherit the signal mask. The signals stay blocked after its destruction.
class SignalWatcher final : private EventLoop::DescriptorHandler {
 public:
  explicit SignalWatcher(EventLoop& loop);
  ~SignalWatcher() override;

  [[nodiscard]] std::size_t get_signal_count() const { return signal_count_; }

 private:
  void handle_events(int descriptor, std::uint32_t events) override;

  EventLoop& loop_;
  FileDescriptor signals_;
  std::size_t signal_count_ = 0;
};

}  // namespace tandemkv
