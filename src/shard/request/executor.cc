#include "shard/request/executor.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/instrumentation.h"
#include "data/cells.h"
#include "data/footprint.h"
#include "data/record_deletion.h"
#include "data/stored_outcome.h"
#include "shard/request/transaction_parts.h"

namespace tandemkv {

Executor::Executor(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
                   const ShardState& state, const CellIntegrity& integrity)
    : environment_(environment),
      raft_(raft),
      log_(raft.get_log()),
      leader_(leader),
      state_(state),
      integrity_(integrity),
      cache_(state.get_cache()),
      latest_(state.get_committed()),
      versions_(cache_, leader.get_term()),
      pending_entries_(environment.memory_budget.reserve_bytes(MemoryPool::PendingEntries, 0)),
      pinned_memory_(environment.admission.reserve_pinned_bytes()),
      client_table_(environment.memory_budget.reserve_bytes(MemoryPool::ClientTables, 0)) {
  CHECK_INVARIANT(state.get_applied_index() == raft.get_commit_index(),
                  "applied_index={} of shard={} is behind commit_index={}",
                  state.get_applied_index(), raft.get_shard(), raft.get_commit_index());
  versions_.set_split_count(latest_.get_split().split_hashes.size());
  for (const auto& [transaction, lock] : latest_.get_locks().get_items()) {
    pending_additions_.add_prepare(lock.prepared_effects);
  }
  for (LogIndex index = raft.get_commit_index() + 1; index <= log_.get_last_index(); ++index) {
    const std::string_view stored_entry = log_.get_entry(index);
    add_pending_entry(decode_trusted<Entry>(stored_entry), stored_entry, index);
  }
  state.get_cells().set_versions(&versions_);
}

// The node's table follows only committed splits.
HashRange Executor::get_latest_hashes() const {
  const HashRange range = environment_.shards.get_range(raft_.get_shard());
  return {range.first, std::min(range.last, latest_.get_split().range.last)};
}

void Executor::add_pending_entry(const Entry& entry, std::string_view stored_entry,
                                 LogIndex index) {
  if (entry.kind == EntryKind::Prepare && entry.outcome == ErrorCode::Ok) {
    pending_additions_.add_prepare(decode_trusted<PrepareDetail>(entry.detail).prepared_effects);
  } else if (entry.kind == EntryKind::Decision) {
    const TransactionId transaction = decode_trusted<DecisionDetail>(entry.detail).transaction;
    pending_additions_.remove_prepare(latest_.get_locks().find_item(transaction)->prepared_effects);
  }
  latest_.apply_entry(entry, index);
  if (entry.kind == EntryKind::Split) [[unlikely]] {
    versions_.set_split_count(latest_.get_split().split_hashes.size());
  }
  unassigned_keys_.add_entry(entry);
  client_table_.set_byte_count(latest_.get_client_bytes());
  versions_.add_effects(stored_entry.substr(stored_entry.size() - entry.effects.size()), index,
                        entry.kind == EntryKind::ExpireRecord);
  pending_entries_.set_byte_count(get_pending_bytes() + get_varint_size(stored_entry.size()) +
                                  stored_entry.size());
  pinned_memory_.set_byte_count(versions_.get_pinned_bytes());
}

void Executor::append_entry(const Entry& entry) {
  ByteBuffer& encoded_entry = environment_.scratch.encoded_record;
  encoded_entry.clear_contents();
  // The effects end the entry and can have megabytes, so only the log copies them. Their size
  // replaces the last byte, which is the size of the empty effects.
  Entry header = entry;
  header.effects = {};
  encode_fields(encoded_entry, header);
  encoded_entry.set_size(encoded_entry.get_size() - 1);
  encode_fields(encoded_entry, entry.effects.size());
  const std::string_view stored_entry =
      leader_.append_entry(encoded_entry.get_view(), entry.effects);
  // No pool accounts for these buffers.
  if (encoded_entry.get_size() > max_unpaced_bytes) [[unlikely]] {
    encoded_entry = {};
  }
  add_pending_entry(entry, stored_entry, log_.get_last_index());
  if (environment_.scratch.encoded_detail.get_size() > max_unpaced_bytes) [[unlikely]] {
    environment_.scratch.encoded_detail = {};
  }
}

void Executor::add_closed_client(const ClientId& client) {
  // The oldest have expired as idle clients meanwhile.
  if (const std::size_t count = latest_.get_client_count(); closed_clients_.size() > 2 * count) {
    closed_clients_.erase(closed_clients_.begin(),
                          closed_clients_.end() - static_cast<std::ptrdiff_t>(count));
  }
  closed_clients_.emplace_back(environment_.clock.get_time(), client);
}

// The floor rises to their ids, and must stay below the new ids that are on their way.
void Executor::expire_closed_clients(Duration retention) {
  constexpr std::size_t max_clients_per_entry = 1024;
  const std::size_t max_count = std::min(closed_clients_.size() / 16 + 1, max_clients_per_entry);
  const Instant max_close_time = environment_.clock.get_time() - retention;
  ClientExpiryDetail detail;
  while (detail.closed_clients.size() < max_count && !closed_clients_.empty() &&
         closed_clients_.front().first <= max_close_time) {
    detail.closed_clients.push_back(closed_clients_.front().second);
    closed_clients_.pop_front();
  }
  if (!detail.closed_clients.empty()) {
    COVER_BRANCH("R7_closed_clients_expired");
    append_entry({.kind = EntryKind::ExpireClients, .detail = encode_detail(detail)});
  }
}

void Executor::release_entries() {
  pending_entries_.set_byte_count(
      log_.get_byte_count(raft_.get_commit_index(), log_.get_last_index()));
  versions_.release_versions(state_.get_cached_index());
  pinned_memory_.set_byte_count(versions_.get_pinned_bytes());
}

std::size_t Executor::find_records(Operations operations, std::vector<Record*>& records) {
  records.clear();
  std::size_t unloaded_count = 0;
  Record* record = nullptr;
  for (const Operation& operation : operations) {
    if (record == nullptr || record->get_key() != operation.key) {
      record = &cache_.get_record(operation.key);
      // Nearly every idempotency key is new, and a load would cost two switches of threads.
      const bool is_loaded =
          cache_.is_loaded(*record, deadline_cell_name) ||
          (is_idempotency_record(operation.key) && cache_.complete_if_absent(*record));
      unloaded_count += is_loaded ? 0 : 1;
    }
    records.push_back(record);
  }
  return unloaded_count;
}

void Executor::load_records(std::span<Record* const> records, std::vector<CellLoad> loads,
                            RecordPins& pins, LoadCallback callback,
                            const RecordCallback& handle_record) {
  const Record* previous_record = nullptr;
  for (Record* record : records) {
    if (std::exchange(previous_record, record) != record) {
      pins.pin_record(*record);
      if (!cache_.is_loaded(*record, deadline_cell_name)) {
        loads.push_back({record});
      }
    }
  }
  load_cells(loads, std::move(callback), handle_record);
}

void Executor::load_cells(const std::vector<CellLoad>& loads, LoadCallback callback,
                          const RecordCallback& handle_record) {
  struct Progress {
    std::size_t remaining_count = 1;
    bool is_loaded = true;
    LoadCallback callback;
  };
  const auto progress = std::make_shared<Progress>(Progress{.callback = std::move(callback)});
  const auto finish_load = [progress, lifetime = std::weak_ptr(lifetime_)](bool is_loaded) {
    progress->is_loaded &= is_loaded;
    if (--progress->remaining_count == 0 && !lifetime.expired()) {
      progress->callback(progress->is_loaded);
    }
  };
  for (const CellLoad& load : loads) {
    ++progress->remaining_count;
    cache_.load_cells(load, environment_.clock.get_time(),
                      [finish_load, handle_record, record = load.record](bool is_loaded) {
                        if (handle_record) {
                          handle_record(*record);
                        }
                        finish_load(is_loaded);
                      });
  }
  finish_load(raft_.get_condition() != CellCondition::Diverged);
}

std::string_view Executor::encode_detail(const auto& detail) {
  environment_.scratch.encoded_detail.clear_contents();
  encode_fields(environment_.scratch.encoded_detail, detail);
  return environment_.scratch.encoded_detail.get_view();
}

// The reads are for a lock without them, which a leader of release 0.3.0 or earlier has granted.
const TransactionId* Executor::find_blocking_lock(Operations operations) const {
  const LockTable& locks = latest_.get_locks();
  return locks.may_share_record(operations) ? locks.find_conflict(make_lock_footprint(operations))
                                            : nullptr;
}

std::optional<Evaluation> Executor::find_transaction_conflict(const ClientRequest& request,
                                                              BoundOperations bound,
                                                              std::int64_t time_ms) const {
  if (!request.is_transaction_part()) {
    return std::nullopt;
  }
  if (find_blocking_lock(bound.operations) != nullptr ||
      has_deadline_until(versions_, bound.records, time_ms)) {
    return Evaluation{.outcome = ErrorCode::Conflict, .has_ineffective_mutation = true};
  }
  return std::nullopt;
}

// F2: the entry of a replay stores no watermark, and stores the request's epoch for later elections
// (E3).
void Executor::append_write(const ClientRequest& request, Operations operations,
                            const Evaluation& evaluation, bool is_replay, bool locks_only_fields) {
  const bool is_prepare = request.kind == RequestKind::Prepare;
  Entry entry{.id = request.id,
              .watermark = is_replay ? 0 : request.watermark,
              .outcome = evaluation.outcome,
              .result = evaluation.result,
              .effects = evaluation.effects};
  if (request.is_read_only && entry.outcome == ErrorCode::Ok &&
      entry.result.size() > environment_.settings.large_value_bytes) {
    COVER_BRANCH("T5_result_omitted");
    entry.result = get_omitted_result();
  }
  const std::string shared_outcome = make_shared_outcome(request, evaluation);
  const Epoch epoch = is_replay ? request.epoch : Epoch::None;
  if (is_prepare) {
    entry.kind = EntryKind::Prepare;
    const std::string footprint = locks_only_fields ? encode_footprint(operations)
                                                    : encode_lock_footprint(operations, is_replay);
    std::string deferred_effects;
    if (!evaluation.additions.empty() && entry.outcome == ErrorCode::Ok) {
      entry.effects = deferred_effects =
          defer_additions(operations, entry.effects, evaluation.additions);
    }
    // I7: the effects of a failure are those on the key's record, and need no decision.
    const bool stores_failure =
        request.collects_outcomes && is_leading_failure(request, evaluation);
    if (stores_failure) {
      COVER_BRANCH("I7_prepare_stores_failure");
    }
    entry.detail = encode_detail(
        PrepareDetail{request.transactions.front(), footprint,
                      stores_failure ? "" : std::exchange(entry.effects, {}),
                      list_other_parts(request), request.collects_outcomes, epoch, shared_outcome});
  } else if (request.kind != RequestKind::CausalWrite) {
    entry.kind = EntryKind::StrongWrite;
    entry.detail = encode_detail(StrongWriteDetail{epoch, request.participants, shared_outcome});
  }
  ByteBuffer effects;
  if (entry.result.size() > max_small_result_bytes) {
    effects.append_bytes(entry.effects);
    append_result_effect(effects,
                         make_result_key(log_.get_last_index() + 1, latest_.get_split().range),
                         entry.result);
    entry.effects = effects.get_view();
    entry.result = result_record_marker;
  }
  append_entry(entry);
  if (is_prepare) {
    versions_.mark_records(operations, log_.get_last_index());
  } else if (evaluation.has_ineffective_mutation) {
    versions_.mark_mutations(operations, log_.get_last_index());
  }
  pinned_memory_.set_byte_count(versions_.get_pinned_bytes());
}

void Executor::execute_decision(const ClientRequest& decision) {
  const TransactionId& transaction = decision.transactions.front();
  Lock lock = *latest_.get_locks().find_item(transaction);
  const bool is_commit = decision.kind == RequestKind::CommitTransaction;
  if (is_commit) {
    add_part_outcomes(lock.prepared_effects, decision.part_outcomes);
  } else {
    lock.prepared_effects = make_failure_effects(lock.prepared_effects, decision.part_outcomes);
  }
  if (is_commit && !list_added_fields(lock.prepared_effects).empty()) {
    COVER_BRANCH("T11_additions_committed");
    lock.prepared_effects =
        resolve_additions(lock.prepared_effects, [&](std::string_view key, std::string_view name) {
          const Cell* const cell = cache_.get_record(key).cells.find_cell(name);
          return cell != nullptr ? versions_.read_cell(*cell, {}) : "";
        });
  }
  append_entry({.kind = EntryKind::Decision,
                .detail = encode_detail(
                    DecisionDetail{transaction, !is_commit && !lock.other_parts.empty()}),
                .effects = lock.prepared_effects});
  std::vector<Operation>& operations = environment_.scratch.lock_operations;
  decode_trusted_operations(lock.operations, operations);
  versions_.mark_records(operations, log_.get_last_index());
  if (names_key_prefix(operations)) [[unlikely]] {
    prefix_release_index_ = log_.get_last_index();
  }
  pinned_memory_.set_byte_count(versions_.get_pinned_bytes());
}

const TransactionId* Executor::find_lock(const Record& record) const {
  const std::array deletion = {Operation{OperationKind::DeleteRecord, record.get_key()}};
  return latest_.get_locks().find_conflict(deletion);
}

bool Executor::is_expired(const Record& record) const {
  const std::optional<std::int64_t> deadline = get_deadline(record);
  if (!deadline || latest_.get_split().has_moved_key(record.get_key())) {
    return false;
  }
  return *deadline == removal_deadline ||
         (*deadline <= environment_.cluster_clock.get_bounds().earliest_ms &&
          find_lock(record) == nullptr);
}

ExpiryStep Executor::expire_record(Record& record) {
  const auto item = unfinished_expiries_.try_emplace(std::string(record.get_key())).first;
  ExpiryProgress& progress = item->second;
  if (progress.step_index > raft_.get_commit_index() ||
      !environment_.admission.admit_deletion_step(raft_.get_shard(), progress.unpaid_work)) {
    return {};
  }
  progress.unpaid_work = 0;
  Workspace& workspace = environment_.scratch.expiry_workspace;
  workspace.begin_request(versions_, {});
  std::string next_name = progress.next_name;
  run_expiry_step(workspace, record, environment_.settings.expiry_step_cells, next_name);
  ExpiryStep step{!workspace.is_interrupted(), workspace.get_slice_work()};
  if (workspace.get_effects().empty() && workspace.get_slice_end() == SliceEnd::MissingCells) {
    step.missing_cells = {workspace.get_missing_cells()};
    return step;
  }
  append_entry({.kind = EntryKind::ExpireRecord,
                .detail = get_deadline(record) == removal_deadline ? continued_removal_detail : "",
                .effects = workspace.get_effects()});
  if (step.is_last) {
    COVER_BRANCH("record_expired");
    ++environment_.counters.expired_records;
    unfinished_expiries_.erase(item);
  } else {
    COVER_BRANCH("record_expires_in_steps");
    progress = {std::move(next_name), log_.get_last_index(), step.work};
  }
  return step;
}

}  // namespace tandemkv
