#include "net/spill_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <string>

#include "common/config.h"
#include "net/socket.h"

namespace tandemkv {

Status SpillFile::append_bytes(std::string_view bytes) {
  if (!file_.is_open()) {
    // /tmp is often a file system in memory.
    const char* const directory = ::secure_getenv("TMPDIR");
    std::string path =
        std::string(directory != nullptr ? directory : "/var/tmp") + "/tandemkv-output-XXXXXX";
    file_ = FileDescriptor(::mkostemp(path.data(), O_CLOEXEC));
    if (const int error_number = errno; !file_.is_open()) {
      return make_socket_error("cannot create " + path, error_number);
    }
    ::unlink(path.c_str());
  }
  // A file that is appended to as fast as it is sent would otherwise grow without limit.
  ::fallocate(file_.get_number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
              static_cast<off_t>(sent_bytes_));
  for (std::size_t offset = 0; offset < bytes.size();) {
    const ssize_t byte_count = ::pwrite(file_.get_number(), bytes.data() + offset,
                                        bytes.size() - offset, static_cast<off_t>(size_ + offset));
    if (byte_count < 0) {
      Status status = make_socket_error("cannot write a temporary file", errno);
      if (size_ == 0) {
        file_ = {};
      }
      return status;
    }
    offset += byte_count;
  }
  size_ += bytes.size();
  return {};
}

bool SpillFile::send_bytes(const FileDescriptor& socket) {
  std::array<char, 64 * kibibyte> buffer{};
  bool is_ok = true;
  while (is_ok && sent_bytes_ < size_) {
    const ssize_t read_bytes =
        ::pread(file_.get_number(), buffer.data(), std::min(buffer.size(), get_unsent_bytes()),
                static_cast<off_t>(sent_bytes_));
    const ssize_t byte_count =
        read_bytes > 0 ? ::send(socket.get_number(), buffer.data(), read_bytes, MSG_NOSIGNAL) : 0;
    if (byte_count < 0 && errno == EAGAIN) {
      return true;
    }
    is_ok = byte_count > 0;
    sent_bytes_ += is_ok ? byte_count : 0;
  }
  *this = {};
  return is_ok;
}

}  // namespace tandemkv
