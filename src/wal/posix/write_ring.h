#pragma once

#include <liburing.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "runtime/event_loop.h"

namespace tandemkv {

// Writes a file from the event loop through io_uring, one write at a time.
class WriteRing final : private EventLoop::DescriptorHandler {
 public:
  // Returns null where io_uring is forbidden.
  static std::unique_ptr<WriteRing> open_ring(EventLoop& loop);
  // Waits for the write in progress, whose callback does not run.
  ~WriteRing() override;

  // callback runs on the loop, with the number of written bytes or a negated errno. bytes must stay
  // valid until then.
  void start_write(int descriptor, std::uint64_t offset, std::string_view bytes,
                   std::function<void(int result)> callback);

 private:
  WriteRing(EventLoop& loop, const io_uring& ring) : loop_(loop), ring_(ring) {}
  void handle_events(int descriptor, std::uint32_t events) override;

  EventLoop& loop_;
  io_uring ring_;
  std::function<void(int)> callback_;  // Null unless a write is in progress.
};

}  // namespace tandemkv
