#pragma once

// The keys of the record store. Integers are big-endian.
//
//   cell            shard:2 generation:4 'c' escaped_key 0x00 0x01 cell_name
//   expiry index    shard:2 generation:4 'x' key
//   shard metadata  0xFF 0xFF 's' shard:2
//   cell integrity  0xFF 0xFF 'i' shard:2
//   node metadata   0xFF 0xFF 'n'
//   cluster map     0xFF 0xFF 'm'
//   disk id         0xFF 0xFF 'u'
//
// escaped_key has 0x00 0xFF for each 0x00, which keeps the cells of a record adjacent and records
// in key order. A snapshot is installed into a new generation of its shard, and no generation is
// used twice.

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/types.h"
#include "store/record_store.h"

namespace tandemkv {

inline constexpr std::size_t generation_prefix_bytes = 6;
inline constexpr char cell_section = 'c';
inline constexpr char expiry_section = 'x';
inline constexpr std::string_view metadata_prefix = "\xFF\xFF";
inline constexpr std::string_view node_metadata_key = "\xFF\xFFn";
inline constexpr std::string_view cluster_map_store_key = "\xFF\xFFm";
inline constexpr std::string_view disk_id_store_key = "\xFF\xFFu";
// All keys that belong to no shard.
inline constexpr std::array node_store_keys = {node_metadata_key, cluster_map_store_key,
                                               disk_id_store_key};

struct KeyOwner {
  ShardId shard{};
  std::optional<std::uint32_t> generation;  // Absent for the shard's metadata and cell integrity.
};

// Returns nothing if store_key belongs to no shard.
std::optional<KeyOwner> find_key_owner(std::string_view store_key);

std::string get_shard_metadata_key(ShardId shard);
std::string get_integrity_key(ShardId shard);
// Returns every key outside the generations, for the shards up to last_shard.
std::vector<std::string> list_metadata_keys(ShardId last_shard);
std::string get_generation_prefix(ShardId shard, std::uint32_t generation);

// Appends the part of a cell's store key that precedes the cell name.
void append_record_prefix(std::string& output, std::string_view generation_prefix,
                          std::string_view key);
// Appends the encoded StorePair of a cell, and for a deadline also that of the expiry index.
void append_cell_pairs(ByteBuffer& pairs, std::string_view generation_prefix, std::string_view key,
                       std::string_view name, std::string_view value);
// Returns the size of the record prefix of store_key, or 0 if it is not the key of a cell.
std::size_t get_record_prefix_size(std::string_view store_key);
// Precondition: get_record_prefix_size(store_key) > 0.
std::string get_record_key(std::string_view store_key);

// Returns the hash that assigns the record of a cell or expiry index key to one of the replicas
// that share its generation. That is get_key_hash, except for a stored result (R9), which stays
// with the shard that wrote it. The result for any other key is 0.
KeyHash get_stored_hash(std::string_view store_key);
inline bool has_stored_hash(HashRange hashes, std::string_view store_key) {
  return hashes.is_full() || hashes.has_hash(get_stored_hash(store_key));
}

// Returns the range of all keys that start with prefix, which has a byte other than 0xFF.
KeyRange get_prefix_range(std::string_view prefix);

// Returns the range of the cells of all records whose keys start with key_prefix.
KeyRange get_key_prefix_range(std::string_view generation_prefix, std::string_view key_prefix);

}  // namespace tandemkv
