#pragma once

#include <vector>

#include "archive/catalog/archive_catalog.h"
#include "archive/reader/pair_merge.h"
#include "cluster/snapshot_replies.h"

namespace tandemkv {

Result<TransactionsReply> read_base_transactions(ArchiveCatalog& catalog, BaseId id);

// The blocks of a base that can have keys of range. Its calls are those of a PairSource.
class BaseReader {
 public:
  BaseReader(ArchiveCatalog& catalog, BaseId id, KeyRange range)
      : catalog_(catalog), id_(id), range_(std::move(range)) {}

  Result<std::string> operator()();

 private:
  Status read_base_index();
  Status read_next_piece();

  ArchiveCatalog& catalog_;
  BaseId id_;
  KeyRange range_;
  bool has_index_ = false;
  std::size_t next_piece_ = 0;
  std::size_t end_piece_ = 0;
  BlockRange piece_bytes_;
  std::vector<ObjectBlock> remaining_blocks_;  // Of piece_bytes_, the next last.
};

}  // namespace tandemkv
