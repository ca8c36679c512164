#include "common/files.h"

#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <system_error>

#include "common/check.h"

namespace tandemkv {
namespace {

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

}  // namespace

Status make_file_error(std::string_view action, const std::filesystem::path& path) {
  const std::string reason = std::generic_category().message(errno);
  return make_error(ErrorCode::IoError, "{} {}: {}", action, path.native(), reason);
}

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

Status publish_file(std::FILE* file, const std::filesystem::path& temporary_path,
                    const std::filesystem::path& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(
      ::opendir(path.has_parent_path() ? path.parent_path().c_str() : "."), ::closedir);
  return directory && std::fflush(file) == 0 && ::fsync(::fileno(file)) == 0 &&
                 std::rename(temporary_path.c_str(), path.c_str()) == 0 &&
                 ::fsync(::dirfd(directory.get())) == 0
             ? Status()
             : make_file_error("cannot write", path);
}

Status replace_file(const std::filesystem::path& path, std::string_view contents,
                    unsigned permissions) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const int descriptor = ::mkstemp(temporary_path.data());
  if (descriptor < 0) {
    return make_file_error("cannot create", path);
  }
  const File file(::fdopen(descriptor, "w"), std::fclose);
  const bool is_written =
      file && ::fchmod(descriptor, permissions) == 0 &&
      std::fwrite(contents.data(), 1, contents.size(), file.get()) == contents.size();
  Status status = is_written ? publish_file(file.get(), temporary_path, path)
                             : make_file_error("cannot write", path);
  if (!status.is_ok()) {
    ::unlink(temporary_path.c_str());
  }
  return status;
}

}  // namespace tandemkv
