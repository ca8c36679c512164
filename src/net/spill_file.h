#pragma once

#include <cstddef>
#include <string_view>

#include "runtime/file_descriptor.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Unsent output in a temporary file without a name, in $TMPDIR or else /var/tmp.
class SpillFile {
 public:
  [[nodiscard]] std::size_t get_unsent_bytes() const { return size_ - sent_bytes_; }
  // Appends all of bytes or nothing.
  Status append_bytes(std::string_view bytes);
  // Sends until the socket buffer is full, and closes the file once it is empty. An error discards
  // the contents and returns false.
  bool send_bytes(const FileDescriptor& socket);

 private:
  FileDescriptor file_;
  std::size_t size_ = 0;
  std::size_t sent_bytes_ = 0;
};

}  // namespace tandemkv
