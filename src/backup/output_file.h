#pragma once

#include <filesystem>
#include <string_view>

#include "common/atomic_file.h"

namespace tandemkv {

// As a path, the standard input or output.
inline constexpr std::string_view standard_stream_path = "-";

// The standard output, or a new file for its owner only, which appears in finish_file.
class OutputFile {
 public:
  explicit OutputFile(const std::filesystem::path& path)
      : file_(path), is_standard_output_(path == standard_stream_path) {}

  // This and finish_file fail if the file exists.
  Status create_file();
  Status write_bytes(std::string_view bytes);
  Status finish_file();

 private:
  AtomicFile file_;
  const bool is_standard_output_;
};

}  // namespace tandemkv
