#pragma once

#include <filesystem>
#include <memory>

#include "runtime/file_descriptor.h"
#include "store/tables/store_directory.h"

namespace tandemkv {

// lock is the open directory at path. disk_space may be null, and must outlive the result.
std::unique_ptr<StoreDirectory> make_posix_directory(std::filesystem::path path,
                                                     FileDescriptor lock, DiskSpace* disk_space);

}  // namespace tandemkv
