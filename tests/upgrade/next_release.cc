// Linked with the objects of the tandemkv program, this makes a later release: it has another
// version and feature level, and every message that it sends has an added field.

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>

#include "server/version.h"
#include "wire/feature_level.h"
#include "wire/frame.h"

namespace tandemkv {

const char* get_version() { return "99.0.0"; }

// With TANDEMKV_TEST_FIRST_LEVEL, it reports the level of release 0.2.0 instead.
std::uint32_t get_feature_level() {
  static const std::uint32_t level = std::getenv("TANDEMKV_TEST_FIRST_LEVEL") != nullptr ? 1 : 4;
  return level;
}

namespace {

std::mutex partial_frames_mutex;
std::map<int, std::string> partial_frames;  // By descriptor.

// Returns the frames that bytes complete, each with the added field.
std::string extend_frames(int descriptor, std::string_view bytes) {
  // Optional fields that precede an added one must be present, and their defaults are zero bytes.
  constexpr std::size_t max_optional_field_count = 6;
  const std::string added_field = std::string(max_optional_field_count, '\0') +
                                  encode_to_string(std::string_view("added field"));
  const std::lock_guard lock(partial_frames_mutex);
  const std::string input = partial_frames[descriptor].append(bytes);
  std::string_view rest = input;
  std::string output;
  while (const std::optional<std::string_view> payload = take_frame(rest)) {
    const auto size = static_cast<std::uint32_t>(payload->size() + added_field.size());
    output.append(reinterpret_cast<const char*>(&size), sizeof size);
    output.append(*payload).append(added_field);
  }
  partial_frames[descriptor] = rest;
  return output;
}

}  // namespace
}  // namespace tandemkv

// The linker's --wrap names these.
// NOLINTBEGIN(*-reserved-identifier,readability-identifier-naming)
extern "C" ssize_t __real_send(int descriptor, const void* data, std::size_t size, int flags);

extern "C" ssize_t __wrap_send(int descriptor, const void* data, std::size_t size, int flags) {
  const std::string frames =
      tandemkv::extend_frames(descriptor, {static_cast<const char*>(data), size});
  for (std::string_view rest = frames; !rest.empty();) {
    const ssize_t byte_count = __real_send(descriptor, rest.data(), rest.size(), flags);
    if (byte_count >= 0) {
      rest.remove_prefix(byte_count);
    } else if (pollfd item{descriptor, POLLOUT}; errno != EAGAIN || ::poll(&item, 1, -1) < 0) {
      return -1;
    }
  }
  return static_cast<ssize_t>(size);
}
// NOLINTEND(*-reserved-identifier,readability-identifier-naming)
