#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

#include "common/config.h"
#include "tandemkv/status.h"

namespace tandemkv {

inline constexpr std::size_t min_memory_bytes = 512 * mebibyte;

// The limits of a node that follow from its settings but have no setting of their own.
struct MemoryPlan {
  explicit MemoryPlan(const Settings& settings);

  std::size_t input_bytes;  // For frames of usual size, and again for large ones.
  std::size_t output_bytes;
  // For connections, and again for client tables. Each may borrow max_borrowed_bytes of the cache.
  std::size_t client_bytes;
  std::size_t max_borrowed_bytes;
  std::size_t lock_bytes;
  std::size_t witness_bytes;

  // See TableStoreOptions.
  std::size_t index_cache_bytes;
  std::size_t max_loaded_bytes;
};

// Fails, with the size of each part, if the limits total more than settings.memory_bytes.
Status check_memory_plan(const Settings& settings);

// Settings that have their default for the old value get that for the new one.
void set_memory_bytes(Settings& settings, std::size_t memory_bytes);

// Returns the lowest memory limit of this process's cgroup and its ancestors, in version 1 or 2.
// The paths /proc/self/cgroup and /proc/self/mountinfo, and those in them, are resolved below root.
std::optional<std::size_t> find_cgroup_memory_limit(const std::filesystem::path& root = "/");
// Returns the lower of that and the machine's memory, or SIZE_MAX if neither is known.
std::size_t find_memory_limit(const std::filesystem::path& root = "/");

// The kernel needs the rest of limit_bytes for sockets and the page cache.
constexpr std::size_t get_usable_bytes(std::size_t limit_bytes) {
  return limit_bytes / 11 * 10 / mebibyte * mebibyte;
}

// Lowers a default memory_bytes to what a node can use of limit_bytes. Fails if the settings then
// do not fit.
Status fit_to_memory_limit(Settings& settings, std::size_t limit_bytes);

}  // namespace tandemkv
