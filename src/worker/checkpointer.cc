#include "worker/checkpointer.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "common/instrumentation.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr std::uint64_t max_unwritten_batches = 2;

}  // namespace

Checkpointer::Checkpointer(const ShardEnvironment& environment, Wal& wal, WalHistory& history,
                           ReplicaSet& replicas)
    : environment_(environment),
      wal_(wal),
      history_(history),
      replicas_(replicas),
      end_time_(environment.clock.get_time()),
      // The nodes of a group fill their WALs at one rate, and should not checkpoint at one time.
      wal_byte_limit_(environment.settings.checkpoint_wal_bytes / 16 *
                      (8 + environment.random.draw_bits() % 9)) {}

bool Checkpointer::is_cache_full() const {
  const CacheAccount& cache = environment_.cache_account;
  return cache.total_bytes > environment_.memory_budget.get_cache_limit() &&
         cache.dirty_bytes > environment_.memory_budget.get_cache_limit() / 2;
}

// Unless someone waits for it, a checkpoint spreads its shards over most of the WAL that is written
// until the next one. A burst of table files would delay the WAL's syncs, which flush the whole
// disk.
bool Checkpointer::is_ahead_of_schedule() const {
  const Settings& settings = environment_.settings;
  const auto get_ratio = [](auto part, auto whole) {
    return static_cast<double>(part) / static_cast<double>(whole);
  };
  const double scheduled_share =
      std::max({1.125 * get_ratio(wal_.get_live_bytes() - start_wal_bytes_,
                                  std::min(settings.checkpoint_wal_bytes, max_wal_bytes_)),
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
  return (wal_.get_live_bytes() >= std::min(wal_byte_limit_, max_wal_bytes_) &&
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
  metadata_.wal_cursor = wal_.start_checkpoint();
  history_.add_index_entry();
  // The cursor becomes valid with the open batch, which is written only if it is not empty.
  environment_.group_commit.append_record(WalCheckpoint{});
  last_wal_batch_ = wal_.get_open_batch();
  // A replica that is created later has all of its records after the cursor.
  remaining_replicas_.assign(replicas_.get_replicas().rbegin(), replicas_.get_replicas().rend());
}

void Checkpointer::capture_replica(Replica& replica) {
  ShardState& state = replica.get_state();
  state.finish_effects();
  state.rewrite_live_wal_records();
  last_wal_batch_ = wal_.get_open_batch();
  if (state.get_applied_index() != state.get_checkpoint_index() || is_storing_all_metadata_) {
    captures_.push_back({&replica, state.get_metadata()});
  }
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
  environment_.store.write_batch({.pairs = std::move(pairs_)},
                                 [&account = environment_.cache_account,
                                  batch = environment_.cache_account.open_store_batch++] {
                                   account.durable_store_batch = batch;
                                 });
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

// Growing by doubling would stall the loop with large copies.
void Checkpointer::reserve_batch() {
  if (pairs_.get_capacity() < environment_.settings.checkpoint_batch_bytes) {
    pairs_.reserve_tail(environment_.settings.checkpoint_batch_bytes / 8 * 9);
  }
}

void Checkpointer::commit_checkpoint() {
  COVER_BRANCH("checkpoint_commit_submitted");
  phase_ = Phase::Committing;
  // A snapshot that was installed meanwhile has stored newer metadata.
  std::erase_if(captures_, [](const Capture& capture) {
    return capture.replica->get_raft_state().is_frozen() ||
           capture.replica->get_state().get_generation() != capture.metadata.generation;
  });
  StoreBatch batch;
  for (Capture& capture : captures_) {
    encode_fields(batch.pairs, StorePair{get_shard_metadata_key(capture.replica->get_shard()),
                                         encode_to_string(capture.metadata)});
  }
  for (Replica* replica : replicas_.get_replicas()) {
    if (replica->get_state().has_stale_generation()) {
      batch.deleted_ranges.push_back(replica->get_state().take_stale_range());
    }
  }
  metadata_.wal_index = history_.get_index_before(decode_cursor(metadata_.wal_cursor).position);
  encode_fields(batch.pairs, StorePair{node_metadata_key, encode_to_string(metadata_)});
  environment_.store.write_batch(std::move(batch), [this] {
    COVER_BRANCH("checkpoint_committed");
    for (const Capture& capture : std::exchange(captures_, {})) {
      capture.replica->get_state().record_checkpoint(capture.metadata.position.index);
    }
    wal_.release_segments(metadata_.wal_cursor);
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
