#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace tandemkv {

// Turns a fuzzer's input into choices. An exhausted input yields zeros.
class FuzzInput {
 public:
  FuzzInput(const char* data, std::size_t size) : bytes_(data, size) {}

  [[nodiscard]] bool is_exhausted() const { return bytes_.empty(); }

  std::string_view take_bytes(std::size_t max_size) {
    const std::string_view bytes = bytes_.substr(0, max_size);
    bytes_.remove_prefix(bytes.size());
    return bytes;
  }

  // Precondition: limit > 0.
  std::uint64_t take_below(std::uint64_t limit) {
    std::uint64_t value = 0;
    for (const char byte : take_bytes(limit <= 256 ? 1 : limit <= 65536 ? 2 : 8)) {
      value = value << 8 | static_cast<std::uint8_t>(byte);
    }
    return value % limit;
  }

 private:
  std::string_view bytes_;
};

}  // namespace tandemkv
