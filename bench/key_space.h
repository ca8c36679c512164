#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bench/workload.h"

namespace tandemkv::bench {

struct RecordReference {
  std::size_t set_index = 0;
  std::uint64_t record_index = 0;
  std::uint64_t key_hash = 0;
};

// Names the records of one run. Keys start with the run id, so runs do not disturb each other.
class KeySpace {
 public:
  // Throws std::runtime_error if the workload's reserved shard does not fit shard_count.
  KeySpace(const Workload& workload, std::string_view run_id, std::uint32_t shard_count);

  // Replaces the content of key, and returns the record's shard.
  std::uint32_t make_key(std::size_t set_index, std::uint64_t record_index, std::string& key) const;
  [[nodiscard]] const std::string& get_key_prefix(std::size_t set_index) const {
    return key_prefixes_[set_index];
  }
  // Returns a key of shard whose record no run writes.
  [[nodiscard]] const std::string& get_probe_key(std::uint32_t shard) const {
    return probe_keys_[shard];
  }
  [[nodiscard]] std::uint32_t get_shard_count() const { return shard_count_; }
  // A run visits the accounts in an order of its own. The ordinal of a session's first account is
  // the session's index, and the ordinals of the logins follow those.
  [[nodiscard]] RecordReference get_account(std::uint64_t ordinal) const;
  // Its record is not on the reserved shard.
  [[nodiscard]] std::string make_idempotency_key(std::uint64_t number) const;
  // The inventory field of the item from a drop record.
  [[nodiscard]] std::string make_drop_item_field(std::size_t set_index,
                                                 std::uint64_t record_index) const;

 private:
  [[nodiscard]] std::uint32_t get_shard(std::string_view key) const;
  [[nodiscard]] bool is_on_reserved_shard(std::size_t set_index, std::uint64_t record_index) const;

  const Workload& workload_;
  std::uint32_t shard_count_;
  std::uint32_t run_hash_;
  std::vector<std::string> key_prefixes_;
  std::vector<std::string> probe_keys_;  // Each is a key tag, such as "{12}".
};

// The inventory field of a player's initial item.
std::string make_initial_item_field(std::uint64_t player_index, std::uint64_t item_index);

}  // namespace tandemkv::bench
