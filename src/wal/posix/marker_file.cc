#include "wal/posix/marker_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>

#include "common/files.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {
namespace {

// The ASCII characters "TKMARK", the format version, and a zero byte for the slot index.
constexpr std::uint64_t selector_base = 0x544B4D41524B0000U | wal_format_version << 8;

}  // namespace

struct MarkerFile::Contents {
  std::atomic<std::uint64_t> selector;  // selector_base plus the index of the valid slot.
  std::array<WalMarker, 2> slots;
};

void MarkerFile::Unmapper::operator()(Contents* contents) const {
  munmap(contents, sizeof *contents);
}

Result<MarkerFile> MarkerFile::open_file(const std::filesystem::path& path) {
  const FileDescriptor file(
      open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) {
    return make_file_error("cannot open the runtime marker", path);
  }
  // Without an allocated page, a store to the mapping raises SIGBUS if the file system is full.
  std::array<char, sizeof(Contents)> bytes{};
  if (pread(file.get_number(), bytes.data(), bytes.size(), 0) < 0 ||
      pwrite(file.get_number(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) {
    return make_file_error("cannot allocate the runtime marker", path);
  }
  void* const address =
      mmap(nullptr, sizeof(Contents), PROT_READ | PROT_WRITE, MAP_SHARED, file.get_number(), 0);
  if (address == MAP_FAILED) {
    return make_file_error("cannot map the runtime marker", path);
  }
  return MarkerFile(static_cast<Contents*>(address));
}

std::optional<WalMarker> MarkerFile::read_marker() const {
  const std::uint64_t index = contents_->selector - selector_base;
  return index < contents_->slots.size() ? std::optional(contents_->slots[index]) : std::nullopt;
}

void MarkerFile::write_marker(const WalMarker& marker) {
  const std::uint64_t index = contents_->selector == selector_base ? 1 : 0;
  contents_->slots[index] = marker;
  contents_->selector = selector_base + index;
}

}  // namespace tandemkv
