#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "common/byte_buffer.h"
#include "common/config.h"

namespace tandemkv {

// Recycles buffers between connections, so that an idle connection holds none.
class BufferPool {
 public:
  // Gives buffer recycled capacity if it has none.
  void provide_capacity(ByteBuffer& buffer) {
    if (buffer.get_capacity() == 0 && !buffers_.empty()) {
      buffer = std::move(buffers_.back());
      buffers_.pop_back();
      pooled_bytes_ -= buffer.get_capacity();
    }
  }

  // Leaves buffer without contents and capacity.
  void reclaim_capacity(ByteBuffer& buffer) {
    ByteBuffer reclaimed = std::move(buffer);
    if (reclaimed.get_capacity() != 0 && buffers_.size() < max_buffer_count &&
        pooled_bytes_ + reclaimed.get_capacity() <= max_pooled_bytes) {
      pooled_bytes_ += reclaimed.get_capacity();
      reclaimed.clear_contents();
      buffers_.push_back(std::move(reclaimed));
    }
  }

 private:
  static constexpr std::size_t max_buffer_count = 1024;
  static constexpr std::size_t max_pooled_bytes = 16 * mebibyte;

  std::vector<ByteBuffer> buffers_;
  std::size_t pooled_bytes_ = 0;
};

}  // namespace tandemkv
