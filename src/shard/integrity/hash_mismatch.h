#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "store/pair_hash.h"

namespace tandemkv {

// D4: the differences among which a scrub could not choose.
struct HashMismatch {
  // Takes the verdict of a later scrub. A member that took no part may still differ where it did.
  void apply_verdict(const HashMismatch& verdict, bool has_all_members) {
    std::vector<std::uint32_t> buckets = verdict.agreed_buckets;
    if (!description.empty() && !has_all_members) {
      std::erase_if(buckets, [&](std::uint32_t bucket) { return !is_agreed(bucket); });
    }
    *this = {verdict.description, std::move(buckets)};
  }

  [[nodiscard]] bool is_agreed(std::uint32_t bucket) const {
    return std::ranges::binary_search(agreed_buckets, bucket);
  }
  [[nodiscard]] bool may_differ(std::string_view record_key) const {
    return !description.empty() && !is_agreed(get_record_bucket(record_key));
  }

  std::string description;  // Of the versions. Empty if there is no conflict.
  // Sorted. Their records are equal in all versions. Empty after a restart, until the next scrub.
  std::vector<std::uint32_t> agreed_buckets;
};

}  // namespace tandemkv
