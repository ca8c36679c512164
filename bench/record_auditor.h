#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "bench/field_checker.h"
#include "tandemkv/reply.h"

namespace tandemkv::bench {

// Checks whole records, and enters their loaded state minus their present state in a ledger.
class RecordAuditor {
 public:
  // Earlier runs have changed an account. Its login enters the negated difference, so that the
  // ledger balances against the state at the login.
  enum class Mode : std::uint8_t { Audit, Login };

  RecordAuditor(const Workload& workload, const KeySpace& key_space, Mode mode, Ledger& ledger,
                Violations& violations);

  // Returns the versions of the record's fields that have an owned_index, in that order.
  std::vector<std::uint32_t> audit_record(const RecordReference& record,
                                          std::span<const Field> fields);

 private:
  ValueTag audit_field(const RecordReference& record, const FieldSpec& spec, const Field* field);
  void count_item(const RecordReference& record, std::string_view item, std::int64_t amount);
  void add_amount(Account account, std::uint64_t cell_hash, std::int64_t amount);
  Auction& get_auction(const RecordReference& record);

  const Workload& workload_;
  const KeySpace& key_space_;
  Mode mode_;
  Ledger& ledger_;
  FieldChecker checker_;
};

}  // namespace tandemkv::bench
