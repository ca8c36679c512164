#include "store/store_keys.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/keys.h"
#include "store/cell_names.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t record_key_offset = generation_prefix_bytes + 1;
constexpr std::string_view key_terminator("\0\1", 2);

void append_big_endian(std::string& output, std::uint32_t value, int byte_count) {
  for (int shift = 8 * (byte_count - 1); shift >= 0; shift -= 8) {
    output += static_cast<char>(value >> shift);
  }
}

std::uint32_t parse_big_endian(std::string_view bytes) {
  std::uint32_t value = 0;
  for (const char byte : bytes) {
    value = value << 8 | static_cast<unsigned char>(byte);
  }
  return value;
}

std::string get_shard_key(char tag, ShardId shard) {
  std::string key = std::string(metadata_prefix) + tag;
  append_big_endian(key, to_integer(shard), 2);
  return key;
}

// The key of a founding shard's result has no hash. That shard has the lowest range of its
// generation, so its replica can claim all lower hashes too.
KeyHash get_record_hash(std::string_view key) {
  if (!key.starts_with(result_record_prefix)) {
    return get_key_hash(key);
  }
  const std::size_t separator = key.find(result_hash_separator);
  return separator == std::string_view::npos
             ? 0
             : static_cast<KeyHash>(parse_integer(key.substr(separator + 1)).value_or(0));
}

}  // namespace

std::optional<KeyOwner> find_key_owner(std::string_view store_key) {
  if (store_key.starts_with(metadata_prefix)) {
    if (store_key.size() == 5) {
      return KeyOwner{ShardId{parse_big_endian(store_key.substr(3))}};
    }
  } else if (store_key.size() >= generation_prefix_bytes) {
    return KeyOwner{ShardId{parse_big_endian(store_key.substr(0, 2))},
                    parse_big_endian(store_key.substr(2, 4))};
  }
  return std::nullopt;
}

std::string get_shard_metadata_key(ShardId shard) { return get_shard_key('s', shard); }

std::string get_integrity_key(ShardId shard) { return get_shard_key('i', shard); }

std::vector<std::string> list_metadata_keys(ShardId last_shard) {
  std::vector<std::string> keys(node_store_keys.begin(), node_store_keys.end());
  for (ShardId shard{}; shard <= last_shard; shard = get_successor(shard)) {
    keys.push_back(get_shard_metadata_key(shard));
    keys.push_back(get_integrity_key(shard));
  }
  return keys;
}

std::string get_generation_prefix(ShardId shard, std::uint32_t generation) {
  std::string prefix;
  append_big_endian(prefix, to_integer(shard), 2);
  append_big_endian(prefix, generation, 4);
  return prefix;
}

void append_record_prefix(std::string& output, std::string_view generation_prefix,
                          std::string_view key) {
  output += generation_prefix;
  output += cell_section;
  for (std::size_t zero = key.find('\0'); zero != std::string_view::npos; zero = key.find('\0')) {
    output += key.substr(0, zero + 1);
    output += '\xFF';
    key.remove_prefix(zero + 1);
  }
  output += key;
  output += key_terminator;
}

void append_cell_pairs(ByteBuffer& pairs, std::string_view generation_prefix, std::string_view key,
                       std::string_view name, std::string_view value) {
  // A buffer that grew to the exact size of a stored result would be copied for the next pair.
  if (constexpr std::size_t max_usual_value_bytes = std::size_t{8} << 20;
      value.size() > max_usual_value_bytes) [[unlikely]] {
    pairs.reserve_tail(value.size() + value.size() / 4);
  }
  if (key.find('\0') != std::string_view::npos) [[unlikely]] {
    std::string store_key;
    append_record_prefix(store_key, generation_prefix, key);
    encode_fields(pairs, StorePair{store_key += name, value});
  } else {
    // The same bytes, without a temporary key.
    const std::size_t key_size =
        record_key_offset + key.size() + key_terminator.size() + name.size();
    char* cursor = pairs.reserve_tail(key_size + value.size() + 2 * max_varint_bytes);
    cursor = std::copy_n(generation_prefix.data(), generation_prefix_bytes,
                         write_varint(cursor, key_size));
    *cursor++ = cell_section;
    cursor = std::copy(key.begin(), key.end(), cursor);
    cursor = std::copy(key_terminator.begin(), key_terminator.end(), cursor);
    cursor = write_varint(std::copy(name.begin(), name.end(), cursor), value.size());
    pairs.set_size(std::copy(value.begin(), value.end(), cursor) - pairs.get_data());
  }
  if (name == deadline_cell_name) {
    encode_fields(pairs,
                  StorePair{(std::string(generation_prefix) + expiry_section).append(key), value});
  }
}

std::size_t get_record_prefix_size(std::string_view store_key) {
  if (store_key.size() < record_key_offset || store_key[generation_prefix_bytes] != cell_section) {
    return 0;
  }
  const std::size_t terminator = store_key.find(key_terminator, record_key_offset);
  return terminator == std::string_view::npos ? 0 : terminator + key_terminator.size();
}

std::string get_record_key(std::string_view store_key) {
  const std::size_t size =
      get_record_prefix_size(store_key) - key_terminator.size() - record_key_offset;
  return absl::StrReplaceAll({store_key.data() + record_key_offset, size},
                             {{{"\0\xFF", 2}, {"\0", 1}}});
}

KeyHash get_stored_hash(std::string_view store_key) {
  if (const std::size_t size = get_record_prefix_size(store_key); size > 0) {
    const std::string_view escaped_key =
        store_key.substr(record_key_offset, size - key_terminator.size() - record_key_offset);
    return escaped_key.find('\0') == std::string_view::npos
               ? get_record_hash(escaped_key)
               : get_record_hash(get_record_key(store_key));
  }
  return store_key.size() >= record_key_offset &&
                 store_key[generation_prefix_bytes] == expiry_section
             ? get_record_hash(store_key.substr(record_key_offset))
             : 0;
}

KeyRange get_prefix_range(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1));
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return {std::string(prefix), std::move(end)};
}

KeyRange get_key_prefix_range(std::string_view generation_prefix, std::string_view key_prefix) {
  std::string prefix;
  append_record_prefix(prefix, generation_prefix, key_prefix);
  prefix.resize(prefix.size() - key_terminator.size());
  return get_prefix_range(prefix);
}

}  // namespace tandemkv
