#include "store/table_format.h"

#include <algorithm>
#include <iterator>

namespace tandemkv {

PartitionList::const_iterator find_partition(const PartitionList& partitions,
                                             std::string_view key) {
  const auto next = std::ranges::partition_point(
      partitions, [&](const auto& partition) { return partition->first_key <= key; });
  const bool is_in_previous = next != partitions.begin() &&
                              get_key_group((*std::prev(next))->first_key) == get_key_group(key);
  return is_in_previous ? std::prev(next) : next;
}

}  // namespace tandemkv
