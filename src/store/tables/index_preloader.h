#pragma once

#include <memory>

#include "store/tables/opened_store.h"

namespace tandemkv {

// Fills the index cache after a start, so that the first loads need no more reads than later ones.
class IndexPreloader {
 public:
  explicit IndexPreloader(OpenedStore& store) : store_(store), end_file_(store.files.next_file) {}

  // Blocks for some tables. Returns false once none is left, or the cache is nearly full.
  bool preload_tables();

 private:
  OpenedStore& store_;
  FileNumber end_file_;  // The cache has seen the tables from this one on.
};

}  // namespace tandemkv
