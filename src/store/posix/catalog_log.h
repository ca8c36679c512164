#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "store/posix/store_files.h"
#include "store/record_store.h"

namespace tandemkv {

inline constexpr std::array<const char*, 2> catalog_names = {"catalog.0", "catalog.1"};

// One atomic change of the store, or its whole state.
struct CatalogEdit {
  std::uint64_t sequence = 0;
  FileNumber next_file = 1;
  std::uint32_t highest_generation = max_format_2_generation;
  // Each replaces the partition with its first key. One without tables only removes that.
  std::vector<Partition> partitions;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.sequence, self.next_file, self.highest_generation, self.partitions);
  }
};

// Why a store does not open. One that is corrupt may be set aside.
struct OpenFailure {
  std::string message;
  bool is_corrupt = false;
};

// Sets state to the whole state in the better copy. Returns nothing on success. It makes that state
// durable, which a killed process may not have done, so the caller may delete the unlisted files.
std::optional<OpenFailure> read_catalog(const StoreDirectory& directory, CatalogEdit& state);

// The list of the store's files, as a log of edits in two copies. They are written one after the
// other, so a crash tears at most one, and damage to one loses nothing.
//
// Its functions block, and are durable on return. They wait while the disk is full, and return
// false if is_closing ends that. Any other failure exits the process.
class CatalogLog {
 public:
  CatalogLog(const StoreDirectory& directory, const std::atomic<bool>& is_closing)
      : directory_(directory), is_closing_(is_closing) {}

  // Call first.
  [[nodiscard]] bool replace_contents(const CatalogEdit& state);
  [[nodiscard]] bool append_edit(const CatalogEdit& edit);
  // True if the edits are much larger than the state was.
  [[nodiscard]] bool is_replacement_due() const;

 private:
  [[nodiscard]] bool wait_for_space(const char* name) const;
  [[nodiscard]] bool write_bytes(const FileDescriptor& file, const char* name, std::uint64_t offset,
                                 std::string_view bytes) const;

  const StoreDirectory& directory_;
  const std::atomic<bool>& is_closing_;
  std::array<FileDescriptor, catalog_names.size()> files_;
  std::uint64_t state_bytes_ = 0;
  std::uint64_t file_bytes_ = 0;
};

}  // namespace tandemkv
