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

  // T6, I5: what decides a lock besides its transaction. See Lock.
  struct PartList {
    TransactionId transaction;
    std::vector<TransactionId> deciding_parts;
    bool collects_outcomes = false;

    static void visit_fields(auto& self, auto& visit) {
      visit(self.transaction, self.deciding_parts, self.collects_outcomes);
    }
  };
  struct SharedOutcome {
    TransactionId part;
    std::string outcome;

    static void visit_fields(auto& self, auto& visit) { visit(self.part, self.outcome); }
  };

  std::vector<PreparedPart> prepared_parts;  // One per lock.
  std::vector<TransactionId> committed;      // One per kept result (T4).
  std::vector<PartList> part_lists;
  std::vector<SharedOutcome> shared_outcomes;  // I5.
  std::vector<SharedOutcome> shared_failures;  // I7. These parts are not in committed.

  // D5 compares the hashes of this encoding, so it must equal that of the previous release.
  static void visit_fields(auto& self, auto& visit) {
    visit(self.prepared_parts, self.committed);
    const bool has_failures = !self.shared_failures.empty();
    visit.visit_added_if(!self.part_lists.empty() || !self.shared_outcomes.empty() || has_failures,
                         self.part_lists, self.shared_outcomes);
    visit.visit_added_if(has_failures, self.shared_failures);
  }
};

// Ends the error of a read_cells whose repeat continues the scan.
inline constexpr std::string_view incomplete_chunk_message =
    "the chunk is still incomplete, among deleted records or those of another shard";

// Of read_cells.
struct CellsReply {
  std::string_view pairs;   // Encoded StorePairs in key order.
  std::string_view cursor;  // Valid on every replica. Empty after the last cell.
  // hash_chunk of both. With the argument is_hash_only, both are empty.
  std::uint64_t hash = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.pairs, self.cursor, self.hash); }
};

}  // namespace tandemkv
