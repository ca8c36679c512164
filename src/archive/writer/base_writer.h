#pragma once

#include <string>

#include "archive/catalog/archive_catalog.h"
#include "cluster/snapshot_replies.h"

namespace tandemkv {

// Creates the objects of one base.
class BaseWriter {
 public:
  BaseWriter(ArchiveCatalog& catalog, BaseId id) : catalog_(catalog), id_(id) {}

  // Encoded StorePairs of cells, in key order over all calls.
  Status add_pairs(std::string_view pairs);
  Status finish_base(const TransactionsReply& transactions);
  [[nodiscard]] std::uint64_t get_created_bytes() const { return created_bytes_; }

 private:
  Status create_piece();

  ArchiveCatalog& catalog_;
  const BaseId id_;
  BaseIndex index_;
  BasePieceIndex piece_;
  std::string blocks_;  // Of piece_.
  std::uint64_t created_bytes_ = 0;
};

}  // namespace tandemkv
