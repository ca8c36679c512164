#include "common/memory_plan.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

#include "common/check.h"
#include "tandemkv/request.h"

namespace tandemkv {
namespace {

// The readahead of each table that a merge reads, and its output.
constexpr std::size_t merge_buffer_bytes = 5 * mebibyte;

struct MemoryPart {
  std::string_view name;
  std::size_t byte_count = 0;
};

std::vector<MemoryPart> list_memory_parts(const Settings& settings) {
  const MemoryPlan plan(settings);
  return {{"cache_bytes", settings.cache_bytes},
          {"retained_log_bytes", settings.retained_log_bytes},
          {"2 * max_pending_bytes", 2 * settings.max_pending_bytes},  // In the log and the WAL.
          {"4 * max_waiting_bytes", settings.max_waiting_bytes + plan.output_bytes},
          {"3 * checkpoint_batch_bytes", 3 * settings.checkpoint_batch_bytes},
          {"clients and their requests",
           2 * (plan.input_bytes + plan.client_bytes) + plan.lock_bytes + plan.witness_bytes},
          {"the record store", plan.index_cache_bytes + plan.max_loaded_bytes + merge_buffer_bytes},
          {"code, stacks, links and the allocator", 64 * mebibyte + settings.memory_bytes / 16}};
}

std::size_t sum_memory_parts(const Settings& settings) {
  std::size_t byte_count = 0;
  for (const MemoryPart& part : list_memory_parts(settings)) {
    byte_count += part.byte_count;
  }
  return byte_count;
}

bool has_memory_controller(const std::string& controllers) {
  return absl::c_linear_search(absl::StrSplit(controllers, ','), "memory");
}

// Returns the process's path in the hierarchy of version 2, or in that of the memory controller.
std::optional<std::filesystem::path> find_cgroup_path(const std::filesystem::path& root,
                                                      bool is_version_2) {
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() == 3 &&
        (is_version_2 ? fields[1].empty() : has_memory_controller(fields[1]))) {
      return fields[2];
    }
  }
  return std::nullopt;
}

// Returns SIZE_MAX for a file that is missing or holds "max".
std::size_t read_cgroup_limit(const std::filesystem::path& directory) {
  std::size_t limit = SIZE_MAX;
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (std::size_t value = 0; std::ifstream(directory / name) >> value) {
      limit = std::min(limit, value);
    }
  }
  return limit;
}

}  // namespace

MemoryPlan::MemoryPlan(const Settings& settings)
    : input_bytes(settings.memory_bytes / 64),
      output_bytes(3 * settings.max_waiting_bytes),
      client_bytes(settings.memory_bytes / 32),
      max_borrowed_bytes(settings.cache_bytes / 4),
      // A lock holds a request and its effects, and one transaction must always fit.
      lock_bytes(std::max(settings.memory_bytes / 128, 2 * max_request_bytes)),
      witness_bytes(settings.memory_bytes / 256),
      index_cache_bytes(settings.memory_bytes / 32),
      max_loaded_bytes(settings.memory_bytes / 256) {}

Status check_memory_plan(const Settings& settings) {
  if (sum_memory_parts(settings) <= settings.memory_bytes) {
    return {};
  }
  Settings sufficient = settings;
  while (sum_memory_parts(sufficient) > sufficient.memory_bytes) {
    set_memory_bytes(sufficient, (sum_memory_parts(sufficient) / mebibyte + 1) * mebibyte);
  }
  std::string parts;
  for (const MemoryPart& part : list_memory_parts(settings)) {
    parts += fmt::format("{}{} for {}", parts.empty() ? "" : "; ", part.byte_count / mebibyte,
                         part.name);
  }
  return make_error(ErrorCode::InvalidArgument,
                    "is {} MiB, but the limits total {} MiB ({}); expected at least {} MiB",
                    settings.memory_bytes / mebibyte, sum_memory_parts(settings) / mebibyte, parts,
                    sufficient.memory_bytes / mebibyte);
}

void set_memory_bytes(Settings& settings, std::size_t memory_bytes) {
  const Settings old_defaults{.memory_bytes = settings.memory_bytes};
  const Settings new_defaults{.memory_bytes = memory_bytes};
  for (const auto field :
       {&Settings::retained_log_bytes, &Settings::max_pending_bytes, &Settings::max_waiting_bytes,
        &Settings::cache_bytes, &Settings::checkpoint_batch_bytes}) {
    if (settings.*field == old_defaults.*field) {
      settings.*field = new_defaults.*field;
    }
  }
  settings.memory_bytes = memory_bytes;
}

std::optional<std::size_t> find_cgroup_memory_limit(const std::filesystem::path& root) {
  constexpr std::size_t unlimited = std::size_t{1} << 60;  // Version 1 shows nearly 2^63.
  std::size_t limit = unlimited;
  std::ifstream mounts(root / "proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    // "id parent device root mount_point options [tags] - type source super_options"
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const std::string type = fields.size() >= 10 ? fields[fields.size() - 3] : "";
    if (type != "cgroup2" && (type != "cgroup" || !has_memory_controller(fields.back()))) {
      continue;
    }
    const std::filesystem::path relative_path =
        find_cgroup_path(root, type == "cgroup2").value_or("").lexically_relative(fields[3]);
    if (relative_path.empty() || *relative_path.begin() == "..") {
      continue;
    }
    std::filesystem::path directory = root / std::filesystem::path(fields[4]).relative_path();
    limit = std::min(limit, read_cgroup_limit(directory));
    for (const std::filesystem::path& component : relative_path) {
      limit = std::min(limit, read_cgroup_limit(directory /= component));
    }
  }
  return limit < unlimited ? std::optional(limit) : std::nullopt;
}

std::size_t find_memory_limit(const std::filesystem::path& root) {
  std::size_t limit = find_cgroup_memory_limit(root).value_or(SIZE_MAX);
  std::string name;
  if (std::size_t total_kibibytes = 0;
      std::ifstream(root / "proc/meminfo") >> name >> total_kibibytes && name == "MemTotal:") {
    limit = std::min(limit, total_kibibytes * kibibyte);
  }
  return limit;
}

Status fit_to_memory_limit(Settings& settings, std::size_t limit_bytes) {
  if (settings.memory_bytes == Settings().memory_bytes) {
    set_memory_bytes(settings, std::clamp(get_usable_bytes(limit_bytes), min_memory_bytes,
                                          settings.memory_bytes));
  }
  const Status status =
      settings.memory_bytes > limit_bytes
          ? make_error(ErrorCode::InvalidArgument, "it is {} MiB", settings.memory_bytes / mebibyte)
          : check_memory_plan(settings);
  return status.is_ok()
             ? status
             : make_error(
                   status.code,
                   "settings.memory_bytes does not fit the {} MiB of the machine or cgroup: {}",
                   limit_bytes / mebibyte, status.message);
}

}  // namespace tandemkv
