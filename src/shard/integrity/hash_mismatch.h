#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "store/pair_hash.h"
#include "wire/operations.h"

namespace tandemkv {

// The records in which a scrub has found the replicas to differ (D4). Any replica that no scrub has
// confirmed since may have a wrong version of them.
struct HashMismatch {
  // Takes the result of a later scrub. A member that took no part may still differ where it did.
  void apply_verdict(HashMismatch verdict, bool has_all_members) {
    if (is_set() && !has_all_members) {
      std::erase_if(verdict.agreed_buckets,
                    [&](std::uint32_t bucket) { return !is_agreed(bucket); });
    }
    *this = std::move(verdict);
  }

  [[nodiscard]] bool is_set() const { return !description.empty(); }
  [[nodiscard]] bool is_agreed(std::uint32_t bucket) const {
    return std::ranges::binary_search(agreed_buckets, bucket);
  }
  [[nodiscard]] bool may_differ(std::string_view record_key) const {
    return is_set() && !is_agreed(get_record_bucket(record_key));
  }
  [[nodiscard]] bool may_differ(Operations operations) const {
    return is_set() && std::ranges::any_of(operations, [&](const Operation& operation) {
             return may_differ(operation.key);
           });
  }
  // The hash of each bucket covers the control state, so one agreed bucket clears that.
  [[nodiscard]] bool may_control_state_differ() const { return is_set() && agreed_buckets.empty(); }

  static void visit_fields(auto& self, auto& visit) {
    visit(self.description, self.agreed_buckets, self.marker_index);
  }

  std::string description;  // Of the versions. Empty if no difference is known.
  // Sorted. Their records are equal in all versions.
  std::vector<std::uint32_t> agreed_buckets;
  // The log index at which the replicas were last found to differ.
  LogIndex marker_index = 0;
};

}  // namespace tandemkv
