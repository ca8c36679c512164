#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <memory>
#include <string_view>
#include <utility>

#include "common/yield_point.h"

namespace tandemkv {

// A growable byte array whose spare capacity is writable and never zero-filled.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  ByteBuffer(ByteBuffer&& other) noexcept { *this = std::move(other); }
  ByteBuffer& operator=(ByteBuffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  [[nodiscard]] char* get_data() const { return data_.get(); }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  [[nodiscard]] bool is_empty() const { return size_ == 0; }
  [[nodiscard]] std::string_view get_view() const { return {data_.get(), size_}; }

  // Returns the end of the contents, with room for byte_count more bytes behind it.
  char* reserve_tail(std::size_t byte_count) {
    if (capacity_ - size_ < byte_count) [[unlikely]] {
      grow_capacity(size_ + byte_count);
    }
    return data_.get() + size_;
  }
  // Precondition: size <= get_capacity().
  void set_size(std::size_t size) { size_ = size; }
  void clear_contents() { size_ = 0; }

  void append_bytes(std::string_view bytes) {
    std::copy_n(bytes.data(), bytes.size(), reserve_tail(bytes.size()));
    size_ += bytes.size();
  }
  void append_byte(char byte) {
    *reserve_tail(1) = byte;
    ++size_;
  }

 private:
  [[gnu::noinline]] void grow_capacity(std::size_t min_capacity) {
    capacity_ = std::max({min_capacity, capacity_ * 2, std::size_t{64}});
    auto data = std::make_unique_for_overwrite<char[]>(capacity_);
    // In pieces, so that a background thread returns the event loop's core meanwhile.
    constexpr std::size_t piece_bytes = 64 * 1024;
    for (std::size_t offset = 0; offset < size_; offset += piece_bytes) {
      if (offset > 0) {
        yield_for_bytes(piece_bytes);
      }
      std::copy_n(data_.get() + offset, std::min(piece_bytes, size_ - offset), data.get() + offset);
    }
    data_ = std::move(data);
  }

  std::unique_ptr<char[]> data_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace tandemkv
