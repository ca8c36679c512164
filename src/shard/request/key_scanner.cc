#include "shard/request/key_scanner.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

using enum KeyPage::Source;

// The keys of about a thousand cells, which the loop parses in one step.
constexpr std::size_t read_bytes = 32 * kibibyte;
// A page ends early after this many reads, so that its request meets a usual timeout.
constexpr std::size_t max_read_count = 32;
// Long enough for an application to process a page.
constexpr Duration index_lifetime = std::chrono::seconds(30);
// With the free slots of a B-tree.
constexpr std::size_t index_entry_bytes = 2 * sizeof(std::string_view);
// An insertion misses the CPU's caches in several comparisons.
constexpr std::size_t indexing_work = 16;

}  // namespace

void KeyScanner::add_record(const Record& record) {
  if (index_.insert(record.get_key()).second) {
    environment_.cache_account.total_bytes += index_entry_bytes;
  }
  // A read of the store may see a part of the record's next write-back.
  if (page_) {
    page_->add_key(record.get_key(), Cache);
  }
}

void KeyScanner::erase_record(const Record& record) {
  environment_.cache_account.total_bytes -= index_.erase(record.get_key()) * index_entry_bytes;
}

void KeyScanner::drop_index() {
  if (std::exchange(index_expiry_time_, std::nullopt)) {
    executor_.get_cache().set_observer(nullptr);
    environment_.cache_account.total_bytes -= index_.size() * index_entry_bytes;
    index_.clear();
  }
}

void KeyScanner::run_timers() {
  if (index_expiry_time_ && !page_ && environment_.clock.get_time() > *index_expiry_time_) {
    drop_index();
  }
}

std::size_t KeyScanner::run_slice(std::size_t max_work) {
  if (page_ || queues_.scan_queue.empty()) {
    return 0;
  }
  CellCache& cache = executor_.get_cache();
  if (!std::exchange(index_expiry_time_, environment_.clock.get_time() + index_lifetime)) {
    cache.set_observer(this);
  }
  std::size_t work = 0;
  for (std::size_t size = index_.size(); cache.report_next_record(); size = index_.size()) {
    work += index_.size() > size ? indexing_work : 2;
    if (work >= max_work) {
      environment_.work_scheduler.schedule_slice(shard_);
      return work;
    }
  }
  if (const Waiter* waiter = queues_.pop_waiter(queues_.scan_queue)) {
    start_page(*waiter);
  }
  return work + attempt_work;
}

void KeyScanner::start_page(const Waiter& waiter) {
  const auto request = decode_trusted<ClientRequest>(waiter.encoded_request);
  const Operation operation = decode_unchecked_operations(request.operations).front();
  const KeyHash last_hash = executor_.get_latest().get_split().range.last;
  // A split has followed the request's arrival, and its next attempt gets Moved.
  if (find_scan_start(operation, environment_.shards)->first_hash > last_hash) {
    queues_.ready_queue.push_back(waiter.id);
    environment_.work_scheduler.schedule_waiters(shard_);
    environment_.work_scheduler.schedule_slice(shard_);
    return;
  }
  page_ = std::make_shared<KeyPage>(operation, environment_.shards, last_hash);
  waiter_id_ = waiter.id;
  std::int64_t visit_count = 0;  // Includes the keys that no scan lists.
  for (auto key = index_.lower_bound(
           std::max<std::string_view>(page_->get_key_prefix(), page_->get_previous_key()));
       key != index_.end() && !page_->ends_before(*key); ++key) {
    page_->add_key(*key, Cache);
    if (++visit_count == max_scan_key_count) {
      page_->end_after(*key);
    }
  }
  add_locked_keys(committed_);
  add_locked_keys(executor_.get_latest());
  read_store(page_->get_previous_key(), max_read_count);
}

// T3: a transaction that creates the record may have committed.
void KeyScanner::add_locked_keys(const ControlState& state) {
  for (const auto& [transaction, lock] : state.get_locks().get_items()) {
    for (const Operation& operation : decode_unchecked_operations(lock.operations)) {
      page_->add_key(operation.key, Cache);
    }
  }
}

void KeyScanner::read_store(std::string_view previous_key, std::size_t remaining_read_count) {
  const std::string& generation_prefix = executor_.get_cache().get_generation_prefix();
  KeyRange range = get_key_prefix_range(generation_prefix, page_->get_key_prefix());
  // A generation that no split has shared needs no filter, and its range is open.
  if (!executor_.get_latest().get_split().range.is_full()) {
    range.hashes = page_->get_hashes();
  }
  std::string record_prefix;
  append_record_prefix(record_prefix, generation_prefix, previous_key);
  range.begin = std::clamp(get_prefix_range(record_prefix).end, range.begin, range.end);
  range.may_pause = true;
  auto handle_result = [this, remaining_read_count,
                        lifetime = std::weak_ptr(lifetime_)](const Result<ScanResult>& result) {
    if (lifetime.expired()) {
      return;
    }
    if (!result.is_ok()) {
      queues_.record_failed_load(waiter_id_);
    } else if (const std::optional<std::string> last_key = add_stored_keys(*result)) {
      if (remaining_read_count > 1 && queues_.find_waiter(waiter_id_) != nullptr) {
        read_store(*last_key, remaining_read_count - 1);
        return;
      }
      page_->end_after(*last_key);
    }
    finish_page();
  };
  environment_.store.scan_keys(std::move(range),
                               std::min(read_bytes, 64 * environment_.settings.slice_cell_count),
                               std::move(handle_result));
}

std::optional<std::string> KeyScanner::add_stored_keys(const ScanResult& result) {
  std::string_view record_prefix;
  std::string key;
  bool is_added = true;
  for (Decoder decoder(result.pairs.get_view()); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    if (record_prefix.empty() || !pair.key.starts_with(record_prefix)) {
      record_prefix = pair.key.substr(0, get_record_prefix_size(pair.key));
      key = get_record_key(pair.key);
      is_added = false;
    }
    // The deadline is the first cell of its record.
    if (const std::string_view name = pair.key.substr(record_prefix.size());
        !is_added && (name == deadline_cell_name || name.starts_with(field_cell_tag))) {
      page_->add_key(key, name == deadline_cell_name ? StoreDeadline : Store);
      is_added = true;
    }
  }
  // The next read skips the remaining cells of this record, among which a field may be.
  if (!is_added) {
    COVER_BRANCH("K1_read_ends_before_fields");
    page_->add_key(key, StoreDeadline);
  }
  // The next read skips the rest of the record at the pause, which can also have fields.
  if (result.is_paused) {
    if (std::string paused_key = get_record_key(result.next_key); paused_key != key) {
      key = std::move(paused_key);
      page_->add_key(key, StoreDeadline);
    }
  }
  if (result.next_key.empty() || page_->ends_before(key)) {
    return std::nullopt;
  }
  return key;
}

void KeyScanner::finish_page() {
  std::shared_ptr<KeyPage> page = std::exchange(page_, nullptr);
  if (Waiter* waiter = queues_.find_waiter(waiter_id_); waiter != nullptr && waiter->reservation) {
    waiter->reservation->set_byte_count(waiter->reservation->get_byte_count() +
                                        page->build_operations());
    waiter->key_page = std::move(page);
    queues_.ready_queue.push_back(waiter_id_);
    environment_.work_scheduler.schedule_waiters(shard_);
  }
  if (!queues_.scan_queue.empty()) {
    environment_.work_scheduler.schedule_slice(shard_);
  }
}

}  // namespace tandemkv
