#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string_view>

#include "tandemkv/status.h"

namespace tandemkv {

// A new file that gets its name only when it is complete, so a killed process leaves nothing. On a
// file system without O_TMPFILE it is "<path>.partial" until then, which the next writer reuses.
class AtomicFile {
 public:
  explicit AtomicFile(std::filesystem::path path) : path_(std::move(path)) {}
  ~AtomicFile();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  Status create_file(unsigned permissions);
  Status write_bytes(std::string_view bytes);
  // Makes the file durable under its path. Unless can_replace, it fails if another AtomicFile has
  // taken that path meanwhile.
  Status publish_file(bool can_replace = true);

 private:
  [[nodiscard]] std::string get_partial_path() const { return path_.native() + ".partial"; }
  [[nodiscard]] bool link_file(bool can_replace);

  const std::filesystem::path path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
  bool has_partial_path_ = false;
};

}  // namespace tandemkv
