#include "common/files.h"

#include <array>
#include <cstdio>
#include <memory>

#include "common/atomic_file.h"
#include "common/check.h"

namespace tandemkv {
namespace {

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

}  // namespace

Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const File file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) {
    return make_file_error("cannot open", path);
  }
  std::string contents;
  std::array<char, 16384> chunk;
  while (const std::size_t byte_count = std::fread(chunk.data(), 1, chunk.size(), file.get())) {
    contents.append(chunk.data(), byte_count);
    if (contents.size() > max_bytes) {
      return make_error(ErrorCode::InvalidArgument, "{} is longer than the limit of {} bytes",
                        path.native(), max_bytes);
    }
  }
  if (std::ferror(file.get()) != 0) {
    return make_file_error("cannot read", path);
  }
  return contents;
}

Status replace_file(const std::filesystem::path& path, std::string_view contents,
                    unsigned permissions) {
  AtomicFile file(path);
  Status status = file.create_file(permissions);
  status = status.is_ok() ? file.write_bytes(contents) : status;
  return status.is_ok() ? file.publish_file() : status;
}

}  // namespace tandemkv
