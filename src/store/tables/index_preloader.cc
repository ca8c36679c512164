#include "store/tables/index_preloader.h"

#include <algorithm>
#include <utility>

#include "store/tables/table_reader.h"

namespace tandemkv {

bool IndexPreloader::preload_tables() {
  constexpr std::size_t max_table_count = 32;
  std::vector<std::shared_ptr<const Table>> tables;
  if (end_file_ > 0 && !store_.files.index_cache.is_nearly_full()) {
    const auto lock = store_.catalog.lock_changes();
    tables = store_.catalog.list_tables_before(end_file_, max_table_count);
  }
  const TransferHandler handle_transfer = ignore_transfer;
  for (const auto& table : tables) {
    // Whatever needs a damaged block reports it.
    TableReader reader(store_.files, *table, {.handle_transfer = &handle_transfer});
    for (bool has_block = reader.seek_block(""); has_block;) {
      has_block = reader.advance_block();
    }
  }
  end_file_ = tables.empty() ? 0 : tables.back()->file;
  return end_file_ > 0;
}

}  // namespace tandemkv
