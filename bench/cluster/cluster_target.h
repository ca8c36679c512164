#pragma once

#include <filesystem>
#include <memory>

#include "bench/backend.h"

namespace tandemkv::bench {

// A TandemKV cluster, driven through the public client API. Throws std::runtime_error.
std::unique_ptr<Target> open_cluster_target(const std::filesystem::path& config_path,
                                            const std::filesystem::path& credentials_directory);

}  // namespace tandemkv::bench
