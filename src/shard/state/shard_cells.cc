#include "shard/state/shard_cells.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "store/store_keys.h"
#include "tandemkv/request.h"

namespace tandemkv {

ShardCells::ShardCells(const ShardEnvironment& environment, ShardId shard)
    : environment_(environment),
      shard_(shard),
      cache_(std::make_unique<CellCache>(environment.store, environment.cache_account,
                                         get_generation_prefix(shard, 0), true)),
      queue_(8 * environment.settings.slice_cell_count),
      buffer_(environment.cache_account) {}

void ShardCells::replace_cache(std::string generation_prefix) {
  replay_bytes_ += cache_->get_replay_bytes();
  cache_ = std::make_unique<CellCache>(environment_.store, environment_.cache_account,
                                       std::move(generation_prefix), false);
  is_cache_outdated_ = false;
}

void ShardCells::reset_cells(std::string generation_prefix) {
  queue_.discard_entries();
  buffer_.discard_entries();
  buffer_store_batch_ = 0;
  is_freezing_ = false;
  replace_cache(std::move(generation_prefix));
}

// A small set of dirty records stays in the CPU's cache, and takes less memory than its effects.
bool ShardCells::is_deferring() const {
  const CacheAccount& account = environment_.cache_account;
  return !buffer_.is_empty() ||
         (!needs_cache() && account.dirty_bytes - account.buffer_bytes >=
                                std::min(environment_.settings.min_deferral_bytes,
                                         environment_.memory_budget.get_cache_limit() / 8));
}

void ShardCells::add_replay_bytes(std::int64_t byte_count) {
  replay_bytes_ += byte_count;
  environment_.cache_account.replay_bytes += byte_count;
}

void ShardCells::add_effects(LogIndex index, std::string_view effects,
                             std::unique_ptr<ByteBuffer> storage) {
  constexpr std::size_t entry_header_bytes = 32;
  if (storage != nullptr && is_deferring()) {
    entry_replay_bytes_ += static_cast<std::int64_t>(buffer_.append_effects(effects));
    reserve_entry_replay();
    return;
  }
  entry_replay_bytes_ +=
      effects.empty() ? 0 : static_cast<std::int64_t>(entry_header_bytes + effects.size());
  if (versions_ != nullptr && storage == nullptr && queue_.can_apply_at_once(effects)) {
    versions_->commit_entry(index);
  } else {
    queue_.add_entry(index, effects, *cache_, std::move(storage));
  }
  if (rank_ != LeaderRank::Preferred) {
    reserve_entry_replay();
  }
}

void ShardCells::defer_entries(SharedRun run) {
  COVER_BRANCH("A1_effects_deferred");
  entry_replay_bytes_ += static_cast<std::int64_t>(buffer_.append_run(std::move(run)));
  reserve_entry_replay();
}

// A recovery may defer all entries, also those that the cache has taken. The cache will add the
// bytes of a queued entry itself, so a reservation for that entry would count it twice.
void ShardCells::reserve_entry_replay() {
  const std::size_t queued_bytes =
      queue_.is_empty() ? 0 : std::min(max_request_bytes, environment_.settings.cache_bytes / 8);
  const std::int64_t new_bytes =
      get_replay_bytes() - captured_replay_bytes_ + static_cast<std::int64_t>(queued_bytes);
  add_replay_bytes(std::max<std::int64_t>(entry_replay_bytes_ - new_bytes, 0));
}

// Cells take more memory than their effects, so they wait for the checkpoint of a full cache.
bool ShardCells::can_apply_buffer() const {
  return needs_cache() && !buffer_.is_empty() && !buffer_.has_selection() &&
         environment_.cache_account.dirty_bytes <= environment_.memory_budget.get_cache_limit();
}

std::size_t ShardCells::apply_slice(std::size_t max_work) {
  std::size_t work = queue_.apply_slice(*cache_, max_work);
  if (rank_ != LeaderRank::Preferred) {
    reserve_entry_replay();
  }
  if (queue_.is_empty() && work < max_work && can_apply_buffer()) {
    COVER_BRANCH("A3_buffer_applied");
    work += buffer_.apply_slice(*cache_, environment_.scratch.prefetcher, max_work - work);
  }
  if (!queue_.is_empty() || can_apply_buffer()) {
    environment_.work_scheduler.schedule_slice(shard_);
  }
  return work;
}

bool ShardCells::is_ready_to_lead() const {
  return needs_cache() && buffer_.is_empty() &&
         buffer_store_batch_ <= environment_.cache_account.durable_store_batch;
}

bool ShardCells::prepare_to_lead() {
  is_candidate_ = true;
  candidacy_end_time_ = environment_.clock.get_time() + environment_.settings.get_idle_interval();
  if (!buffer_.is_empty()) {
    apply_slice(environment_.work_scheduler.get_slice_work());
  }
  if (buffer_store_batch_ > environment_.cache_account.durable_store_batch) {
    environment_.checkpoint_signals.request_batch_submission();
  }
  return is_ready_to_lead();
}

void ShardCells::run_timers(bool is_following) {
  has_followed_ |= is_following;
  if (is_candidate_ && is_following && environment_.clock.get_time() >= candidacy_end_time_) {
    is_candidate_ = false;
  }
  if (is_substitute_ && environment_.clock.get_time() >= substitution_end_time_) {
    is_substitute_ = false;
  }
  if (can_apply_buffer()) {
    environment_.work_scheduler.schedule_slice(shard_);
  }
}

void ShardCells::select_buffer() {
  buffer_.select_entries();
  is_cache_outdated_ = buffer_.has_selection();
}

void ShardCells::begin_write_back() {
  CHECK_INVARIANT(captured_replay_bytes_ == 0,
                  "shard={} is captured twice: captured_replay_bytes={}", shard_,
                  captured_replay_bytes_);
  captured_replay_bytes_ = get_replay_bytes();
  entry_replay_bytes_ = 0;
  cache_->begin_write_back();
  select_buffer();
}

void ShardCells::begin_freeze() {
  is_freezing_ = true;
  cache_->begin_freeze();
  select_buffer();
}

std::size_t ShardCells::estimate_selected_bytes() const {
  constexpr std::size_t usual_record_bytes = 256;
  return cache_->count_selected_records() * usual_record_bytes + buffer_.get_selected_bytes();
}

// While effects are selected, nothing writes to the cache.
bool ShardCells::write_back_records(ByteBuffer& pairs, DeferredPairs& deferred_pairs,
                                    std::size_t max_record_count) {
  if (!cache_->write_back_records(pairs, max_record_count)) {
    return false;
  }
  if (is_cache_outdated_) {
    replace_cache(cache_->get_generation_prefix());
  }
  if (buffer_.has_selection()) {
    COVER_BRANCH("A2_buffer_written_back");
    buffer_.write_back_slice(cache_->get_generation_prefix(), deferred_pairs,
                             environment_.settings.checkpoint_batch_bytes / 32 + 1);
    buffer_store_batch_ = environment_.cache_account.open_store_batch;
  }
  is_freezing_ &= buffer_.has_selection();
  return !buffer_.has_selection();
}

}  // namespace tandemkv
