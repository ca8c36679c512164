#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>

#include "common/config.h"
#include "store/posix/store_options.h"
#include "store/record_store.h"
#include "tandemkv/status.h"

namespace tandemkv {

class EventLoop;

// A failed write is logged and exits the process with status 1.
// Destroy the result on the loop's thread, before the loop.
Result<std::unique_ptr<RecordStore>> open_rocksdb_store(const RocksdbStoreOptions& options,
                                                        EventLoop& loop);

}  // namespace tandemkv
