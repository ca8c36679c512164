#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>

namespace tandemkv {

// The bit depends on offset, so a second call restores the file. Throws on failure.
inline void flip_bit(const std::filesystem::path& path, std::uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  const auto position = static_cast<std::streamoff>(offset);
  const int byte = file.seekg(position).get();
  file.seekp(position).put(static_cast<char>(byte ^ (1 << offset % 8)));
}

}  // namespace tandemkv
