#include "shard/time/expiry_scanner.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/instrumentation.h"
#include "data/cells.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr std::size_t deadline_scan_bytes = 16 * kibibyte;
// A scan costs about as much as this many deletions.
constexpr std::size_t records_per_scan = 16;
// A player's load waits for at most this many.
constexpr std::size_t max_load_count = 32;
// A scan of the idempotency keys that one scan of the index lists costs about this many loads.
constexpr std::size_t min_neighbor_count = 4;
// Suffices for those keys if their results are small.
constexpr std::size_t max_neighbor_bytes = 8 * deadline_scan_bytes;
// Scans do not pause while one record in this many has expired, which bounds the wasted space.
constexpr std::size_t max_records_per_expired_record = 8;

}  // namespace

bool ExpiryScanner::is_due() const {
  const Instant now = environment_.clock.get_time();
  if (is_reading_ || (expired_records_.empty() && expired_keys_.empty() && now < next_scan_time_ &&
                      !has_due_check())) {
    return false;
  }
  // Players keep most of the backlog and of the store's reads.
  return !expired_records_.empty() ||
         (environment_.work_scheduler.may_run(Activity::Expiry) &&
          !environment_.checkpoint_signals.is_at_limit(ReplicaRole::Leader) &&
          executor_.get_pending_bytes() <= environment_.settings.max_pending_bytes / 64 &&
          environment_.cache_account.load_start_times.size() <= max_load_count);
}

std::size_t ExpiryScanner::run_slice(std::size_t max_work) {
  std::size_t work = 0;
  while (is_due()) {
    if (work >= max_work) {
      environment_.work_scheduler.schedule_slice(shard_);
      break;
    }
    if (!expired_records_.empty()) {
      work += expire_records(max_work - work);
      if (work < max_work && !expired_records_.empty()) {
        break;  // X4: their next steps follow a commit.
      }
    } else if (std::exchange(has_new_keys_, false)) {
      work += load_idempotency_records();
    } else if (!expired_keys_.empty() || has_due_check()) {
      work += load_next_records();
    } else {
      start_scan();
    }
  }
  return work;
}

void ExpiryScanner::schedule_check(std::string_view key, std::int64_t time_ms) {
  auto& [stored_key, stored_time_ms] = *check_times_.try_emplace(std::string(key)).first;
  check_queue_.erase({std::exchange(stored_time_ms, time_ms), stored_key});
  check_queue_.emplace(time_ms, stored_key);
}

void ExpiryScanner::cancel_check(std::string_view key) {
  if (const auto item = check_times_.find(key); item != check_times_.end()) {
    check_queue_.erase({item->second, key});
    check_times_.erase(item);
  }
}

bool ExpiryScanner::has_due_check() const {
  return !check_queue_.empty() &&
         check_queue_.begin()->first <= environment_.cluster_clock.get_bounds().earliest_ms;
}

void ExpiryScanner::finish_check(const Record& record) {
  executor_.queue_unassigned_key(record);
  if (!check_times_.contains(record.get_key())) {
    return;
  }
  if (const std::optional<std::int64_t> deadline = executor_.get_deadline(record)) {
    // A lock can keep a record beyond its deadline.
    schedule_check(record.get_key(),
                   std::max(*deadline, environment_.cluster_clock.get_bounds().earliest_ms + 1));
  } else {
    cancel_check(record.get_key());
  }
}

void ExpiryScanner::start_scan() {
  if (next_scan_key_.empty()) {
    round_.last_index = log_.get_last_index();
    finished_round_ = std::exchange(round_, {state_.get_checkpoint_index(),
                                             environment_.cluster_clock.get_bounds().earliest_ms});
  }
  is_reading_ = true;
  environment_.work_scheduler.charge_activity(Activity::Expiry, records_per_scan);
  KeyRange range = get_prefix_range(executor_.get_cache().get_generation_prefix() + expiry_section);
  range.hashes = executor_.get_latest().get_split().range;
  range.begin =
      std::max(range.begin + (damage_search_ ? damage_search_->probe_key : ""), next_scan_key_);
  environment_.store.scan_range(range, deadline_scan_bytes, nullptr,
                                [this, scan_key = range.begin, lifetime = std::weak_ptr(lifetime_)](
                                    const Result<ScanResult>& result) {
                                  if (lifetime.expired()) {
                                    return;
                                  }
                                  is_reading_ = false;
                                  if (result.is_ok() && !damage_search_) {
                                    collect_expired_keys(*result);
                                  } else {
                                    continue_damage_search(result.is_ok(), scan_key);
                                  }
                                  environment_.work_scheduler.schedule_slice(shard_);
                                });
}

// A scan fails if it starts before the end of the damage. Each probe sets the next bit of the key,
// and keeps it if it fails. The records of the failed scan expire only when they are accessed.
void ExpiryScanner::continue_damage_search(bool is_readable, std::string scan_key) {
  round_ = {};  // It skips some records.
  DamageSearch& search = damage_search_ ? *damage_search_ : damage_search_.emplace(DamageSearch{});
  const auto flip_bit = [&](std::size_t index) {
    char& byte = search.probe_key[index / 8];
    byte = static_cast<char>(byte ^ (0x80 >> (index % 8)));
  };
  if (is_readable) {
    flip_bit(search.bit_count - 1);
    search.readable_key = std::move(scan_key);
  }
  if (search.bit_count < 8 * DamageSearch::key_bytes) {
    flip_bit(search.bit_count++);
    return;
  }
  next_scan_key_ = std::move(search.readable_key);
  damage_search_.reset();
  pause_scans(environment_.settings.checkpoint_interval / 8);
}

void ExpiryScanner::pause_scans(Duration duration) {
  next_scan_time_ = environment_.clock.get_time() + environment_.random.add_jitter(duration);
}

void ExpiryScanner::collect_expired_keys(const ScanResult& result) {
  const std::int64_t earliest_ms = environment_.cluster_clock.get_bounds().earliest_ms;
  std::size_t record_count = 0;
  for (Decoder decoder(result.pairs.get_view()); !decoder.is_at_end(); ++record_count) {
    StorePair pair;
    decoder(pair);
    const std::string_view key = pair.key.substr(generation_prefix_bytes + 1);
    if (const std::optional<std::int64_t> deadline = parse_deadline(pair.value);
        deadline <= earliest_ms || find_unassigned_time_to_live(key, deadline)) {
      expired_keys_.emplace_back(key);
    }
  }
  has_new_keys_ = !expired_keys_.empty();
  next_scan_key_ = result.next_key;
  Duration pause = environment_.settings.checkpoint_interval / 8;
  if (!next_scan_key_.empty()) {
    // While nothing has expired, the node makes at most one scan per tick.
    const std::size_t paid_count = max_records_per_expired_record * expired_keys_.size();
    const auto scale_duration = [&](Duration duration) -> Duration {
      return duration * (record_count - std::min(record_count, paid_count)) / (record_count + 1);
    };
    const Duration tick = environment_.settings.tick_interval;
    pause = scale_duration(4 * tick + environment_.work_scheduler.charge_activity(
                                          Activity::IdleScan, scale_duration(tick).count()));
  }
  pause_scans(pause);
}

// Keys expire as fast as strong requests arrive, long after their eviction. All of them have a
// deadline and one prefix, so those of a part of the index are adjacent in the store too.
std::size_t ExpiryScanner::load_idempotency_records() {
  CellCache& cache = executor_.get_cache();
  std::vector<Record*> records;
  for (const std::string& key : expired_keys_) {
    if (is_idempotency_record(key)) {
      if (Record& record = cache.get_record(key); !cache.is_loaded(record, deadline_cell_name)) {
        records.push_back(&record);
      }
    }
  }
  if (records.size() >= min_neighbor_count) {
    COVER_BRANCH("X3_keys_loaded_by_one_scan");
    is_reading_ = true;
    // A full cache would evict them before their turn.
    for (Record* record : records) {
      neighbor_pins_.pin_record(*record);
    }
    cache.load_neighbors(std::move(records), max_neighbor_bytes,
                         [this, lifetime = std::weak_ptr(lifetime_)] {
                           if (!lifetime.expired()) {
                             is_reading_ = false;
                             environment_.work_scheduler.schedule_slice(shard_);
                           }
                         });
  }
  return expired_keys_.size() * cell_lookup_work;
}

// The index lists a deleted or renewed record until the next checkpoint. The cache has those.
std::size_t ExpiryScanner::load_next_records() {
  CellCache& cache = executor_.get_cache();
  std::vector<Record*> records;
  std::size_t work = 0;
  for (std::size_t count = 0; count < max_load_count && has_due_check(); ++count) {
    expired_keys_.emplace_back(check_queue_.begin()->second);
    check_queue_.erase(check_queue_.begin());
  }
  for (; !expired_keys_.empty() && records.size() < max_load_count; expired_keys_.pop_back()) {
    Record& record = cache.get_record(expired_keys_.back());
    work += cell_write_work;
    if (!cache.is_loaded(record, deadline_cell_name) || executor_.is_expired(record)) {
      records.push_back(&record);
    } else {
      finish_check(record);
    }
  }
  environment_.work_scheduler.charge_activity(Activity::Expiry, std::ssize(records));
  load_records(records, {});
  if (expired_keys_.empty()) {
    neighbor_pins_.release_records();
  }
  return work;
}

void ExpiryScanner::load_records(const std::vector<Record*>& records, std::vector<CellLoad> loads) {
  is_reading_ = true;
  pins_.release_records();
  const bool needs_only_deadlines = loads.empty();
  executor_.load_records(
      records, std::move(loads), pins_, [this, records, needs_only_deadlines](bool is_loaded) {
        is_reading_ = false;
        // D1: an unreadable record must not keep the others of its batch.
        std::ranges::copy_if(
            records, std::back_inserter(expired_records_), [&](const Record* record) {
              return is_loaded || (needs_only_deadlines &&
                                   executor_.get_cache().is_loaded(*record, deadline_cell_name));
            });
        if (!expired_records_.empty() || is_loaded) {
          environment_.work_scheduler.schedule_slice(shard_);
        } else {
          pins_.release_records();
        }
      });
}

std::size_t ExpiryScanner::expire_records(std::size_t max_work) {
  std::size_t work = 0;
  std::vector<CellLoad> loads;
  std::erase_if(expired_records_, [&](Record* record) {
    if (work >= max_work) {
      return false;
    }
    if (!executor_.is_expired(*record)) {
      finish_check(*record);
      return true;
    }
    COVER_BRANCH("record_expired_in_background");
    const ExpiryStep step = executor_.expire_record(*record);
    work += step.work > 0 ? attempt_work + step.work : 0;
    loads.insert(loads.end(), step.missing_cells.begin(), step.missing_cells.end());
    if (step.is_last) {
      finish_check(*record);
    }
    return step.is_last;
  });
  if (!loads.empty()) {
    load_records(std::exchange(expired_records_, {}), std::move(loads));
  } else if (expired_records_.empty()) {
    pins_.release_records();
  }
  return work;
}

}  // namespace tandemkv
