#pragma once

#include <cstddef>

#include "common/config.h"
#include "runtime/file_operations.h"

namespace tandemkv {

// The simulator chooses small values, so that a few records span blocks, tables and merge steps.
struct StoreSizes {
  std::size_t index_cache_bytes = 64 * mebibyte;
  // A data block ends with the record that reaches this size.
  std::size_t block_bytes = 8 * kibibyte;
  // It ends within a record before it exceeds this one. A value of this size is stored beside its
  // block. That costs a load one more read, but nothing reads it once it is overwritten.
  std::size_t max_block_bytes = 64 * kibibyte;
  std::size_t blocks_per_index_block = 64;
  // The range of the size at which a table ends. It grows with the store.
  std::size_t min_table_bytes = 4 * mebibyte;
  std::size_t max_table_bytes = 16 * mebibyte;
  // Less garbage is not worth the syncs of a merge.
  std::size_t min_garbage_bytes = mebibyte;
  // Smaller spare files would only lengthen the search.
  std::size_t min_spare_bytes = 64 * kibibyte;
  std::size_t deletion_step_bytes = max_freed_bytes;
};

}  // namespace tandemkv
