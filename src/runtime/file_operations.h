#pragma once

#include <filesystem>
#include <string_view>

#include "runtime/file_descriptor.h"
#include "tandemkv/status.h"

namespace tandemkv {

// A file is deleted in steps of this size. A file system that discards freed blocks otherwise holds
// up every sync, for 30 to 120 ms per GiB (journal/storage/disk-stalls.md).
inline constexpr std::size_t max_freed_bytes = std::size_t{4} << 20;

// Logs message and exits with status 1 at once, so that nothing more is acknowledged. Thread-safe.
[[noreturn]] void exit_on_storage_error(std::string_view message);
// Does not return once any thread has called exit_on_storage_error, which waits for the log.
void halt_after_storage_error();

// As openat, for the owner only. Waits while the process has no free descriptor, since that is not
// an error of the storage.
FileDescriptor open_storage_file(int directory, const char* path, int flags);

// False also if directory does not exist.
bool has_file_with_extension(const std::filesystem::path& directory, std::string_view extension);

// Makes the entries of directory durable.
Status sync_directory_entries(const std::filesystem::path& directory);

// Makes the entries durable that lead to the existing directory, whoever has created them. Skips
// the ancestors that this process may not read and write, since it has not changed those.
Status sync_ancestors(const std::filesystem::path& directory);

// Creates directory and its parents if they are missing, and makes them durable. Only the owner can
// enter them.
Status create_private_directory(const std::filesystem::path& directory);

// Calls create_private_directory, and locks it until the result is closed.
Result<FileDescriptor> lock_directory(const std::filesystem::path& directory);

}  // namespace tandemkv
