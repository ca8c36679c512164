#include "shard/expiry_scanner.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "data/cells.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr std::size_t deadline_scan_bytes = 8 * kibibyte;

}  // namespace

void ExpiryScanner::continue_expiries() {
  const std::size_t max_work = environment_.settings.expiry_step_cells * cell_write_work;
  std::size_t work = 0;
  std::vector<CellLoad> loads;
  std::erase_if(expired_records_, [&](Record* record) {
    if (!executor_.is_expired(*record)) {
      return true;
    }
    if (work >= max_work) {
      return false;
    }
    COVER_BRANCH("record_expired_in_background");
    const ExpiryStep step = executor_.expire_record(*record);
    work += step.work;
    loads.insert(loads.end(), step.missing_cells.begin(), step.missing_cells.end());
    return step.is_last;
  });
  if (!loads.empty()) {
    load_records(std::exchange(expired_records_, {}), std::move(loads));
  }
}

void ExpiryScanner::run_timers() {
  if (!expired_records_.empty()) {
    continue_expiries();
    if (is_scanning_ || !expired_records_.empty()) {
      return;
    }
    pins_.release_records();
  }
  const Instant now = environment_.clock.get_time();
  if (is_scanning_ || now < next_scan_time_ || !environment_.expiry_scan_pacer.is_due(now) ||
      executor_.get_pending_bytes() > environment_.settings.max_shard_pending_bytes / 2) {
    return;
  }
  is_scanning_ = true;
  environment_.expiry_scan_pacer.record_cost(now, environment_.settings.tick_interval / 2);
  KeyRange range = get_prefix_range(cache_.get_generation_prefix() + expiry_section);
  range.begin = std::max(range.begin, next_scan_key_);
  environment_.store.scan_range(
      std::move(range), deadline_scan_bytes, nullptr,
      [this, lifetime = std::weak_ptr(lifetime_)](const Result<ScanResult>& result) {
        if (lifetime.expired()) {
          return;
        }
        if (result.is_ok()) {
          load_expired_records(*result);
        } else {
          is_scanning_ = false;
        }
      });
}

void ExpiryScanner::load_expired_records(const ScanResult& result) {
  const std::int64_t earliest_ms = environment_.cluster_clock.get_bounds().earliest_ms;
  std::vector<Record*> records;
  for (Decoder decoder(result.pairs.get_view()); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    if (parse_deadline(pair.value) <= earliest_ms) {
      records.push_back(&cache_.get_record(pair.key.substr(generation_prefix_bytes + 1)));
    }
  }
  next_scan_key_ = result.next_key;
  const Duration pause = next_scan_key_.empty() ? environment_.settings.checkpoint_interval / 8
                         : records.empty()      ? environment_.settings.get_retransmit_interval()
                                                : Duration(0);
  next_scan_time_ = environment_.clock.get_time() + environment_.random.add_jitter(pause);
  load_records(records, {});
}

void ExpiryScanner::load_records(const std::vector<Record*>& records, std::vector<CellLoad> loads) {
  is_scanning_ = true;
  pins_.release_records();
  executor_.load_records(records, std::move(loads), pins_, [this, records](bool is_loaded) {
    if (is_loaded) {
      expired_records_ = records;
    } else {
      pins_.release_records();
    }
    is_scanning_ = false;
  });
}

}  // namespace tandemkv
