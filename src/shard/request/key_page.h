#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/key_scan.h"
#include "wire/operations.h"

namespace tandemkv {

// K1, K2: the candidates for the reply to one ScanKeys. They are the first of all that were added.
class KeyPage {
 public:
  enum class Source : std::uint8_t {
    Store,          // The stored record has a field and no deadline.
    StoreDeadline,  // Only a read, which may load the record, tells whether it exists.
    Cache,          // The record may differ from the store's, so a read tells.
  };

  // Precondition: operation is valid, and starts at or below last_hash, which ends the shard.
  KeyPage(const Operation& operation, const ShardTable& shards, KeyHash last_hash);
  KeyPage(const KeyPage&) = delete;
  KeyPage& operator=(const KeyPage&) = delete;

  [[nodiscard]] const std::string& get_key_prefix() const { return key_prefix_; }
  [[nodiscard]] std::string_view get_previous_key() const { return start_.get_last_key(); }
  [[nodiscard]] HashRange get_hashes() const { return start_.get_hashes(); }
  // True if key and all later keys belong to no page or to a later one. Precondition: key does not
  // precede the prefix.
  [[nodiscard]] bool ends_before(std::string_view key) const {
    return !key.starts_with(key_prefix_) || (last_key_ && key > *last_key_);
  }
  // Ignores a key that the page does not cover.
  void add_key(std::string_view key, Source source);
  void end_after(std::string_view key);

  // Call once, after the last change. Returns an estimate of the page's memory.
  std::size_t build_operations();
  // The read that tests the candidates whose source is not Store. It may be empty.
  [[nodiscard]] Operations get_operations() const { return operations_; }
  // Turns the result of that read into the result of the scan, which is valid until the next call.
  std::string_view build_result(std::string_view read_result);

 private:
  [[nodiscard]] std::optional<ScanCursor> find_next_cursor() const;

  const std::string key_prefix_;
  const std::size_t max_key_count_;
  const ShardTable& shards_;
  const bool lists_deadlines_;
  const std::string encoded_start_;
  ScanCursor start_;                     // Its keys point into encoded_start_.
  std::optional<std::string> last_key_;  // Absent while the page reaches the end of the shard.
  std::map<std::string, Source, std::less<>> candidates_;
  std::size_t cost_ = 0;  // Of candidates_.
  std::vector<Operation> operations_;
  std::string result_;
};

}  // namespace tandemkv
