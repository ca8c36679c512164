#include "worker/checkpointer.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "common/instrumentation.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr std::uint64_t max_unwritten_batches = 2;

double get_ratio(auto part, auto whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

// A batch is submitted after the slice that fills it, which may end with a value of any size.
std::size_t get_buffer_capacity(const Settings& settings) {
  return settings.checkpoint_batch_bytes +
         std::min(settings.checkpoint_batch_bytes, max_value_bytes + mebibyte);
}

}  // namespace

Checkpointer::Checkpointer(const ShardEnvironment& environment, Wal& wal, WalHistory& history,
                           ReplicaSet& replicas)
    : environment_(environment),
      wal_(wal),
      history_(history),
      replicas_(replicas),
      start_time_(environment.clock.get_time()),
      end_time_(start_time_),
      // The nodes of a group fill their WALs at one rate, and should not checkpoint at one time.
      wal_byte_limit_(environment.settings.checkpoint_wal_bytes / 16 *
                      (8 + environment.random.draw_bits() % 9)) {}

bool Checkpointer::is_cache_full() const {
  const CacheAccount& cache = environment_.cache_account;
  return cache.total_bytes > environment_.memory_budget.get_cache_limit() &&
         cache.dirty_bytes > environment_.memory_budget.get_cache_limit() / 2;
}

// A restart replays about one cycle of WAL, and a shorter cycle costs more per write. So only a
// load that writes full_bytes within an eighth of checkpoint_interval gets a cycle of that size.
double Checkpointer::get_cycle_share(std::uint64_t wal_bytes, std::uint64_t full_bytes) const {
  constexpr double min_cycle_share = 0.375;
  const Duration elapsed_time = environment_.clock.get_time() - start_time_;
  const double byte_share = get_ratio(wal_bytes, full_bytes);
  const double time_share =
      8 * get_ratio(elapsed_time.count(), environment_.settings.checkpoint_interval.count());
  return std::max(get_ratio(wal_bytes, max_wal_bytes_),
                  std::clamp(time_share, byte_share, byte_share / min_cycle_share));
}

// Unless someone waits for it, a checkpoint spreads its shards over most of the WAL that is written
// until the next one. A burst of table files would delay the WAL's syncs, which flush the whole
// disk.
bool Checkpointer::is_ahead_of_schedule() const {
  const Settings& settings = environment_.settings;
  const double scheduled_share =
      std::max({1.125 * get_cycle_share(wal_.get_live_bytes() - start_wal_bytes_,
                                        settings.checkpoint_wal_bytes),
                4 * get_ratio(environment_.cache_account.replay_bytes - start_replay_bytes_,
                              environment_.memory_budget.get_cache_limit()),
                2 * get_ratio((environment_.clock.get_time() - start_time_).count(),
                              settings.checkpoint_interval.count())});
  return !is_urgent_ && !environment_.checkpoint_signals.is_cache_exhausted() && !is_cache_full() &&
         current_replica_ == nullptr && !remaining_replicas_.empty() &&
         1 - get_ratio(remaining_replicas_.size(), replicas_.get_replicas().size()) >
             scheduled_share;
}

bool Checkpointer::is_due() const {
  const Settings& settings = environment_.settings;
  const CacheAccount& cache = environment_.cache_account;
  const Duration idle_time = environment_.clock.get_time() - end_time_;
  if (const bool is_requested = is_requested_ || is_all_metadata_requested_;
      is_requested || idle_time < settings.tick_interval) {
    return is_requested;
  }
  const auto has_stale_generation = [](const Replica* replica) {
    return replica->get_state().has_stale_generation();
  };
  return (get_cycle_share(wal_.get_live_bytes(), wal_byte_limit_) >= 1 &&
          wal_.get_durable_batch() > last_wal_batch_) ||
         is_cache_full() ||
         std::cmp_greater(cache.replay_bytes, environment_.memory_budget.get_cache_limit() / 2) ||
         (idle_time >= settings.checkpoint_interval &&
          (cache.dirty_bytes > 0 ||
           absl::c_any_of(replicas_.get_replicas(), has_stale_generation)));
}

bool Checkpointer::run_slice(std::size_t record_count) {
  if (environment_.checkpoint_signals.take_request()) {
    is_requested_ = is_urgent_ = true;
  }
  if (phase_ == Phase::Idle && !environment_.group_commit.is_writing() && is_due()) {
    start_checkpoint();
  }
  const CacheAccount& cache = environment_.cache_account;
  const Settings& settings = environment_.settings;
  // Recovery cannot evict, so what it would replay has to fit in the cache too.
  const std::size_t max_bytes =
      environment_.memory_budget.get_cache_limit() + settings.checkpoint_batch_bytes;
  environment_.checkpoint_signals.set_cache_exhausted(
      phase_ != Phase::Idle &&
      (cache.dirty_bytes > max_bytes || std::cmp_greater(cache.replay_bytes, max_bytes) ||
       (wal_.get_live_bytes() - start_wal_bytes_) / 2 > max_wal_bytes_ ||
       wal_.get_live_bytes() > 4 * (settings.checkpoint_wal_bytes + settings.max_pending_bytes)));
  const auto has_due_cells = [&] {
    return phase_ == Phase::WritingCells && !is_ahead_of_schedule();
  };
  const auto can_write = [&] {
    return cache.open_store_batch - 1 - cache.durable_store_batch < max_unwritten_batches &&
           (!freezes_.empty() || has_due_cells());
  };
  if (can_write()) {
    if (freezes_.empty()) {
      write_cells(record_count);
    } else {
      continue_freeze(freezes_.begin(), record_count);
    }
  }
  if (environment_.checkpoint_signals.take_submission_request() && !pairs_.is_empty()) {
    submit_cells();
  }
  if (phase_ == Phase::AwaitingWal && wal_.get_durable_batch() >= last_wal_batch_) {
    commit_checkpoint();
  }
  return can_write();
}

void Checkpointer::start_checkpoint() {
  COVER_BRANCH("checkpoint_started");
  phase_ = Phase::WritingCells;
  is_requested_ = false;
  is_storing_all_metadata_ = std::exchange(is_all_metadata_requested_, false);
  is_urgent_ |= is_storing_all_metadata_;
  start_time_ = environment_.clock.get_time();
  start_wal_bytes_ = wal_.get_live_bytes();
  start_replay_bytes_ = environment_.cache_account.replay_bytes;
  start_cursor_ = wal_.start_checkpoint();
  history_.add_index_entry();
  // The cursor becomes valid with the open batch, which is written only if it is not empty.
  environment_.group_commit.append_record(WalCheckpoint{});
  last_wal_batch_ = wal_.get_open_batch();
  // A replica that is created later has all of its records after the cursor.
  remaining_replicas_.assign(replicas_.get_replicas().rbegin(), replicas_.get_replicas().rend());
  previous_wal_starts_ = std::exchange(wal_starts_, {});
  // One that was created during the previous checkpoint may have records anywhere in it.
  if (previous_wal_starts_.size() != remaining_replicas_.size()) {
    previous_wal_starts_.clear();
  }
}

void Checkpointer::capture_replica(Replica& replica) {
  ShardState& state = replica.get_state();
  state.finish_effects();
  state.rewrite_live_wal_records();
  last_wal_batch_ = wal_.get_open_batch();
  const bool is_stored = state.get_applied_index() == state.get_checkpoint_index();
  captures_.push_back(
      {&replica,
       is_stored && !is_storing_all_metadata_ ? std::nullopt : std::optional(state.get_metadata()),
       wal_.get_durable_end(), last_wal_batch_});
  state.get_cells().begin_write_back();
}

void Checkpointer::write_cells(std::size_t record_count) {
  if (current_replica_ == nullptr && !remaining_replicas_.empty()) {
    current_replica_ = remaining_replicas_.back();
    remaining_replicas_.pop_back();
    capture_replica(*current_replica_);
  }
  if (current_replica_ != nullptr && write_back_records(*current_replica_, record_count)) {
    current_replica_ = nullptr;
  }
  if (current_replica_ == nullptr && remaining_replicas_.empty()) {
    phase_ = Phase::AwaitingWal;
  }
  if (phase_ == Phase::AwaitingWal ||
      pairs_.get_size() >= environment_.settings.checkpoint_batch_bytes) {
    submit_cells();
  }
  if (phase_ == Phase::WritingCells) {
    reserve_batch();
  }
}

// Returns true when no selected record of replica is left.
bool Checkpointer::write_back_records(Replica& replica, std::size_t record_count) {
  const std::size_t offset = pairs_.get_size();
  const bool is_complete = replica.get_state().get_cells().write_back_records(pairs_, record_count);
  if (ShardLeader* leader = replica.get_leader()) {
    leader->get_snapshot_transfers().handle_written_cells(pairs_.get_view().substr(offset));
  }
  return is_complete;
}

void Checkpointer::submit_cells() {
  COVER_BRANCH("checkpoint_cells_submitted");
  const auto buffer = std::make_shared<ByteBuffer>();
  StoreBatch batch{.pairs = std::move(pairs_), .returned_buffer = buffer};
  const std::size_t old_count = wal_starts_.size();
  std::function<void()> record_captures = commit_captures(batch);
  const std::size_t count = wal_starts_.size();
  std::string cursor;
  if (count > old_count && count < previous_wal_starts_.size()) {
    COVER_BRANCH("V6_cursor_advanced_early");
    cursor = encode_cursor(previous_wal_starts_[count]);
    add_node_metadata(batch, cursor);
  }
  environment_.store.write_batch(
      std::move(batch), [this, record_captures = std::move(record_captures), cursor, buffer,
                         number = environment_.cache_account.open_store_batch++] {
        environment_.cache_account.durable_store_batch = number;
        keep_spare_buffer(std::move(*buffer));
        record_captures();
        if (!cursor.empty()) {
          const std::uint64_t old_bytes = wal_.get_live_bytes();
          wal_.release_segments(cursor);
          start_wal_bytes_ -= old_bytes - wal_.get_live_bytes();
        }
      });
}

std::function<void()> Checkpointer::commit_captures(StoreBatch& batch) {
  std::vector<std::pair<Replica*, LogIndex>> indexes;
  for (; !captures_.empty() && captures_.front().replica != current_replica_ &&
         captures_.front().wal_batch <= wal_.get_durable_batch();
       captures_.pop_front()) {
    const auto& [replica, metadata, wal_start, wal_batch] = captures_.front();
    wal_starts_.push_back(wal_start);
    // A snapshot that was installed meanwhile has stored newer metadata.
    if (metadata && !replica->get_raft_state().is_frozen() &&
        replica->get_state().get_generation() == metadata->generation) {
      encode_fields(batch.pairs, StorePair{get_shard_metadata_key(replica->get_shard()),
                                           encode_to_string(*metadata)});
      indexes.emplace_back(replica, metadata->position.index);
    }
  }
  return [indexes = std::move(indexes)] {
    for (const auto& [replica, index] : indexes) {
      replica->get_state().record_checkpoint(index);
    }
  };
}

void Checkpointer::add_node_metadata(StoreBatch& batch, std::string wal_cursor) {
  metadata_.wal_index = history_.get_index();
  metadata_.wal_cursor = std::move(wal_cursor);
  encode_fields(batch.pairs, StorePair{node_metadata_key, encode_to_string(metadata_)});
}

void Checkpointer::freeze_replica(Replica& replica, std::function<void()> callback) {
  // A cache keeps the values of one instant only.
  const auto find_freeze = [&] { return std::ranges::find(freezes_, &replica, &Freeze::replica); };
  while (find_freeze() != freezes_.end()) {
    continue_freeze(find_freeze(), SIZE_MAX);
  }
  replica.get_state().get_cells().begin_freeze();
  freezes_.push_back({&replica, std::move(callback)});
}

void Checkpointer::continue_freeze(std::vector<Freeze>::iterator freeze, std::size_t record_count) {
  if (!freeze->replica->get_state().get_cells().is_freezing()) {
    freezes_.erase(freeze);
  } else if (write_back_records(*freeze->replica, record_count)) {
    submit_cells();
    freeze->callback();
    freezes_.erase(freeze);
  } else {
    if (pairs_.get_size() >= environment_.settings.checkpoint_batch_bytes) {
      submit_cells();
    }
    reserve_batch();
  }
}

// Growing by doubling would stall the loop with large copies. The allocator maps each new buffer of
// this size afresh, so the loop would take a page fault for every 4 KiB.
void Checkpointer::reserve_batch() {
  if (pairs_.get_capacity() >= environment_.settings.checkpoint_batch_bytes) {
    return;
  }
  ByteBuffer buffer;
  if (spare_buffers_.empty()) {
    buffer.reserve_tail(get_buffer_capacity(environment_.settings));
  } else {
    buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  buffer.append_bytes(pairs_.get_view());
  pairs_ = std::move(buffer);
}

void Checkpointer::keep_spare_buffer(ByteBuffer buffer) {
  if (buffer.get_capacity() == get_buffer_capacity(environment_.settings) &&
      spare_buffers_.size() < max_unwritten_batches) {
    buffer.clear_contents();
    spare_buffers_.push_back(std::move(buffer));
  }
}

void Checkpointer::commit_checkpoint() {
  COVER_BRANCH("checkpoint_commit_submitted");
  phase_ = Phase::Committing;
  StoreBatch batch;
  std::function<void()> record_captures = commit_captures(batch);
  CHECK_INVARIANT(captures_.empty(), "{} captures remain at last_wal_batch={}", captures_.size(),
                  last_wal_batch_);
  for (Replica* replica : replicas_.get_replicas()) {
    if (replica->get_state().has_stale_generation()) {
      batch.deleted_ranges.push_back(replica->get_state().take_stale_range());
    }
  }
  add_node_metadata(batch, start_cursor_);
  environment_.store.write_batch(std::move(batch),
                                 [this, record_captures = std::move(record_captures)] {
                                   COVER_BRANCH("checkpoint_committed");
                                   record_captures();
                                   wal_.release_segments(start_cursor_);
                                   environment_.cache_account.replay_bytes -= start_replay_bytes_;
                                   ++environment_.counters.checkpoints;
                                   phase_ = Phase::Idle;
                                   // Whoever still needs one asks again.
                                   environment_.checkpoint_signals.take_request();
                                   is_requested_ = is_urgent_ = false;
                                   end_time_ = environment_.clock.get_time();
                                   wal_byte_limit_ = environment_.settings.checkpoint_wal_bytes;
                                 });
}

}  // namespace tandemkv
