#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/tables/store_files.h"

namespace tandemkv {

inline constexpr std::array<const char*, 2> catalog_names = {"catalog.0", "catalog.1"};

// Why a store does not open. One that is corrupt may be quarantined.
struct OpenFailure {
  std::string message;
  bool is_corrupt = false;
};

struct CatalogContents {
  std::vector<CatalogEdit> edits;
  bool is_durable = true;  // A killed process may not have synced its last edit.
};

// Reads the better copy, unless the store is new. Returns nothing on success.
std::optional<OpenFailure> read_catalog(StoreDirectory& directory, CatalogContents& contents);

// The list of the store's files, as a log of edits in two copies. They are written one after the
// other, so a crash tears at most one, and damage to one loses nothing.
//
// Its functions block, and are durable on return. They wait while the disk is full, and return
// false if StoreFiles::is_closing ends that. Any other failure stops the process.
class CatalogLog {
 public:
  explicit CatalogLog(StoreFiles& files) : files_(files), directory_(*files.directory) {}

  // Call first.
  [[nodiscard]] bool replace_contents(const CatalogEdit& state);
  [[nodiscard]] bool append_edit(const CatalogEdit& edit);
  // True if the edits are much larger than the state was.
  [[nodiscard]] bool is_replacement_due() const;

 private:
  // Repeats all of write_durably while the disk is full, since a failed sync may drop the writes.
  [[nodiscard]] bool repeat_write(const char* name, const auto& write_durably);
  std::error_code replace_copy(std::size_t index, std::string_view record);

  StoreFiles& files_;
  StoreDirectory& directory_;
  std::array<std::unique_ptr<StoreFile>, catalog_names.size()> copies_;
  std::uint64_t state_bytes_ = 0;
  std::uint64_t file_bytes_ = 0;
  bool is_interrupted_ = false;  // A copy may be torn, so nothing more is written.
};

}  // namespace tandemkv
