#pragma once

// Opening and tuning of the RocksDB database under the record store.

#include <cstdint>
#include <memory>
#include <string_view>

#include "store/posix/column_family.h"
#include "store/posix/store_options.h"

namespace tandemkv {

// A rewrite stores this key last. The newest column family that has it holds the store's contents,
// or else the default one does.
inline constexpr std::string_view rewrite_completion_key = "\xFF\xFFw";

struct OpenedDatabase {
  std::shared_ptr<ColumnFamily> family;
  std::uint32_t highest_generation = 0;  // In any table file.
  bool has_lost_contents = false;        // See RecordStore.
};

// Opens or creates the database. One that is too damaged for that is set aside if options allow it.
Result<OpenedDatabase> open_database(const RocksdbStoreOptions& options);

}  // namespace tandemkv
