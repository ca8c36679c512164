#include "wal/posix/marker_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>

#include "common/files.h"
#include "runtime/file_descriptor.h"
#include "runtime/system_clocks.h"

namespace tandemkv {
namespace {

// The ASCII characters "TKMARK", the format version, and a zero byte for the slot index.
constexpr std::uint64_t selector_base = 0x544B4D41524B0000U | wal_format_version << 8;

struct DirectoryEnd {
  std::atomic<std::uint64_t> key;  // The XOR of a directory id and a log id, or 0 if unused.
  std::atomic<WalPosition> position;
};
static_assert(std::atomic<WalPosition>::is_always_lock_free);

}  // namespace

struct MarkerFile::Contents {
  std::atomic<std::uint64_t> selector;  // selector_base plus the index of the valid slot.
  std::array<WalMarker, 2> slots;
  std::array<DirectoryEnd, 64> directory_ends;
  std::atomic<Duration> write_uptime;  // 0 in a file of release 0.3.3 or earlier, which ends here.
};

void MarkerFile::Unmapper::operator()(Contents* contents) const {
  munmap(contents, sizeof *contents);
}

Result<MarkerFile> MarkerFile::open_file(const std::filesystem::path& path,
                                         std::uint64_t directory_id) {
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
  return MarkerFile(static_cast<Contents*>(address), directory_id);
}

std::optional<WalMarker> MarkerFile::read_marker() const {
  const std::uint64_t index = contents_->selector - selector_base;
  return index < contents_->slots.size() ? std::optional(contents_->slots[index]) : std::nullopt;
}

// A marker without a time never expires, so a vouch does not rely on that (V10). A later time than
// the present is that of another time namespace.
Duration MarkerFile::get_age() const {
  const Duration write_uptime = contents_->write_uptime;
  const Duration age =
      write_uptime == Duration::zero() ? write_uptime : read_uptime() - write_uptime;
  return age < Duration::zero() ? Duration::max() : age;
}

std::optional<WalPosition> MarkerFile::read_directory_end(std::uint64_t log_id) const {
  const auto& ends = contents_->directory_ends;
  const auto* const end = std::ranges::find_if(
      ends, [&](const DirectoryEnd& item) { return item.key == (directory_id_ ^ log_id); });
  return end != ends.end() ? std::optional(end->position.load()) : std::nullopt;
}

void MarkerFile::write_marker(const WalMarker& marker) {
  const std::uint64_t key = directory_id_ ^ marker.durable_end.log_id;
  auto& ends = contents_->directory_ends;
  // The last element is replaced if all are in use.
  DirectoryEnd& end = *std::find_if(ends.begin(), ends.end() - 1, [&](const DirectoryEnd& item) {
    return item.key == key || item.key == 0;
  });
  if (end.key != key) {
    end.key = 0;
  }
  end.position = marker.durable_end.position;
  end.key = key;
  const std::uint64_t index = contents_->selector == selector_base ? 1 : 0;
  contents_->slots[index] = marker;
  contents_->selector = selector_base + index;
  contents_->write_uptime = read_uptime();
}

}  // namespace tandemkv
