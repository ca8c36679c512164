#include "store/posix/store_rewrite.h"

#include <fmt/format.h>

#include <utility>

#include "runtime/random_seed.h"
#include "store/store_batch.h"
#include "wire/codec.h"

namespace tandemkv {

StoreRewrite::StoreRewrite(std::shared_ptr<const ColumnFamily> source, LiveKeys live_keys)
    : source_(std::move(source)),
      remaining_ranges_(live_keys.ranges.begin(), live_keys.ranges.end()),
      remaining_keys_(std::move(live_keys.keys)) {
  const std::shared_ptr<RocksdbDatabase>& database = source_->get_database();
  const rocksdb::ColumnFamilyOptions options(database->handle->GetOptions(source_->get_handle()));
  rocksdb::ColumnFamilyHandle* handle = nullptr;
  check_store_status(database->handle->CreateColumnFamily(
                         options, fmt::format("rewrite-{:016x}", make_random_seed()), &handle),
                     database->directory);
  target_ = std::make_shared<ColumnFamily>(database, handle);
  target_->start_compaction();
}

void StoreRewrite::repeat_batch(std::span<const KeyRange> deleted_ranges,
                                std::span<const StorePair> pairs) {
  for (const KeyRange& deleted : deleted_ranges) {
    std::erase_if(remaining_ranges_, [&](const KeyRange& range) {
      return deleted.begin <= range.begin && range.begin < deleted.end;
    });
  }
  target_->write_batch(deleted_ranges, pairs);
}

StoreRewrite::Step StoreRewrite::run_step(std::size_t max_bytes) {
  ByteBuffer pairs;
  while (!remaining_ranges_.empty() && pairs.get_size() < max_bytes) {
    KeyRange& range = remaining_ranges_.front();
    Result<ScanResult> result =
        source_->read_range(make_scan_options(max_bytes), range, max_bytes - pairs.get_size());
    if (!result.is_ok()) {
      return {.status = result.get_status(), .failed_key = range.begin};
    }
    pairs.append_bytes(result->pairs.get_view());
    range.begin = std::move(result->next_key);
    if (range.begin.empty()) {
      remaining_ranges_.pop_front();
    }
  }
  for (; !remaining_keys_.empty() && pairs.get_size() < max_bytes; remaining_keys_.pop_back()) {
    const Result<std::string> value = source_->read_value(remaining_keys_.back());
    if (!value.is_ok()) {
      return {.status = value.get_status(), .failed_key = remaining_keys_.back()};
    }
    if (!value->empty()) {
      encode_fields(pairs, StorePair{remaining_keys_.back(), *value});
    }
  }
  const bool is_complete = remaining_ranges_.empty() && remaining_keys_.empty();
  if (is_complete) {
    encode_fields(pairs, StorePair{rewrite_completion_key, "1"});
  }
  target_->write_batch({}, sort_pairs(pairs.get_view()));
  return {.is_complete = is_complete};
}

}  // namespace tandemkv
