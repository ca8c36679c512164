// S2: a failover keeps the committed entries and any prefix of the pending ones. At each fast reply
// this rebuilds two such states apart from the leader, and replays the witness record on each.

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "common/keys.h"
#include "data/deadlines.h"
#include "shard/recovery/fast_reply_check.h"
#include "shard/recovery/replay.h"
#include "shard/request/transaction_parts.h"
#include "simulator/storage/simulated_store.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// Bounds the time of a check beside a long backlog.
constexpr LogIndex max_prefix_entry_count = 256;

// The values of fields and deadlines, by key and cell name. A collection or list is only its type.
using VisibleCells = std::map<std::pair<std::string, std::string>, std::string>;

VisibleCells list_visible_writes(std::string_view effects) {
  VisibleCells cells;
  visit_effects(effects, [&](const Effect& effect, bool /*is_new_record*/) {
    if (effect.cell_name == replacement_cell_name && !effect.value.empty()) {
      for (const auto& [name, value] : list_visible_writes(effect.value)) {
        cells[name] = value;
      }
    } else if (effect.cell_name.starts_with(field_cell_tag) ||
               (effect.cell_name == deadline_cell_name &&
                parse_deadline(effect.value) != removal_deadline)) {
      cells[{std::string(effect.key), std::string(effect.cell_name)}] =
          effect.value.starts_with(bytes_value_tag) ? effect.value : effect.value.substr(0, 1);
    }
  });
  // A deletion of a record has an effect for each field that it finds.
  std::erase_if(cells, [](const auto& cell) { return cell.second.empty(); });
  return cells;
}

// The request's records and the control state of a new leader, at first with no pending entry.
class FailoverState {
 public:
  FailoverState(const FastReply& reply, std::string_view witness_record)
      : reply_(reply),
        request_(decode_witness_record(witness_record)),
        operations_(decode_unchecked_operations(request_.operations)),
        last_index_(reply.raft.get_commit_index()),
        control_(reply.committed),
        cache_(reply.environment.store, account_, "", /*is_store_empty=*/true) {
    for (const Operation& operation : operations_) {
      Record* const record = &cache_.get_record(operation.key);
      if (std::ranges::find(records_, record) == records_.end()) {
        copy_committed_cells(*record);
      }
      records_.push_back(record);
    }
  }

  void apply_entries(LogIndex last_index) {
    while (last_index_ < last_index) {
      const auto entry = decode_trusted<Entry>(reply_.raft.get_log().get_entry(++last_index_));
      control_.apply_entry(entry, last_index_);
      apply_effects(entry.effects, cache_);
    }
  }

  void check_replay() {
    const PendingVersions versions(cache_);
    const Position dependency = request_.dependency;
    const ReplayAction action = choose_replay_action(
        request_, operations_,
        {.control = control_,
         .is_logged = control_.find_request(request_.id).state != RequestState::New,
         .has_dependency =
             dependency.index <= last_index_ && reply_.raft.get_log().has_position(dependency),
         .is_overdue = has_deadline_until(versions, records_, request_.witness_time_ms)});
    require_agreement(action == ReplayAction::Evaluate, "skips it or meets a lock");

    PendingAdditions additions;
    for (const auto& [transaction, lock] : control_.get_locks().get_items()) {
      additions.add_prepare(lock.prepared_effects);
    }
    Evaluator evaluator;
    begin_evaluation(evaluator, make_replay_input(request_, {operations_, records_}),
                     reply_.environment, versions, additions);
    require_agreement(evaluator.run_slice({}) == SliceEnd::Complete, "does not complete");
    Evaluation replay = evaluator.get_evaluation();
    limit_shared_result(request_, replay);
    const Evaluation& original = reply_.evaluation;
    require_agreement(replay.outcome == original.outcome, "has another outcome");
    require_agreement(replay.result == original.result, "has another result");
    require_agreement(list_visible_writes(replay.effects) == list_visible_writes(original.effects),
                      "writes other values");
  }

 private:
  // The leader's cache has the cells that differ from the store.
  void copy_committed_cells(Record& record) {
    const CellCache& cache = reply_.executor.get_cache();
    const Record& original =
        *cache.get_table().find_record(record.get_key(), hash_bytes(record.get_key()));
    std::string prefix;
    append_record_prefix(prefix, cache.get_generation_prefix(), record.get_key());
    const StoreContents& stored =
        dynamic_cast<const SimulatedStore&>(reply_.environment.store).get_contents();
    for (auto pair = stored.lower_bound(prefix);
         pair != stored.end() && pair->first.starts_with(prefix); ++pair) {
      const std::string_view name = std::string_view(pair->first).substr(prefix.size());
      if (original.cells.find_cell(name) != nullptr || !cache.is_loaded(original, name)) {
        cache_.write_cell(record, name, pair->second);
      }
    }
    original.cells.visit_cells("", [&](const Cell& cell) {
      const std::string_view value = reply_.executor.get_versions().read_cell(cell, {last_index_});
      // U6: a committed value may still be in a version.
      if (value.data() != cell.get_value().data() ||
          (!cell.is_truncated && (cell.is_written || cache.is_loaded(original, cell.get_name())))) {
        cache_.write_cell(record, cell.get_name(), value);
      }
      return true;
    });
  }

  void require_agreement(bool is_equal, std::string_view difference) const {
    CHECK_INVARIANT(is_equal,
                    "the write to key {} at index={} of shard={} is fast, but its replay after "
                    "index={} {}",
                    quote_bytes(operations_.front().key), reply_.raft.get_log().get_last_index(),
                    reply_.raft.get_shard(), last_index_, difference);
  }

  const FastReply& reply_;
  const ClientRequest request_;
  const std::vector<Operation> operations_;
  LogIndex last_index_;
  ControlState control_;
  CacheAccount account_;
  CellCache cache_;
  std::vector<Record*> records_;
};

}  // namespace

void check_fast_reply(const FastReply& reply) {
  const WitnessRecord* const record = reply.witness.get_records().find_item(reply.request.id);
  CHECK_INVARIANT(record != nullptr, "the leader's witness lacks the fast write of sequence={}",
                  reply.request.id.sequence);
  FailoverState state(reply, record->request);
  state.check_replay();
  const LogIndex commit_index = reply.raft.get_commit_index();
  const LogIndex pending_count = reply.raft.get_log().get_last_index() - 1 - commit_index;
  if (pending_count > 0) {
    // The scheduler's random numbers stay untouched, so the check does not change a seed's run.
    state.apply_entries(commit_index + 1 +
                        hash_bytes(record->request) %
                            std::min(pending_count, max_prefix_entry_count));
    state.check_replay();
  }
}

}  // namespace tandemkv
