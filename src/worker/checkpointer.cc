#include "worker/checkpointer.h"

#include <absl/algorithm/container.h>

#include <memory>
#include <utility>

#include "common/instrumentation.h"
#include "store/store_keys.h"
#include "worker/child_creator.h"

namespace tandemkv {

Checkpointer::Checkpointer(const ShardEnvironment& environment, Wal& wal, WalHistory& history,
                           ReplicaSet& replicas, CheckpointPacer& pacer)
    : environment_(environment),
      wal_(wal),
      history_(history),
      replicas_(replicas),
      pacer_(pacer),
      batch_(environment.settings, environment.store, environment.cache_account) {}

bool Checkpointer::is_awaited() const {
  return is_urgent_ || (current_replica_ != nullptr &&
                        current_replica_->get_state().get_cells().is_awaiting_write_back());
}

bool Checkpointer::is_due() const {
  return is_requested_ || is_all_metadata_requested_ || pacer_.is_checkpoint_due(last_wal_batch_);
}

bool Checkpointer::run_slice(std::size_t record_count) {
  if (environment_.checkpoint_signals.take_request()) {
    is_requested_ = is_expedited_ = true;
    is_urgent_ |= environment_.checkpoint_signals.take_urgent_request() ||
                  !SnapshotPacer::is_serving_players(environment_.peers.get_own_state().load);
  }
  if (phase_ == Phase::Idle && !environment_.group_commit.is_writing() && is_due()) {
    start_checkpoint();
  }
  // A record cannot be evicted between its write-back and the end of its batch, but loads fill it.
  const CacheAccount& cache = environment_.cache_account;
  const std::size_t max_clean_bytes = environment_.memory_budget.get_cache_limit() / 4 * 5 +
                                      2 * environment_.settings.checkpoint_batch_bytes;
  if (phase_ != Phase::Idle && cache.total_bytes - cache.dirty_bytes > max_clean_bytes) {
    is_urgent_ = true;
  }
  pacer_.update_store_urgency(
      is_awaited() || !freezes_.empty() || environment_.checkpoint_signals.has_submission_request(),
      batch_.can_submit());
  for (const ReplicaRole role : {ReplicaRole::Leader, ReplicaRole::Follower}) {
    environment_.checkpoint_signals.set_at_limit(role, pacer_.is_at_limit(role));
  }
  const auto has_due_cells = [&] {
    return phase_ == Phase::WritingCells && !is_ahead_of_schedule();
  };
  const auto can_write = [&] {
    return batch_.can_submit() && (!freezes_.empty() || has_due_cells());
  };
  if (can_write()) {
    if (freezes_.empty()) {
      write_cells(is_awaited()
                      ? record_count
                      : std::max(pacer_.scale_slice(record_count), min_slice_record_count));
    } else {
      continue_freeze(freezes_.begin(), record_count);
    }
  } else if (is_expedited_ && phase_ == Phase::WritingCells && batch_.can_submit()) {
    write_expedited_cells();
  }
  if (batch_.can_submit() && environment_.checkpoint_signals.take_submission_request()) {
    submit_cells(true);
  } else if (phase_ == Phase::WritingCells && batch_.count_unwritten_batches() == 0 &&
             pacer_.is_batch_due()) {
    // Few pairs may stand for many writes, which count against the limits until they are durable.
    submit_cells(is_awaited());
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
  pacer_.start_checkpoint();
  start_cursor_ = wal_.start_checkpoint();
  history_.add_index_entry();
  // The cursor becomes valid with the open batch, which is written only if it is not empty.
  environment_.group_commit.append_record(WalCheckpoint{});
  last_wal_batch_ = wal_.get_open_batch();
  // A replica that is created later has all of its records after the cursor.
  remaining_replicas_.assign(replicas_.get_replicas().rbegin(), replicas_.get_replicas().rend());
  replica_count_ = remaining_replicas_.size();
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
  captures_.push_back({&replica, std::nullopt, wal_.get_durable_end(), last_wal_batch_,
                       state.get_cells().get_replay_bytes()});
  if (state.get_applied_index() != state.get_checkpoint_index() || is_storing_all_metadata_) {
    const ControlState& committed = state.get_committed();
    captures_.back().metadata = {replica.get_shard(), state.get_metadata({})};
    state.begin_capture();
    batch_.add_captured_bytes(committed.get_client_bytes() + committed.get_lock_bytes());
  }
  state.get_cells().begin_write_back();
  selected_bytes_ = state.get_cells().estimate_selected_bytes();
  unwritten_replay_bytes_ = captures_.back().replay_bytes;
  CHECK_INVARIANT(unwritten_replay_bytes_ >= 0, "shard={} has replay_bytes={}", replica.get_shard(),
                  unwritten_replay_bytes_);
}

// Returns true once the last capture is complete. A slot takes about 0.3 us.
bool Checkpointer::continue_capture(std::size_t record_count) {
  std::optional<CapturedMetadata>& captured = captures_.back().metadata;
  if (captured && captured->control_state == nullptr) {
    captured->control_state = current_replica_->get_state().continue_capture(
        record_count * environment_.settings.slice_cell_count / 256 + 1);
  }
  return !captured || captured->control_state != nullptr;
}

void Checkpointer::record_progress() {
  double unwritten_share = 0;
  std::int64_t replay_bytes = 0;
  if (current_replica_ != nullptr) {
    // A freeze may have selected more.
    const std::size_t byte_count = std::min(
        selected_bytes_, current_replica_->get_state().get_cells().estimate_selected_bytes());
    unwritten_share =
        static_cast<double>(byte_count + 1) / static_cast<double>(selected_bytes_ + 1);
    replay_bytes =
        std::min(unwritten_replay_bytes_,
                 static_cast<std::int64_t>(unwritten_share *
                                           static_cast<double>(captures_.back().replay_bytes)));
  }
  // The metadata shard is last and nearly empty, so it gets no share of the time.
  const bool has_metadata_shard =
      !remaining_replicas_.empty() &&
      remaining_replicas_.front()->get_shard() == environment_.shards.get_metadata_shard();
  const double written_count =
      static_cast<double>(replica_count_ - remaining_replicas_.size()) - unwritten_share;
  const std::size_t total_count =
      std::max<std::size_t>(replica_count_ - (has_metadata_shard ? 1 : 0), 1);
  pacer_.record_progress(written_count / static_cast<double>(total_count),
                         std::exchange(unwritten_replay_bytes_, replay_bytes) - replay_bytes);
}

void Checkpointer::write_cells(std::size_t record_count) {
  if (current_replica_ == nullptr && !remaining_replicas_.empty()) {
    current_replica_ = remaining_replicas_.back();
    remaining_replicas_.pop_back();
    capture_replica(*current_replica_);
  }
  if (current_replica_ != nullptr && continue_capture(record_count) &&
      write_back_records(*current_replica_, record_count)) {
    current_replica_ = nullptr;
  }
  record_progress();
  if (current_replica_ == nullptr && remaining_replicas_.empty()) {
    phase_ = Phase::AwaitingWal;
  }
  if (phase_ == Phase::AwaitingWal || batch_.is_full()) {
    submit_cells(is_awaited());
  }
  if (phase_ == Phase::WritingCells) {
    batch_.reserve_batch();
  }
}

// B9. A record takes about 1 us, so this uses an eighth of the event loop.
void Checkpointer::write_expedited_cells() {
  const Instant now = environment_.clock.get_time();
  if (now - step_time_ >= std::chrono::milliseconds(1)) {
    COVER_BRANCH("B9_checkpoint_step");
    const Duration elapsed_time = now - std::exchange(step_time_, now);
    write_cells(static_cast<std::size_t>(std::min<Duration::rep>(elapsed_time.count() / 8, 512)));
  }
}

// Returns true when no selected record of replica is left.
bool Checkpointer::write_back_records(Replica& replica, std::size_t record_count) {
  ByteBuffer& pairs = batch_.get_pairs();
  const std::size_t offset = pairs.get_size();
  const bool is_complete = replica.get_state().get_cells().write_back_records(
      pairs, batch_.get_deferred_pairs(), record_count);
  if (ShardLeader* leader = replica.get_leader()) {
    leader->get_snapshot_transfers().handle_written_cells(pairs.get_view().substr(offset));
  }
  return is_complete;
}

void Checkpointer::submit_cells(bool is_awaited) {
  COVER_BRANCH("checkpoint_cells_submitted");
  MetadataPairs metadata_pairs;
  const std::size_t old_count = wal_starts_.size();
  std::function<void()> record_captures = commit_captures(metadata_pairs);
  const std::size_t count = wal_starts_.size();
  std::string cursor;
  if (count > old_count && count < previous_wal_starts_.size()) {
    COVER_BRANCH("V6_cursor_advanced_early");
    cursor = encode_cursor(previous_wal_starts_[count]);
    add_node_metadata(metadata_pairs.get_pairs(), cursor);
  }
  const Duration write_duration = pacer_.take_write_duration();
  batch_.submit_batch(std::move(metadata_pairs), is_awaited ? Duration(0) : write_duration,
                      [this, record_captures = std::move(record_captures), cursor,
                       replay_bytes = pacer_.get_written_replay_bytes()] {
                        pacer_.record_durable_batch(replay_bytes);
                        record_captures();
                        if (!cursor.empty()) {
                          const std::uint64_t old_bytes = wal_.get_live_bytes();
                          wal_.release_segments(cursor);
                          pacer_.record_wal_release(old_bytes - wal_.get_live_bytes());
                        }
                      });
}

std::function<void()> Checkpointer::commit_captures(MetadataPairs& pairs) {
  std::vector<std::pair<Replica*, LogIndex>> indexes;
  std::vector<std::pair<Replica*, std::int64_t>> releases;
  std::vector<std::function<void()>> creations;
  // Returns false if a snapshot that was installed meanwhile has stored newer metadata.
  const auto prepare_metadata = [&](Replica& replica, ShardMetadata& metadata) {
    ShardState& state = replica.get_state();
    if (replica.get_raft_state().is_frozen() || state.get_generation() != metadata.generation) {
      return false;
    }
    if (state.has_unstored_children()) [[unlikely]] {
      creations.push_back(store_children(environment_, replicas_, replica, metadata.position.index,
                                         pairs.get_pairs()));
    }
    metadata.shared_cells = state.get_shared_cells();
    indexes.emplace_back(&replica, metadata.position.index);
    return true;
  };
  // A regular capture that has taken the children was a later one.
  if (std::optional<Freeze> freeze = std::exchange(finished_freeze_, std::nullopt);
      freeze &&
      freeze->replica->get_state().has_unstored_child(freeze->split_metadata->position.index) &&
      prepare_metadata(*freeze->replica, *freeze->split_metadata)) [[unlikely]] {
    encode_fields(pairs.get_pairs(), StorePair{get_shard_metadata_key(freeze->replica->get_shard()),
                                               encode_to_string(*freeze->split_metadata)});
    for (Capture& capture : captures_) {
      if (capture.replica == freeze->replica && capture.metadata &&
          capture.metadata->metadata.position < freeze->split_metadata->position) {
        COVER_BRANCH("SP5_capture_replaced");
        capture.is_replaced = true;
      }
    }
  }
  for (; !captures_.empty() && captures_.front().replica != current_replica_ &&
         captures_.front().wal_batch <= wal_.get_durable_batch();
       captures_.pop_front()) {
    auto& [replica, captured, wal_start, wal_batch, replay_bytes, is_replaced] = captures_.front();
    releases.emplace_back(replica, replay_bytes);
    wal_starts_.push_back(wal_start);
    if (captured && !is_replaced && prepare_metadata(*replica, captured->metadata)) {
      pairs.add_shard(std::move(*captured));
    }
  }
  if (has_unsubmitted_splits()) [[unlikely]] {
    metadata_.split_hashes = replicas_.get_known_splits();
    add_node_metadata(pairs.get_pairs(), metadata_.wal_cursor);
  }
  return [this, indexes = std::move(indexes), releases = std::move(releases),
          creations = std::move(creations), split_hashes = metadata_.split_hashes] {
    replicas_.add_stored_splits(split_hashes);
    for (const auto& create_children : creations) {
      create_children();
    }
    for (const auto& [replica, replay_bytes] : releases) {
      replica->get_state().get_cells().release_replay_bytes();
      pacer_.record_replay_release(replay_bytes);
    }
    for (const auto& [replica, index] : indexes) {
      replica->get_state().record_checkpoint(index);
    }
  };
}

void Checkpointer::add_node_metadata(ByteBuffer& pairs, std::string wal_cursor) {
  metadata_.wal_index = history_.get_index();
  metadata_.time_corrections = history_.list_time_corrections();
  metadata_.wal_cursor = std::move(wal_cursor);
  if (has_unstored_wal_end()) {
    wal_end_time_ = environment_.clock.get_time();
    metadata_.min_wal_end = wal_.get_durable_end().position;
  }
  encode_fields(pairs, StorePair{node_metadata_key, encode_to_string(metadata_)});
}

bool Checkpointer::has_unstored_wal_end() const {
  return environment_.replica_count == 1 && !metadata_.wal_cursor.empty() &&
         metadata_.min_wal_end < wal_.get_durable_end().position;
}

// The store keeps the order of batches, so the cursor in metadata_ is valid when this is written.
void Checkpointer::store_wal_end() {
  wal_end_time_ = environment_.clock.get_time();
  metadata_.min_wal_end = wal_.get_durable_end().position;
  StoreBatch batch;
  encode_fields(batch.pairs, StorePair{node_metadata_key, encode_to_string(metadata_)});
  ++pending_wal_end_count_;
  environment_.store.write_batch(std::move(batch), [this] { --pending_wal_end_count_; });
}

// During a checkpoint, the batch would end the pacing of the earlier ones.
void Checkpointer::run_timers() {
  constexpr Duration wal_end_interval = std::chrono::seconds(5);
  if (phase_ == Phase::Idle && pending_wal_end_count_ == 0 && has_unstored_wal_end() &&
      environment_.clock.get_time() >= wal_end_time_ + wal_end_interval) {
    store_wal_end();
  }
}

bool Checkpointer::store_final_wal_end() {
  if (!std::exchange(has_final_wal_end_, true) && has_unstored_wal_end()) {
    store_wal_end();
  }
  return pending_wal_end_count_ == 0;
}

void Checkpointer::freeze_replica(Replica& replica, std::function<void()> callback,
                                  std::optional<ShardMetadata> split_metadata) {
  // A cache keeps the values of one instant only.
  const auto find_freeze = [&] { return std::ranges::find(freezes_, &replica, &Freeze::replica); };
  while (find_freeze() != freezes_.end()) {
    continue_freeze(find_freeze(), SIZE_MAX);
  }
  // A2. Within one batch, the cache's newer cells would precede the deferred ones.
  if (replica.get_state().get_cells().has_entries_in_open_batch()) {
    submit_cells(true);
  }
  replica.get_state().get_cells().begin_freeze();
  freezes_.push_back({&replica, std::move(callback), std::move(split_metadata)});
}

void Checkpointer::continue_freeze(std::vector<Freeze>::iterator freeze, std::size_t record_count) {
  if (!freeze->replica->get_state().get_cells().is_freezing()) {
    freezes_.erase(freeze);
  } else if (write_back_records(*freeze->replica, record_count)) {
    if (freeze->split_metadata) {
      finished_freeze_ = {freeze->replica, nullptr, std::move(freeze->split_metadata)};
    }
    submit_cells(true);
    freeze->callback();
    freezes_.erase(freeze);
  } else {
    if (batch_.is_full()) {
      submit_cells(true);
    }
    batch_.reserve_batch();
  }
}

void Checkpointer::commit_checkpoint() {
  COVER_BRANCH("checkpoint_commit_submitted");
  phase_ = Phase::Committing;
  StoreBatch batch;
  batch.write_duration = is_awaited() ? Duration(0) : pacer_.take_write_duration();
  const auto metadata_pairs = std::make_shared<MetadataPairs>();
  batch.complete_pairs = [metadata_pairs](ByteBuffer& pairs) {
    metadata_pairs->append_pairs(pairs);
    return true;
  };
  std::function<void()> record_captures = commit_captures(*metadata_pairs);
  CHECK_INVARIANT(captures_.empty(), "{} captures remain at last_wal_batch={}", captures_.size(),
                  last_wal_batch_);
  for (Replica* replica : replicas_.get_replicas()) {
    if (replica->get_state().has_stale_generation()) {
      absl::c_move(replica->get_state().take_stale_ranges(),
                   std::back_inserter(batch.deleted_ranges));
    }
  }
  add_node_metadata(metadata_pairs->get_pairs(), start_cursor_);
  environment_.store.write_batch(std::move(batch),
                                 [this, record_captures = std::move(record_captures)] {
                                   COVER_BRANCH("checkpoint_committed");
                                   record_captures();
                                   wal_.release_segments(start_cursor_);
                                   pacer_.finish_checkpoint();
                                   ++environment_.counters.checkpoints;
                                   phase_ = Phase::Idle;
                                   // Whoever still needs one asks again.
                                   environment_.checkpoint_signals.take_request();
                                   environment_.checkpoint_signals.take_urgent_request();
                                   is_requested_ = is_urgent_ = is_expedited_ = false;
                                 });
}

}  // namespace tandemkv
