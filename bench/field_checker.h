#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "bench/key_space.h"
#include "bench/ledger.h"
#include "bench/values.h"
#include "bench/workload.h"

namespace tandemkv::bench {

// The checks that hold for any read at any time. The sessions and the audit share them.
class FieldChecker {
 public:
  FieldChecker(const Workload& workload, const KeySpace& key_space, Violations& violations)
      : workload_(workload), key_space_(key_space), violations_(violations) {}

  // Checks a field of any role. Returns its integer, or the tag of its value. An absent field or a
  // list gives zeros.
  struct Content {
    std::int64_t integer = 0;
    ValueTag tag;
  };
  Content check_field(const RecordReference& record, const FieldSpec& field,
                      const std::optional<std::string>& value,
                      const std::vector<std::string>& elements);
  ValueTag check_value(const RecordReference& record, std::string_view field,
                       std::string_view value);
  void report_violation(const RecordReference& record, std::string_view field,
                        std::string_view problem);

 private:
  const Workload& workload_;
  const KeySpace& key_space_;
  Violations& violations_;
};

}  // namespace tandemkv::bench
