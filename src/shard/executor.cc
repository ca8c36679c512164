#include "shard/executor.h"

#include <algorithm>
#include <array>
#include <utility>

#include "data/cells.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

// Notes that operation reads a large value of record, and returns false if that is truncated.
// Once the request has visited max_scanned_field_count cells, every value counts as read.
bool access_large_values(Record& record, const Operation& operation, std::size_t& visited_count) {
  if (operation.kind == OperationKind::Set || operation.kind == OperationKind::DeleteField) {
    return true;
  }
  std::string name;
  bool is_large = false;
  bool is_truncated = false;
  record.cells.visit_cells(make_field_cell_name(name, operation.field), [&](const Cell& cell) {
    const bool is_read = operation.kind == OperationKind::GetPrefix
                             ? cell.get_name().starts_with(name)
                             : cell.get_name() == name;
    is_large |= is_read && cell.is_large;
    is_truncated = is_read && cell.is_truncated;
    return is_read && !is_truncated && ++visited_count < max_scanned_field_count;
  });
  is_truncated |= visited_count >= max_scanned_field_count && record.has_truncated_value;
  // A request that finds a truncated value runs again after the load, and is counted then.
  const bool is_counted = is_large && !is_truncated && record.large_read_count < UINT8_MAX;
  record.large_read_count += is_counted ? 1 : 0;
  return !is_truncated || IS_MUTATED("cache_read_truncated_value");
}

}  // namespace

Executor::Executor(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
                   const ShardState& state)
    : environment_(environment),
      raft_(raft),
      log_(raft.get_log()),
      leader_(leader),
      cache_(state.get_cache()),
      latest_(state.get_committed()),
      versions_(cache_),
      pending_entries_(environment.memory_budget.reserve_bytes(MemoryPool::PendingEntries, 0)) {
  CHECK_INVARIANT(state.get_applied_index() == raft.get_commit_index(),
                  "applied_index={} of shard={} is behind commit_index={}",
                  state.get_applied_index(), raft.get_shard(), raft.get_commit_index());
  for (LogIndex index = raft.get_commit_index() + 1; index <= log_.get_last_index(); ++index) {
    const std::string_view stored_entry = log_.get_entry(index);
    add_pending_entry(decode_trusted<Entry>(stored_entry), stored_entry, index);
  }
}

void Executor::add_pending_entry(const Entry& entry, std::string_view stored_entry,
                                 LogIndex index) {
  latest_.apply_entry(entry, index);
  versions_.add_effects(stored_entry.substr(stored_entry.size() - entry.effects.size()), index);
  pending_entries_.set_byte_count(get_pending_bytes() + get_varint_size(stored_entry.size()) +
                                  stored_entry.size());
}

void Executor::append_entry(const Entry& entry) {
  ByteBuffer& encoded_entry = environment_.scratch.encoded_record;
  encoded_entry.clear_contents();
  encode_fields(encoded_entry, entry);
  const std::string_view stored_entry = leader_.append_entry(encoded_entry.get_view());
  add_pending_entry(entry, stored_entry, log_.get_last_index());
}

void Executor::release_entries() {
  pending_entries_.set_byte_count(
      log_.get_byte_count(raft_.get_commit_index(), log_.get_last_index()));
  versions_.release_versions(raft_.get_commit_index());
}

bool Executor::find_records(Operations operations, std::vector<Record*>& records) {
  records.clear();
  bool is_complete = true;
  Record* record = nullptr;
  std::size_t visited_count = 0;
  for (const Operation& operation : operations) {
    if (record == nullptr || record->get_key() != operation.key) {
      record = &cache_.get_record(operation.key);
      is_complete = is_complete && record->is_complete;
    }
    if (record->has_large_value) [[unlikely]] {
      is_complete &= access_large_values(*record, operation, visited_count);
    }
    records.push_back(record);
  }
  return is_complete;
}

void Executor::load_records(const std::vector<Record*>& records, RecordPins& pins,
                            LoadCallback callback) {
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
  for (Record* record : records) {
    pins.pin_record(*record);
    if (!record->has_all_values()) {
      ++progress->remaining_count;
      cache_.load_record(*record, environment_.clock.get_time(), finish_load);
    }
  }
  finish_load(records.empty() || raft_.get_condition() != CellCondition::Diverged);
}

Evaluation Executor::evaluate_read(BoundOperations bound, std::int64_t time_ms, ReadPoint point) {
  return environment_.scratch.evaluator.evaluate_operations(bound.operations, bound.records,
                                                            versions_, point, time_ms);
}

std::string_view Executor::encode_detail(const auto& detail) {
  environment_.scratch.encoded_detail.clear_contents();
  encode_fields(environment_.scratch.encoded_detail, detail);
  return environment_.scratch.encoded_detail.get_view();
}

Evaluation Executor::evaluate_write(const ClientRequest& request, BoundOperations bound,
                                    std::int64_t time_ms, bool is_replay) {
  const bool is_prepare = request.kind == RequestKind::Prepare;
  // T1, T2: parts of transactions that waited for each other's locks could deadlock.
  if ((is_prepare || !request.participants.empty()) && !IS_MUTATED("T1_ignore_locks") &&
      (latest_.get_locks().find_conflict(bound.operations) != nullptr ||
       (follows_deadline(bound.records, time_ms) && !IS_MUTATED("X3_prepare_ignores_deadline")) ||
       (is_prepare &&
        write_intents_.blocks_prepare(bound.operations, environment_.clock.get_time())))) {
    return {.outcome = ErrorCode::Conflict, .has_ineffective_mutation = true};
  }
  return environment_.scratch.evaluator.evaluate_operations(bound.operations, bound.records,
                                                            versions_, {}, time_ms, is_replay);
}

void Executor::append_write(const ClientRequest& request, Operations operations,
                            const Evaluation& evaluation, bool is_replay) {
  const bool is_prepare = request.kind == RequestKind::Prepare;
  Entry entry{.id = request.id,
              .watermark = is_replay && !IS_MUTATED("F2_store_watermark") ? 0 : request.watermark,
              .outcome = evaluation.outcome,
              .result = evaluation.result,
              .effects = evaluation.effects};
  if (request.is_read_only && entry.outcome == ErrorCode::Ok &&
      entry.result.size() > environment_.settings.large_value_bytes) {
    COVER_BRANCH("T5_result_omitted");
    static const std::string omitted_result = encode_to_string(ResultItem{ResultItemKind::Omitted});
    entry.result = omitted_result;
  }
  if (is_prepare) {
    entry.kind = EntryKind::Prepare;
    entry.detail = encode_detail(PrepareDetail{request.transactions.front(), request.operations,
                                               std::exchange(entry.effects, {})});
  } else if (request.kind != RequestKind::CausalWrite) {
    entry.kind = EntryKind::StrongWrite;
    entry.detail = encode_detail(
        StrongWriteDetail{is_replay ? request.epoch : Epoch::None, request.participants});
  }
  append_entry(entry);
  if (is_prepare && !IS_MUTATED("S2_ignore_pending_lock")) {
    versions_.mark_records(operations, log_.get_last_index());
  } else if (!is_prepare && evaluation.has_ineffective_mutation) {
    versions_.mark_mutations(operations, log_.get_last_index());
  }
}

void Executor::execute_decision(const TransactionId& transaction, bool is_commit) {
  const Lock lock = *latest_.get_locks().find_item(transaction);
  append_entry({.kind = EntryKind::Decision,
                .detail = encode_detail(transaction),
                .effects = is_commit ? std::string_view(lock.prepared_effects) : ""});
  std::vector<Operation>& operations = environment_.scratch.lock_operations;
  decode_trusted_operations(lock.operations, operations);
  if (!IS_MUTATED("S2_ignore_pending_lock")) {
    versions_.mark_records(operations, log_.get_last_index());
  }
}

std::optional<std::int64_t> Executor::get_deadline(const Record& record, ReadPoint point) const {
  const Cell* cell = record.find_deadline();
  return cell == nullptr ? std::nullopt : parse_deadline(versions_.read_cell(*cell, point));
}

std::optional<std::int64_t> Executor::find_first_deadline(std::span<Record* const> records) const {
  std::optional<std::int64_t> first_deadline;
  for (const Record* record : records) {
    if (const std::optional<std::int64_t> deadline = get_deadline(*record)) {
      first_deadline = std::min(*deadline, first_deadline.value_or(INT64_MAX));
    }
  }
  return first_deadline;
}

bool Executor::follows_deadline(std::span<Record* const> records, std::int64_t time_ms) const {
  const std::optional<std::int64_t> deadline = find_first_deadline(records);
  return deadline && *deadline <= time_ms;
}

const TransactionId* Executor::find_lock(const Record& record) const {
  const std::array deletion = {Operation{OperationKind::DeleteRecord, record.get_key()}};
  return latest_.get_locks().find_conflict(deletion);
}

bool Executor::is_expired(const Record& record) const {
  const std::optional<std::int64_t> deadline = get_deadline(record);
  if (!deadline) {
    return false;
  }
  return *deadline == removal_deadline ||
         (*deadline <= environment_.cluster_clock.get_bounds().earliest_ms &&
          (find_lock(record) == nullptr || IS_MUTATED("T3_expire_locked_record")));
}

bool Executor::expire_record(Record& record) {
  const auto item = unfinished_expiries_.try_emplace(std::string(record.get_key())).first;
  ExpiryProgress& progress = item->second;
  if (progress.step_index > raft_.get_commit_index()) {
    return false;
  }
  append_entry(
      {.kind = EntryKind::ExpireRecord,
       .effects = environment_.scratch.evaluator.evaluate_expiry(
           record, versions_, environment_.settings.expiry_step_cells, progress.next_name)});
  if (!progress.next_name.empty()) {
    COVER_BRANCH("record_expires_in_steps");
    progress.step_index = log_.get_last_index();
    return false;
  }
  COVER_BRANCH("record_expired");
  ++environment_.counters.expired_records;
  unfinished_expiries_.erase(item);
  return true;
}

}  // namespace tandemkv
