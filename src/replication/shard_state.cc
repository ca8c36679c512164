#include "replication/shard_state.h"

#include <algorithm>

#include "storage/store_keys.h"

namespace tandemkv {

ShardState::ShardState(ReplicaHost& host, ShardId shard, const std::vector<NodeId>& initial_voters)
    : log(host.log_bytes),
      host_(host),
      hard_state_{.shard = shard},
      cache_(std::make_unique<CellCache>(host.store, host.cache_account,
                                         get_generation_prefix(shard, 0), true)) {
  for (const NodeId node : initial_voters) {
    initial_view_.members.push_back({.node = node});
  }
}

void ShardState::set_hard_state(const HardState& hard_state) {
  const Trust old_trust = get_trust();
  hard_state_ = hard_state;
  if (get_trust() > old_trust) {
    previous_trust_ = old_trust;
    trust_batch_ = host_.group_commit.get_open_batch();
  }
  host_.highest_epoch = std::max(host_.highest_epoch, hard_state.epoch);
  host_.group_commit.append_record(hard_state_);
}

bool ShardState::raise_stored_indexes(std::vector<StoredIndex> members) {
  for (StoredIndex& member : members) {
    for (const StoredIndex& known : hard_state_.stored_indexes) {
      member.index = known.node == member.node ? std::max(member.index, known.index) : member.index;
    }
  }
  if (members == hard_state_.stored_indexes) {
    return false;
  }
  hard_state_.stored_indexes = std::move(members);
  host_.group_commit.append_record(hard_state_);
  return true;
}

Trust ShardState::get_durable_trust() const {
  return host_.group_commit.is_durable(trust_batch_) ? get_trust()
                                                     : std::min(previous_trust_, get_trust());
}

Trust ShardState::get_trust() const {
  if (hard_state_.is_excluded) {
    return Trust::Excluded;
  }
  return hard_state_.verified_boot_id == host_.boot_id || IS_MUTATED("V1_trust_any_disk")
             ? Trust::Verified
             : Trust::Unverified;
}

std::string_view ShardState::append_entry(Term term, std::string_view entry) {
  if (static_cast<EntryKind>(entry.at(0)) == EntryKind::View) {
    pending_views_.push_back(decode_trusted<View>(decode_trusted<Entry>(entry).detail));
  }
  return log.append_entry(term, entry);
}

void ShardState::truncate_after(LogIndex index) {
  COVER_BRANCH("log_truncation");
  for (LogIndex lost = index + 1; lost <= log.get_last_index(); ++lost) {
    const bool is_causal = static_cast<EntryKind>(log.get_entry(lost)[0]) == EntryKind::CausalWrite;
    host_.counters.lost_causal_writes += is_causal ? 1 : 0;
  }
  log.truncate_after(index);
  std::erase_if(pending_views_, [&](const View& view) { return view.position.index > index; });
}

std::optional<LogIndex> ShardState::merge_run(const EntryRun& run, bool& has_new_entries) {
  has_new_entries = false;
  if (!log.has_position(run.previous)) {
    return std::nullopt;
  }
  LogIndex index = run.previous.index;
  for (Decoder decoder(run.entries); !decoder.is_at_end();) {
    std::string_view entry;
    decoder(entry);
    CHECK_INVARIANT(!entry.empty(), "the entry after index={} is malformed", index);
    ++index;
    if (index <= log.get_last_index()) {
      if (log.get_position(index).term == run.term) {
        continue;
      }
      if (index <= commit_index_) {
        return std::nullopt;
      }
      truncate_after(index - 1);
    }
    append_entry(run.term, entry);
    has_new_entries = true;
  }
  return index;
}

void ShardState::write_entries(LogIndex first_index) {
  for (LogIndex run_end = first_index - 1; run_end < log.get_last_index();) {
    host_.group_commit.append_record(WalEntries{
        hard_state_.shard, commit_index_, log.get_run(run_end + 1, log.get_last_index(), run_end)});
  }
}

// Fills host.entries with some of the entries up to last_index, and prefetches their cells.
void ShardState::decode_entries(LogIndex last_index) {
  constexpr std::size_t max_prefetched_bytes = 8 * kibibyte;
  const std::string_view run = log.get_run(commit_index_ + 1, last_index, last_index).entries;
  prefetch_bytes(run.data(), std::min(run.size(), max_prefetched_bytes));
  host_.entries.clear();
  for (Decoder decoder(run); !decoder.is_at_end() && !host_.prefetcher.is_full();) {
    std::string_view bytes;
    decoder(bytes);
    Entry& entry = host_.entries.emplace_back();
    CHECK_INVARIANT(decode_fields(bytes, entry), "an entry after index={} is malformed",
                    commit_index_);
    committed_.prefetch_client(entry.id.client);
    visit_effects(entry.effects, [&](const Effect& effect, bool /*is_new_record*/) {
      host_.prefetcher.add_target(cache_->get_table(), effect.key, effect.cell_name);
    });
  }
  host_.prefetcher.prefetch_targets();
}

void ShardState::apply_entry(const Entry& entry) {
  committed_.apply_entry(entry, ++commit_index_);
  apply_effects(entry.effects, *cache_);
  if (entry.kind == EntryKind::StrongWrite || entry.kind == EntryKind::Prepare ||
      entry.kind == EntryKind::Cancel) {
    witness.drop_record(entry.id);
  } else if (entry.kind == EntryKind::View) {
    pending_views_.erase(pending_views_.begin());
    witness.drop_records_before(committed_.get_view().position);
  }
}

std::optional<std::string_view> ShardState::apply_entries(LogIndex index) {
  while (commit_index_ < index) {
    decode_entries(index);
    for (const Entry& entry : host_.entries) {
      apply_entry(entry);
      if (entry.kind == EntryKind::Marker) {
        return entry.detail;
      }
    }
  }
  return std::nullopt;
}

SlowReason ShardState::record_request(const ClientRequest& request, Operations operations,
                                      LogIndex fast_index) {
  if (!request.view.is_set()) {
    return SlowReason::NotStamped;
  }
  if (get_trust() != Trust::Verified && !IS_MUTATED("S1_accept_unverified")) {
    return SlowReason::Unverified;
  }
  if (((has_pending_view() || request.view != get_last_view().position) &&
       !IS_MUTATED("S1_ignore_view")) ||
      (request.view.term != hard_state_.term && !IS_MUTATED("S1_ignore_term")) ||
      get_last_view().get_voter_count() != host_.config.replica_count) {
    return SlowReason::OldView;
  }
  if (committed_.find_request(request.id).state != RequestState::New) {
    return SlowReason::AlreadyResolved;
  }
  const WitnessRecord* record = witness.get_records().find_item(request.id);
  if (record != nullptr && record->view == request.view && record->fast_index == fast_index) {
    return SlowReason::None;
  }
  const SlowReason reason =
      witness.check_record(request, operations, host_.settings.max_shard_witness_records);
  if (reason != SlowReason::None) {
    return reason;
  }
  const TimeBounds time = host_.cluster_clock.get_bounds();
  if (!time.is_precise && has_time_to_live(operations)) {
    return SlowReason::Time;
  }
  // X5: a replay runs at the time at which the witnesses received the request.
  ClientRequest timed_request = request;
  timed_request.witness_time_ms = time.latest_ms;
  host_.entry_buffer.clear_contents();
  encode_fields(host_.entry_buffer, timed_request);
  const std::string_view encoded_request = host_.entry_buffer.get_view();
  witness.add_record(decode_trusted<ClientRequest>(encoded_request), encoded_request,
                     host_.get_time() + host_.settings.witness_report_delay, fast_index);
  if (!IS_MUTATED("S1_skip_witness_write")) {
    host_.group_commit.append_record(WalWitness{hard_state_.shard, encoded_request});
  }
  return SlowReason::None;
}

ShardMetadata ShardState::get_metadata() const {
  return {generation_, log.get_position(commit_index_), log.get_term_starts(commit_index_),
          committed_.encode_state()};
}

void ShardState::install_metadata(const ShardMetadata& metadata) {
  generation_ = metadata.generation;
  commit_index_ = metadata.position.index;
  log.reset_log(commit_index_, metadata.term_starts);
  pending_views_.clear();
  committed_ = ControlState::decode_state(metadata.control_state);
  cache_ =
      std::make_unique<CellCache>(host_.store, host_.cache_account,
                                  get_generation_prefix(hard_state_.shard, generation_), false);
  witness.drop_records_before(committed_.get_view().position);
}

void ShardState::write_carry_over() {
  host_.group_commit.append_record(hard_state_);
  write_entries(commit_index_ + 1);
  if (IS_MUTATED("V6_drop_witness_records")) {
    return;
  }
  for (const auto& [id, record] : witness.get_records().get_items()) {
    host_.group_commit.append_record(WalWitness{hard_state_.shard, record.request});
  }
}

void ShardState::recover_record(std::string_view payload) {
  const auto type = get_frame_type<WalRecordType>(payload);
  payload.remove_prefix(1);
  if (type == WalRecordType::HardState) {
    hard_state_ = decode_trusted<HardState>(payload);
  } else if (type == WalRecordType::Entries) {
    const auto record = decode_trusted<WalEntries>(payload);
    // The run does not match if a checkpoint or a snapshot has replaced its entries.
    bool has_new_entries = false;
    if (const std::optional<LogIndex> last_index = merge_run(record.run, has_new_entries)) {
      while (apply_entries(std::min(record.commit_index, *last_index))) {
      }
    }
  } else {
    CHECK_INVARIANT(type == WalRecordType::Witness, "WAL record type={} is unknown", type);
    const std::string_view encoded_request = decode_trusted<WalWitness>(payload).request;
    const auto request = decode_trusted<ClientRequest>(encoded_request);
    if (request.view >= committed_.get_view().position &&
        committed_.find_request(request.id).state == RequestState::New) {
      witness.add_record(request, encoded_request, host_.get_time(), 0);
    }
  }
}

}  // namespace tandemkv
