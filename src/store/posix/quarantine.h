#pragma once

// Where a node keeps the files that it cannot use, for an operator to salvage. These functions
// block, and throw std::filesystem::filesystem_error.

#include <filesystem>
#include <functional>

namespace tandemkv {

// Returns "<directory>.corrupt-<number>". That is a subdirectory if no file can be moved out of
// directory, because it is a mount point or its parent is not writable, and otherwise a sibling.
std::filesystem::path get_quarantine_path(const std::filesystem::path& directory, int number);

enum class QuarantineMode : bool { Move, Link };

// Durably moves or links the selected entries of directory into a new such path, and returns that.
std::filesystem::path quarantine_files(
    const std::filesystem::path& directory, QuarantineMode mode,
    const std::function<bool(const std::filesystem::path&)>& is_selected);

}  // namespace tandemkv
