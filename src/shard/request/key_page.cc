#include "shard/request/key_page.h"

#include <algorithm>

#include "wire/codec.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

// A page has at most this many bytes of keys, 256 reads of cached records, or 32 loads.
constexpr std::size_t max_page_cost = 65536;

std::size_t get_cost(std::string_view key, KeyPage::Source source) {
  using enum KeyPage::Source;
  return std::max(key.size(), source == Store ? 0 : max_page_cost / (source == Cache ? 256 : 32));
}

}  // namespace

KeyPage::KeyPage(const Operation& operation, const ShardTable& shards, KeyHash last_hash)
    : key_prefix_(operation.field),
      max_key_count_(std::min(operation.integer, max_scan_key_count)),
      shards_(shards),
      lists_deadlines_(operation.key == deadline_scan_mode),
      encoded_start_(operation.value),
      start_(*find_scan_start({operation.kind, {}, key_prefix_, encoded_start_}, shards)) {
  start_.limit_hashes(last_hash);
}

void KeyPage::add_key(std::string_view key, Source source) {
  if (key <= get_previous_key() || !is_scanned_key(key, key_prefix_) || ends_before(key) ||
      !get_hashes().has_hash(get_key_hash(key))) {
    return;
  }
  const auto [candidate, is_new] = candidates_.emplace(key, source);
  cost_ -= is_new ? 0 : get_cost(key, candidate->second);
  candidate->second = std::max(candidate->second, source);
  cost_ += get_cost(key, candidate->second);
  while (candidates_.size() > max_key_count_ || cost_ > max_page_cost) {
    end_after(std::prev(candidates_.end(), 2)->first);
  }
}

void KeyPage::end_after(std::string_view key) {
  if (last_key_ && *last_key_ <= key) {
    return;
  }
  last_key_ = key;
  for (auto item = candidates_.upper_bound(key); item != candidates_.end();
       item = candidates_.erase(item)) {
    cost_ -= get_cost(item->first, item->second);
  }
}

std::size_t KeyPage::build_operations() {
  std::size_t byte_count = sizeof *this;
  for (const auto& [key, source] : candidates_) {
    byte_count += 3 * (sizeof(std::string) + key.size());
    if (source != Source::Store) {
      // Without a record, both have the result Skipped.
      operations_.push_back({.kind = OperationKind::RequirePrefix, .key = key, .skip_count = 1});
      operations_.push_back({.kind = OperationKind::RequirePrefix, .key = key});
      if (lists_deadlines_) {
        operations_.push_back({.kind = OperationKind::GetExpiry, .key = key});
      }
    }
  }
  return byte_count + operations_.capacity() * sizeof(Operation);
}

std::optional<ScanCursor> KeyPage::find_next_cursor() const {
  ScanCursor cursor = start_;
  if (last_key_) {
    cursor.segments.back().last_key = *last_key_;
  } else if (!cursor.finish_hashes(key_prefix_, shards_)) {
    return std::nullopt;
  }
  return cursor;
}

std::string_view KeyPage::build_result(std::string_view read_result) {
  std::vector<std::string_view> absent_keys;  // Ascending.
  for (Decoder decoder(read_result); !decoder.is_at_end();) {
    ResultItem item;
    decoder(item);
    const std::string_view key = operations_.at(item.operation_index).key;
    if (item.kind == ResultItemKind::Skipped) {
      absent_keys.push_back(key);
    } else {  // The record has a deadline.
      std::erase(absent_keys, key);
    }
  }
  ByteBuffer items;
  for (const auto& [key, source] : candidates_) {
    if (!std::ranges::binary_search(absent_keys, std::string_view(key))) {
      encode_fields(items, ResultItem{.kind = ResultItemKind::Element, .value = key});
    }
  }
  if (const std::optional<ScanCursor> cursor = find_next_cursor()) {
    const std::string encoded_cursor = encode_scan_cursor(*cursor, shards_);
    encode_fields(items, ResultItem{.kind = ResultItemKind::Value, .value = encoded_cursor});
  }
  return result_ = items.get_view();
}

}  // namespace tandemkv
