#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "store/table_format.h"

namespace tandemkv {

// The catalog of release 0.2, which divided a group into partitions with a list of tables each. Its
// tables stay in use as they are: the n-th of each partition together are the n-th run.
class PartitionCatalog {
 public:
  static constexpr std::uint32_t format_version = 1;

  // Returns false if encoded_edit is malformed.
  [[nodiscard]] bool apply_edit(std::string_view encoded_edit);
  [[nodiscard]] CatalogEdit convert_state() const;

 private:
  CatalogEdit counters_;
  std::map<std::string, std::vector<TableInfo>> partitions_;  // By first key.
};

}  // namespace tandemkv
