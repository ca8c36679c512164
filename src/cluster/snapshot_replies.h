#pragma once

// The binary replies of the admin commands that read a shard's state at a marker entry.

#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"

namespace tandemkv {

// Of read_transactions.
struct TransactionsReply {
  struct PreparedPart {
    TransactionId transaction;
    std::string effects;

    static void visit_fields(auto& self, auto& visit) { visit(self.transaction, self.effects); }
  };

  std::vector<PreparedPart> prepared_parts;  // One per lock.
  std::vector<TransactionId> committed;      // One per kept result (T4).

  static void visit_fields(auto& self, auto& visit) { visit(self.prepared_parts, self.committed); }
};

// Of read_cells.
struct CellsReply {
  std::string_view pairs;   // Encoded StorePairs in key order.
  std::string_view cursor;  // Valid on every replica. Empty after the last cell.

  static void visit_fields(auto& self, auto& visit) { visit(self.pairs, self.cursor); }
};

}  // namespace tandemkv
