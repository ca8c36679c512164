#pragma once

#include <atomic>
#include <utility>

#include "store/posix/store_writer.h"

namespace tandemkv {

// What the threads of a record store share.
struct OpenedStore {
  OpenedStore(StoreDirectory locked_directory, const CatalogEdit& state)
      : directory(std::move(locked_directory)),
        catalog(directory, is_closing, state),
        writer(directory, is_closing, catalog, state.next_file) {}

  const StoreDirectory directory;
  std::atomic<bool> is_closing = false;
  StoreCatalog catalog;
  StoreWriter writer;
  bool has_lost_contents = false;
};

}  // namespace tandemkv
