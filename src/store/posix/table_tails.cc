#include "store/posix/table_tails.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <set>
#include <string>

#include "common/keys.h"
#include "runtime/file_descriptor.h"
#include "store/posix/table_layout.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view copy_extension = ".tail";

// A copy is the checksum of an encoded Tail, and then that encoding as bytes.
struct Tail {
  std::uint64_t offset = 0;
  std::string bytes;

  static void visit_fields(auto& self, auto& visit) { visit(self.offset, self.bytes); }
};

fs::path get_copy_path(fs::path table_path) { return table_path.replace_extension(copy_extension); }

// Returns an empty string after an error.
std::string read_from_offset(const fs::path& path, std::uint64_t offset) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto start = static_cast<off_t>(offset);
  std::string bytes(std::max<off_t>(lseek(file.get_number(), 0, SEEK_END) - start, 0), '\0');
  if (pread(file.get_number(), bytes.data(), bytes.size(), start) != std::ssize(bytes)) {
    bytes.clear();
  }
  return bytes;
}

bool write_at_offset(const fs::path& path, int flags, std::uint64_t offset,
                     std::string_view bytes) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, 0600));
  return pwrite(file.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) ==
         std::ssize(bytes);
}

std::optional<Tail> read_copy(const fs::path& path) {
  const std::string contents = read_from_offset(path, 0);
  std::uint64_t checksum = 0;
  std::string_view encoded;
  if (Tail tail; decode_fields(contents, checksum, encoded) && checksum == hash_bytes(encoded) &&
                 decode_fields(encoded, tail)) {
    return tail;
  }
  return std::nullopt;
}

std::set<fs::path> list_copies(const fs::path& directory) {
  std::set<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().extension() == copy_extension) {
      paths.insert(entry.path());
    }
  }
  return paths;
}

}  // namespace

void copy_table_tail(const fs::path& table_path, const rocksdb::TableProperties& table) {
  const std::uint64_t offset = get_tail_offset(table);
  if (const Tail tail{offset, read_from_offset(table_path, offset)}; !tail.bytes.empty()) {
    const std::string encoded = encode_to_string(tail);
    write_at_offset(get_copy_path(table_path), O_TRUNC, 0,
                    encode_to_string(hash_bytes(encoded), encoded));
  }
}

void remove_tail_copy(const fs::path& table_path) {
  std::error_code ignored_error;
  remove(get_copy_path(table_path), ignored_error);
}

void update_tail_copies(const fs::path& directory,
                        const rocksdb::TablePropertiesCollection& tables) {
  std::set<fs::path> unused_paths = list_copies(directory);
  for (const auto& [table_path, table] : tables) {
    const fs::path path = get_copy_path(directory / fs::path(table_path).filename());
    // A power loss leaves a recent copy empty.
    if (unused_paths.erase(path) == 0 || fs::is_empty(path)) {
      copy_table_tail(table_path, *table);
    }
  }
  std::ranges::for_each(unused_paths, remove_tail_copy);
}

bool restore_table_tails(const fs::path& directory) {
  bool has_restored = false;
  for (const fs::path& path : list_copies(directory)) {
    const fs::path table_path = fs::path(path).replace_extension(".sst");
    if (const std::optional<Tail> tail = read_copy(path);
        tail && read_from_offset(table_path, tail->offset) != tail->bytes &&
        write_at_offset(table_path, O_SYNC, tail->offset, tail->bytes)) {
      spdlog::error("the table file {} was damaged; restored its tail from a copy",
                    table_path.native());
      resize_file(table_path, tail->offset + tail->bytes.size());
      has_restored = true;
    }
  }
  return has_restored;
}

}  // namespace tandemkv
