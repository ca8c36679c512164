#include "archive/objects/directory_store.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <memory>

#include "common/check.h"
#include "common/file_error.h"
#include "runtime/file_operations.h"

namespace tandemkv {
namespace {

using FilePointer = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

void restore_file_user() {
  ::setfsuid(::geteuid());
  ::setfsgid(::getegid());
}

// Only its owner can read an object. So until restore_file_user, a thread of root creates files as
// the owner of the objects in root_directory, unless that user could not, as in root's copy.
void assume_object_owner(const std::filesystem::path& root_directory) {
  if (struct stat attributes{}; ::geteuid() == 0 &&
                                ::stat((root_directory / "identity").c_str(), &attributes) == 0 &&
                                attributes.st_uid != 0) {
    ::setfsgid(attributes.st_gid);
    ::setfsuid(attributes.st_uid);
    if (::faccessat(AT_FDCWD, root_directory.c_str(), W_OK | X_OK, AT_EACCESS) != 0) {
      restore_file_user();
    }
  }
}

}  // namespace

Status DirectoryStore::check_root() const {
  return ::access((root_ / ".").c_str(), X_OK) == 0
             ? Status()
             : make_file_error("cannot open the directory", root_);
}

// AtomicFile would not do: without O_TMPFILE, as on NFS, it publishes by a rename, which replaces
// the file of a concurrent writer.
Result<bool> DirectoryStore::execute_creation(std::string_view name, std::string_view bytes) {
  const std::filesystem::path path = root_ / name;
  const std::filesystem::path temporary_directory = root_ / incomplete_object_directory;
  assume_object_owner(root_);
  const absl::Cleanup restore_user = restore_file_user;
  Status status = check_root();
  for (const std::filesystem::path& directory : {temporary_directory, path.parent_path()}) {
    status = status.is_ok() ? create_private_directory(directory) : status;
  }
  if (!status.is_ok()) {
    return status;
  }
  std::string temporary_path = temporary_directory / "XXXXXX";
  const int descriptor = ::mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return make_file_error("cannot create a file in", temporary_directory);
  }
  const absl::Cleanup delete_temporary_file = [&] { ::unlink(temporary_path.c_str()); };
  const FilePointer file(::fdopen(descriptor, "w"), std::fclose);
  if (!file ||
      (!bytes.empty() && std::fwrite(bytes.data(), 1, bytes.size(), file.get()) != bytes.size()) ||
      std::fflush(file.get()) != 0 || ::fsync(descriptor) != 0) {
    return make_file_error("cannot write", path);
  }
  const bool is_created = ::link(temporary_path.c_str(), path.c_str()) == 0;
  // The second sync is for the link count.
  if (is_created ? ::fsync(descriptor) != 0 : errno != EEXIST) {
    return make_file_error("cannot create", path);
  }
  // Also if it exists, since its creator may not have synced the name yet.
  status = sync_directory_entries(path.parent_path());
  return status.is_ok() ? Result<bool>(is_created) : status;
}

Result<std::optional<std::string>> DirectoryStore::execute_read(std::string_view name,
                                                                std::optional<ObjectRange> range) {
  const std::filesystem::path path = root_ / name;
  const FilePointer file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file && errno == ENOENT) {
    const Status status = check_root();
    return status.is_ok() ? Result(std::optional<std::string>()) : status;
  }
  struct stat attributes {};
  if (!file || ::fstat(::fileno(file.get()), &attributes) != 0) {
    return make_file_error("cannot read", path);
  }
  if (const auto byte_count = static_cast<std::uint64_t>(attributes.st_size);
      byte_count > max_object_bytes) {
    return make_error(ErrorCode::IoError, "{} has {} bytes, which exceeds max_object_bytes={}",
                      path.native(), byte_count, max_object_bytes);
  } else if (!range) {
    range = {0, byte_count};
  } else {
    range->byte_count = std::min(range->byte_count, byte_count);  // It can be of a damaged header.
  }
  std::string bytes(range->byte_count, '\0');
  if (::fseeko(file.get(), static_cast<off_t>(range->offset), SEEK_SET) != 0) {
    return make_file_error("cannot read", path);
  }
  bytes.resize(std::fread(bytes.data(), 1, bytes.size(), file.get()));
  if (std::ferror(file.get()) != 0) {
    return make_file_error("cannot read", path);
  }
  return std::optional(std::move(bytes));
}

Result<DirectoryListing> DirectoryStore::execute_listing(std::string_view name) {
  DirectoryListing listing;
  std::error_code error;
  std::filesystem::directory_iterator entry(root_ / name, error);
  if (error == std::errc::no_such_file_or_directory) {
    const Status status = check_root();
    return status.is_ok() ? Result(listing) : status;
  }
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    // Without a type from readdir, this calls stat. A listing without the entry would hide the
    // newest objects.
    const bool is_directory = entry->is_directory(error);
    if (error && error != std::errc::no_such_file_or_directory) {
      break;
    }
    (is_directory ? listing.directories : listing.objects).push_back(entry->path().filename());
  }
  if (error) {
    return make_error(ErrorCode::IoError, "cannot list {}: {}", (root_ / name).native(),
                      error.message());
  }
  return listing;
}

Status DirectoryStore::execute_deletion(std::string_view name) {
  const std::filesystem::path path = root_ / name;
  if (::unlink(path.c_str()) != 0) {
    return errno == ENOENT ? check_root() : make_file_error("cannot delete", path);
  }
  // As in a bucket, a directory ends with its last object, unless every creation needs it.
  std::filesystem::path directory = std::filesystem::path(name).parent_path();
  while (!directory.empty() && directory != incomplete_object_directory &&
         ::rmdir((root_ / directory).c_str()) == 0) {
    directory = directory.parent_path();
  }
  // An erased object must not return after a power loss. A concurrent deletion can end directory.
  for (;; directory = directory.parent_path()) {
    Status status = sync_directory_entries(root_ / directory);
    if (status.is_ok() || directory.empty() || ::access((root_ / directory).c_str(), F_OK) == 0) {
      return status;
    }
  }
}

}  // namespace tandemkv
