#include "shard/state/shard_state.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "raft/wal_records.h"
#include "store/store_keys.h"

namespace tandemkv {

ShardState::ShardState(const ShardEnvironment& environment, RaftState& raft, Witness& witness,
                       ShardCells& cells)
    : environment_(environment),
      raft_(raft),
      witness_(witness),
      cells_(cells),
      client_table_(environment.memory_budget.reserve_bytes(MemoryPool::ClientTables, 0)),
      lock_table_(environment.memory_budget.reserve_bytes(MemoryPool::Transactions, 0)) {}

void ShardState::update_reservations() {
  client_table_.set_byte_count(committed_.get_client_bytes());
  lock_table_.set_byte_count(committed_.get_lock_bytes());
}

std::span<const Entry> ShardState::decode_entries() {
  constexpr std::size_t max_prefetched_bytes = 8 * kibibyte;
  const PendingVersions* const versions = cells_.get_versions();
  const bool needs_lookups = versions == nullptr && !cells_.is_deferring();
  PrefetchList& list = environment_.scratch.prefetcher.get_list();
  LogIndex run_end = 0;
  const auto [previous, term, run] =
      raft_.get_log().get_run(applied_index_ + 1, raft_.get_commit_index(), run_end);
  if (cells_.is_deferring()) {
    raft_.get_log().prefetch_headers(run.data(), applied_index_ + 1,
                                     std::min(run_end, applied_index_ + Prefetcher::capacity));
  } else {
    list.add_bytes(run.data(), std::min(run.size(), max_prefetched_bytes));
  }
  std::vector<Entry>& entries = environment_.scratch.entries;
  Prefetcher& prefetcher = environment_.scratch.prefetcher;
  entries.clear();
  witness_.get_records().prefetch_index(list);
  witness_.get_records().prefetch_items(list);
  if (versions != nullptr) {
    versions->prefetch_oldest(std::min<std::size_t>(run_end - applied_index_, Prefetcher::capacity),
                              list);
  }
  if (versions != nullptr || needs_lookups) {
    get_cache().prefetch_members(list);
  }
  list.prefetch_ranges();
  for (Decoder decoder(run);
       !decoder.is_at_end() && !prefetcher.is_full() && entries.size() < Prefetcher::capacity;) {
    std::string_view bytes;
    decoder(bytes);
    Entry& entry = entries.emplace_back();
    if (!is_entry_intact(raft_.get_shard(), {term, previous.index + entries.size()}, bytes) ||
        !decode_fields(bytes, entry)) [[unlikely]] {
      entries.pop_back();
      break;
    }
    committed_.prefetch_client(entry.id.client, list);
    if (entry.kind == EntryKind::Prepare || entry.kind == EntryKind::Decision) {
      committed_.get_locks().prefetch_index(list);
      committed_.get_locks().prefetch_items(list);
    }
    if (needs_lookups && entry.effects.size() <= max_prefetched_bytes) {
      visit_effects(entry.effects, [&](const Effect& effect, bool /*is_new_record*/) {
        prefetcher.add_target(get_cache().get_table(), effect.key, effect.cell_name);
      });
    }
    if (entry.kind == EntryKind::Marker) {
      break;  // The buffer must have no later entry when the marker is applied.
    }
  }
  if (needs_lookups) {
    get_cache().prefetch_dirty_list(list);
  } else if (versions != nullptr) {
    versions->prefetch_commits(applied_index_ + entries.size(), list);
  }
  prefetcher.prefetch_targets();
  return entries;
}

// The deletions pass through the queue, which may still hold the effects that create the records.
void ShardState::delete_result_records(std::vector<LogIndex>& freed_results) {
  auto effects = std::make_unique<ByteBuffer>();
  for (const LogIndex index : freed_results) {
    encode_fields(
        *effects,
        Effect{make_result_key(index, committed_.get_split().range), result_cell_name, {}});
  }
  freed_results.clear();
  const std::string_view view = effects->get_view();
  cells_.add_effects(applied_index_, view, std::move(effects));
}

void ShardState::apply_entry(const Entry& entry, bool is_deferred) {
  std::vector<LogIndex>& freed_results = environment_.scratch.freed_results;
  committed_.apply_entry(entry, ++applied_index_, &freed_results, capture_.get());
  if (!is_deferred) {
    cells_.add_effects(applied_index_, entry.effects);
  }
  if (!freed_results.empty()) [[unlikely]] {
    delete_result_records(freed_results);
  }
  // S4: no failover can need these records any more.
  if (entry.kind == EntryKind::StrongWrite || entry.kind == EntryKind::Prepare ||
      entry.kind == EntryKind::Cancel) {
    witness_.drop_record(entry.id);
  } else if (entry.kind == EntryKind::View) {
    witness_.drop_records_before(committed_.get_view().position);
  } else if (entry.kind == EntryKind::Marker) {
    finish_effects();
    environment_.marker_listener.handle_marker(raft_.get_shard(), entry.detail);
  } else if (entry.kind == EntryKind::TermLeader) {
    raft_.add_logged_leader(decode_trusted<TermLeader>(entry.detail));
  } else if (entry.kind == EntryKind::Split) {
    add_child(decode_trusted<SplitDetail>(entry.detail));
  }
}

// No later entry has an effect on the child's cells, so any later write-back has all of them.
void ShardState::add_child(const SplitDetail& detail) {
  COVER_BRANCH("SP3_split_applied");
  ChildShard child{ShardId{to_integer(environment_.shards.get_metadata_shard()) +
                           static_cast<std::uint32_t>(detail.split_hashes.size())},
                   committed_.make_child_state(detail), get_metadata({})};
  child.metadata.control_state = child.control_state.encode_state();
  unstored_children_.push_back(std::move(child));
  environment_.split_listener.handle_split(raft_.get_shard());
}

std::vector<ChildShard> ShardState::take_children(LogIndex index) {
  std::vector<ChildShard> children;
  while (has_unstored_child(index)) {
    ChildShard& child = children.emplace_back(std::move(unstored_children_.front()));
    unstored_children_.erase(unstored_children_.begin());
    const KeyHash first_hash = child.control_state.get_split().range.first;
    shared_cells_.generation_prefix = get_cache().get_generation_prefix();
    child.metadata.shared_cells = shared_cells_;
    child.metadata.shared_cells.hashes.first = first_hash;
    shared_cells_.hashes.last = first_hash - 1;
    stored_split_index_ = child.metadata.position.index;
    environment_.shared_generations.set_cells(raft_.get_shard(), shared_cells_);
    has_stale_generation_ = true;  // The node may create no replica of the child.
  }
  return children;
}

// Hashes are uniform, so the replicas of a generation have its bytes in the ratio of their ranges.
std::uint64_t ShardState::estimate_stored_bytes() const {
  const auto byte_count = static_cast<double>(
      environment_.store.count_group_bytes(get_cache().get_generation_prefix()));
  return static_cast<std::uint64_t>(byte_count * environment_.shared_generations.get_share(
                                                     raft_.get_shard(), environment_.shards));
}

AnchorMatch ShardState::match_anchor(const LogAnchor& anchor, LogIndex last_read_index) const {
  const Log& log = raft_.get_log();
  if (std::max(anchor.position.index, last_read_index) > raft_.get_commit_index()) {
    return AnchorMatch::Unknown;
  }
  if (anchor.position.is_set() && !log.has_position(anchor.position)) {
    return AnchorMatch::Different;
  }
  const BootId boot_id = find_leader_boot_id(raft_.get_logged_leaders(), anchor.position.term);
  if (anchor.leader_boot_id == BootId::None || anchor.leader_boot_id == boot_id) {
    return AnchorMatch::Same;
  }
  // The TermLeader entry follows the replayed writes of its term.
  return boot_id == BootId::None && log.get_position(applied_index_).term <= anchor.position.term
             ? AnchorMatch::Unknown
             : AnchorMatch::Different;
}

void ShardState::apply_entries() {
  if (applied_index_ == raft_.get_commit_index() || raft_.is_frozen()) {
    return;
  }
  while (applied_index_ < raft_.get_commit_index()) {
    const std::span<const Entry> entries = decode_entries();
    if (entries.empty()) [[unlikely]] {
      break;
    }
    const bool is_deferred = cells_.is_deferring();
    const auto has_effects = [](const Entry& entry) { return !entry.effects.empty(); };
    if (is_deferred &&
        (cells_.has_deferred_entries() || std::ranges::any_of(entries, has_effects))) {
      cells_.defer_entries(
          raft_.get_log().share_run(applied_index_ + 1, applied_index_ + entries.size()));
    }
    for (const Entry& entry : entries) {
      apply_entry(entry, is_deferred);
    }
  }
  advance_cached_index();
  update_reservations();
}

std::size_t ShardState::apply_effect_slice(std::size_t max_work) {
  const std::size_t work = cells_.apply_slice(max_work);
  advance_cached_index();
  return work;
}

void ShardState::advance_cached_index() {
  cached_index_ = applied_index_;
  if (!cells_.get_queue().is_empty()) {
    COVER_BRANCH("U6_effects_queued");
    cached_index_ = cells_.get_queue().get_first_index() - 1;
    environment_.work_scheduler.schedule_slice(raft_.get_shard());
  }
}

ShardMetadata ShardState::get_metadata(std::string control_state) const {
  const Log& log = raft_.get_log();
  return {generation_,
          log.get_position(applied_index_),
          log.get_term_starts(applied_index_),
          std::move(control_state),
          raft_.get_logged_leaders(),
          shared_cells_};
}

void ShardState::set_generation(std::uint32_t generation, const SharedCells& shared_cells) {
  generation_ = generation;
  shared_cells_ = shared_cells;
  unstored_children_.clear();  // After an erasure, no child is needed here.
  stored_split_index_ = 0;
  environment_.shared_generations.set_cells(raft_.get_shard(), shared_cells);
  cells_.reset_cells(shared_cells.is_set() ? shared_cells.generation_prefix
                                           : get_generation_prefix(raft_.get_shard(), generation));
}

void ShardState::recover_metadata(const ShardMetadata& metadata) {
  if (!metadata.initial_hard_state.empty()) {
    raft_.recover_record(decode_trusted<HardState>(metadata.initial_hard_state));
  }
  install_metadata(metadata);
}

void ShardState::install_metadata(const ShardMetadata& metadata) {
  set_generation(metadata.generation, metadata.shared_cells);
  applied_index_ = cached_index_ = checkpoint_index_ = metadata.position.index;
  has_stale_generation_ = generation_ > 0 || shared_cells_.is_set();
  if (capture_ != nullptr) {
    committed_.continue_capture(*capture_, SIZE_MAX);
  }
  committed_ = ControlState::decode_state(metadata.control_state);
  raft_.set_logged_leaders(metadata.term_leaders);
  update_reservations();
  raft_.reset_log(applied_index_, metadata.term_starts, committed_.get_view());
  witness_.drop_records_before(committed_.get_view().position);
}

void ShardState::rewrite_live_wal_records() {
  environment_.group_commit.append_record(raft_.get_hard_state());
  raft_.write_entries(applied_index_ + 1);
  witness_.rewrite_wal_records();
}

std::vector<KeyRange> ShardState::list_stale_ranges() const {
  return environment_.shared_generations.list_stale_ranges(raft_.get_shard(), generation_);
}

std::vector<KeyRange> ShardState::take_stale_ranges() {
  has_stale_generation_ = false;
  return list_stale_ranges();
}

std::string ShardState::open_generation() {
  next_generation_ = environment_.store.allocate_generation(generation_);
  return get_generation_prefix(raft_.get_shard(), next_generation_);
}

void ShardState::replace_state(StoreBatch batch, ShardMetadata metadata,
                               LogIndex newest_cell_index) {
  CHECK_INVARIANT(next_generation_ > generation_ && !raft_.is_frozen(),
                  "next_generation={} cannot replace generation={} of shard={}", next_generation_,
                  generation_, raft_.get_shard());
  raft_.freeze_log();
  newest_cell_index_ = newest_cell_index;
  metadata.generation = next_generation_;
  metadata.shared_cells = {};
  encode_fields(batch.pairs,
                StorePair{get_shard_metadata_key(raft_.get_shard()), encode_to_string(metadata)});
  COVER_BRANCH("snapshot_metadata_write");
  environment_.store.write_batch(std::move(batch), [this, metadata = std::move(metadata)] {
    COVER_BRANCH("snapshot_installed");
    install_metadata(metadata);
    raft_.set_store_generation(generation_);
    raft_.set_condition(CellCondition::Unconfirmed);
    // A checkpoint in progress may add cells to the old generation, so its end deletes them again.
    environment_.store.write_batch({.deleted_ranges = list_stale_ranges()}, [] {});
  });
}

StoreBatch ShardState::discard_cells() {
  set_generation(environment_.store.allocate_generation(generation_), {});
  cached_index_ = checkpoint_index_ = applied_index_;
  has_stale_generation_ = true;  // As in replace_state.
  StoreBatch batch{.deleted_ranges = list_stale_ranges()};
  encode_fields(batch.pairs, StorePair{get_shard_metadata_key(raft_.get_shard()),
                                       encode_to_string(get_metadata(committed_.encode_state()))});
  return batch;
}

void ShardState::recover_record(std::string_view payload) {
  const auto type = get_frame_type<WalRecordType>(payload);
  std::forward_list<std::string> buffers;
  if (type == WalRecordType::HardState) {
    raft_.recover_record(decode_trusted<HardState>(payload.substr(1)));
  } else if (const std::optional<WalEntries> record = decode_wal_entries(payload, buffers)) {
    raft_.recover_record(*record);
    // A record has a few entries, too few for their cache misses to overlap.
    if (raft_.get_commit_index() >= applied_index_ + 4 * apply_batch_size) {
      apply_entries();
    }
  } else {
    CHECK_INVARIANT(type == WalRecordType::Witness, "WAL record type={} is unknown", type);
    witness_.recover_record(decode_trusted<WalWitness>(payload.substr(1)).request, committed_);
  }
}

}  // namespace tandemkv
