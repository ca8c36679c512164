#include "common/atomic_file.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "common/check.h"
#include "common/file_error.h"

namespace tandemkv {
namespace {

std::filesystem::path get_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

}  // namespace

AtomicFile::~AtomicFile() {
  if (has_partial_path_) {
    ::unlink(get_partial_path().c_str());
  }
}

Status AtomicFile::create_file(unsigned permissions) {
  int descriptor =
      ::access("/proc/self/fd", F_OK) == 0
          ? ::open(get_directory(path_).c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600)
          : -1;
  const bool is_named = descriptor < 0;
  if (is_named) {
    descriptor =
        ::open(get_partial_path().c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600);
  }
  file_.reset(descriptor < 0 ? nullptr : ::fdopen(descriptor, "w"));
  if (file_ && is_named && ::flock(descriptor, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return make_error(ErrorCode::IoError, "another process is writing {}", path_.native());
  }
  has_partial_path_ = file_ && is_named;
  return file_ && ::ftruncate(descriptor, 0) == 0 && ::fchmod(descriptor, permissions) == 0
             ? Status()
             : make_file_error("cannot create", path_);
}

Status AtomicFile::write_bytes(std::string_view bytes) {
  return std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) == bytes.size()
             ? Status()
             : make_file_error("cannot write", path_);
}

// Unlike rename, linkat replaces no file. The lock on a named file excludes other writers.
bool AtomicFile::link_file(bool can_replace) {
  const std::string partial_path = get_partial_path();
  if (!has_partial_path_) {
    const std::string source = fmt::format("/proc/self/fd/{}", ::fileno(file_.get()));
    if (::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, path_.c_str(), AT_SYMLINK_FOLLOW) == 0) {
      return true;
    }
    if (!can_replace) {
      return false;
    }
    ::unlink(partial_path.c_str());
    if (::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, partial_path.c_str(), AT_SYMLINK_FOLLOW) !=
        0) {
      return false;
    }
  }
  has_partial_path_ = std::rename(partial_path.c_str(), path_.c_str()) != 0;
  return !has_partial_path_;
}

Status AtomicFile::publish_file(bool can_replace) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(get_directory(path_).c_str()),
                                                      ::closedir);
  // The second sync is for the link count, which belongs to the file and was 0 with O_TMPFILE.
  const auto sync_file = [&] { return ::fsync(::fileno(file_.get())) == 0; };
  return directory && std::fflush(file_.get()) == 0 && sync_file() && link_file(can_replace) &&
                 sync_file() && ::fsync(::dirfd(directory.get())) == 0
             ? Status()
             : make_file_error("cannot write", path_);
}

}  // namespace tandemkv
