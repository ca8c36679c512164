#pragma once

// Confines a damaged block of a table file to one generation of one shard. A key's group is its
// first generation_prefix_bytes bytes. No data block spans two groups, and each file lists its
// groups, so a read opens only the blocks of its own group.

#include <rocksdb/flush_block_policy.h>
#include <rocksdb/table_properties.h>

#include <cstdint>
#include <memory>

#include "store/record_store.h"

namespace tandemkv {

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_group_block_policy();
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_group_collector();

// False for a table file of data format 2.
bool has_group_list(const rocksdb::TableProperties& table);
// Returns false only if the table file has no value and no deletion of a single key in range.
bool may_overlap(const rocksdb::TableProperties& table, const KeyRange& range);
// Returns the offset that follows the last block of any generation.
std::uint64_t get_tail_offset(const rocksdb::TableProperties& table);
// Returns at least the highest generation of which the table file has a key.
std::uint32_t get_highest_generation(const rocksdb::TableProperties& table);

}  // namespace tandemkv
