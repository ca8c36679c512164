#pragma once

#include <memory>

#include "runtime/event_loop.h"
#include "store/posix/store_options.h"
#include "store/record_store.h"

namespace tandemkv {

// Opens the record store of the server. See docs/disk-format.md. Blocks. loop must outlive it, and
// a snapshot is readable only through the store that made it.
Result<std::unique_ptr<RecordStore>> open_table_store(const TableStoreOptions& options,
                                                      EventLoop& loop);

}  // namespace tandemkv
