#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "common/prefetch.h"
#include "net/datagram/packet.h"

namespace tandemkv {

// The bytes that a stream has sent, until they are acknowledged.
class SendBuffer {
 public:
  // Contents up to this size take no more capacity than that.
  static constexpr std::size_t max_small_bytes = 2 * max_packet_bytes;

  [[nodiscard]] std::string_view get_view() const { return {data_.get() + start_, get_size()}; }
  [[nodiscard]] std::size_t get_size() const { return end_ - start_; }
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  // The next packet mostly acknowledges all contents, so its reply is copied to the start.
  void prefetch_start() const { prefetch_bytes(data_.get(), 128); }

  void append_bytes(std::string_view bytes) {
    if (bytes.size() > capacity_ - end_) {
      make_room(get_size() + bytes.size());
    }
    std::copy_n(bytes.data(), bytes.size(), data_.get() + end_);
    end_ += bytes.size();
  }
  // Keeps the capacity for a usual request or reply, which then needs no allocation.
  void remove_prefix(std::size_t byte_count) {
    if ((start_ += byte_count) < end_) {
      return;
    }
    start_ = end_ = 0;
    if (capacity_ > max_kept_bytes) {
      *this = {};
    }
  }

 private:
  static constexpr std::size_t min_capacity = 256;
  static constexpr std::size_t max_kept_bytes = 1024;

  void make_room(std::size_t size) {
    const std::string_view contents = get_view();
    const std::size_t capacity =
        size <= max_small_bytes ? std::clamp(2 * size, min_capacity, max_small_bytes) : 2 * size;
    auto data = std::make_unique_for_overwrite<char[]>(capacity);
    std::copy_n(contents.data(), contents.size(), data.get());
    data_ = std::move(data);
    capacity_ = capacity;
    start_ = 0;
    end_ = contents.size();
  }

  std::unique_ptr<char[]> data_;
  std::uint32_t capacity_ = 0;
  std::uint32_t start_ = 0;
  std::uint32_t end_ = 0;
};

}  // namespace tandemkv
