#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "tandemkv/status.h"
#include "wal/wal_format.h"

namespace tandemkv {

// V4: the runtime marker, in a memory-mapped file. A write costs no system call and is atomic with
// respect to a crash of the process.
class MarkerFile {
 public:
  // Creates the file if it is missing.
  static Result<MarkerFile> open_file(const std::filesystem::path& path);

  // Returns nothing if the file is new or has another format version.
  [[nodiscard]] std::optional<WalMarker> read_marker() const;
  void write_marker(const WalMarker& marker);

 private:
  struct Contents;
  struct Unmapper {
    void operator()(Contents* contents) const;
  };

  explicit MarkerFile(Contents* contents) : contents_(contents) {}

  std::unique_ptr<Contents, Unmapper> contents_;
};

}  // namespace tandemkv
