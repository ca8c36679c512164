#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "common/types.h"
#include "tandemkv/status.h"
#include "wal/wal_format.h"

namespace tandemkv {

// V4: the runtime marker, in a memory-mapped file. A write costs no system call and is atomic with
// respect to a crash of the process.
class MarkerFile {
 public:
  // Creates the file if it is missing. directory_id tells the WAL's directory from its copies.
  static Result<MarkerFile> open_file(const std::filesystem::path& path,
                                      std::uint64_t directory_id);

  // Returns nothing if the file is new or has another format version.
  [[nodiscard]] std::optional<WalMarker> read_marker() const;
  void write_marker(const WalMarker& marker);
  // For these two, see WalDisk.
  [[nodiscard]] Duration get_age() const;
  [[nodiscard]] std::optional<WalPosition> read_directory_end(std::uint64_t log_id) const;

 private:
  struct Contents;
  struct Unmapper {
    void operator()(Contents* contents) const;
  };

  MarkerFile(Contents* contents, std::uint64_t directory_id)
      : contents_(contents), directory_id_(directory_id) {}

  std::unique_ptr<Contents, Unmapper> contents_;
  std::uint64_t directory_id_;
};

}  // namespace tandemkv
