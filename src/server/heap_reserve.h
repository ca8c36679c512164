#pragma once

#include <cstddef>

#include "common/config.h"
#include "runtime/event_loop.h"
#include "runtime/worker_pool.h"

namespace tandemkv {

// Gives the allocator memory that is resident and in huge pages before a growing node needs it.
// Otherwise the event loop pays for every first touch, which takes 3 to 18 us per 4 KiB on a
// virtual machine (journal/storage/memory-latency.md). A small node reserves nothing.
class HeapReserve {
 public:
  HeapReserve(EventLoop& loop, const Settings& settings);

  // used_bytes is the size of the node's cache and logs. Cheap enough for every iteration.
  void follow_usage(std::size_t used_bytes);

 private:
  const std::size_t max_bytes_;
  std::size_t reserved_bytes_ = 0;
  WorkerPool worker_;
};

}  // namespace tandemkv
