#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

#include "runtime/file_descriptor.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Creates the directory if it is missing, and locks it until the result is closed.
Result<FileDescriptor> lock_data_directory(const std::filesystem::path& data_directory);

// Returns the process that holds the lock. Must not be called by that process.
std::optional<pid_t> find_lock_holder(const std::filesystem::path& data_directory);

// Fails if only one of the WAL and the record store exists. Call before either is opened, which
// creates it.
Status check_data_directory(const std::filesystem::path& data_directory, bool has_other_replicas);

// V4. Returns the marker file of the node named identity that has address. It takes over the marker
// that a release before 0.3 has named after the existing data_directory.
// Creates runtime_directory, or if that is empty a directory in /dev/shm, and fails if another
// user could change it.
Result<std::filesystem::path> prepare_marker_path(std::filesystem::path runtime_directory,
                                                  const std::filesystem::path& data_directory,
                                                  std::string_view identity,
                                                  std::string_view address);

}  // namespace tandemkv
