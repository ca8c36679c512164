#pragma once

#include <filesystem>

#include "archive/objects/object_store.h"

namespace tandemkv {

// Each object is a file below root, for its owner only. The file system must have hard links.
class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(std::filesystem::path root) : root_(std::move(root)) {}

 private:
  Result<bool> execute_creation(std::string_view name, std::string_view bytes) override;
  Result<std::optional<std::string>> execute_read(std::string_view name,
                                                  std::optional<ObjectRange> range) override;
  Result<DirectoryListing> execute_listing(std::string_view name) override;
  Status execute_deletion(std::string_view name) override;

  [[nodiscard]] Status check_root() const;

  const std::filesystem::path root_;
};

}  // namespace tandemkv
