#include "shard/integrity/cell_integrity.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "store/store_keys.h"

namespace tandemkv {
namespace {

struct StoredIntegrity {
  std::uint32_t generation = 0;
  CellCondition condition = CellCondition::Intact;
  std::int64_t scrub_time_ms = 0;
  std::string unlogged_mismatch;
  LogIndex first_trusted_index = 0;
  LogIndex confirmed_index = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.generation, self.condition, self.scrub_time_ms, self.unlogged_mismatch);
    visit.visit_added(self.first_trusted_index);
    visit.visit_added(self.confirmed_index);
  }
};

bool has_missing_write(const Log& log, const EntryRun& run) {
  Position position{run.term, run.previous.index};
  for (Decoder decoder(run.entries); !decoder.is_at_end();) {
    std::string_view encoded_entry;
    decoder(encoded_entry);
    ++position.index;
    Entry entry;
    if ((!decode_fields(encoded_entry, entry) || entry.has_request() || !entry.effects.empty()) &&
        !log.has_position(position)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void CellIntegrity::read_from_store() {
  decode_state(store_.read_value(get_integrity_key(raft_.get_shard())).value_or(""));
}

void CellIntegrity::decode_state(std::string_view bytes) {
  const auto stored = bytes.empty() ? StoredIntegrity{} : decode_trusted<StoredIntegrity>(bytes);
  scrub_time_ms_ = stored.scrub_time_ms;
  first_trusted_index_ = stored.first_trusted_index;
  confirmed_index_ = stored.confirmed_index;
  confirmed_generation_ = stored.generation;
  unlogged_mismatch_ = {stored.unlogged_mismatch};
  raft_.set_unlogged_mismatch(unlogged_mismatch_.is_set());
  raft_.set_condition(stored.generation == state_.get_generation() ? stored.condition
                                                                   : CellCondition::Unconfirmed);
}

bool CellIntegrity::record_damage(CellCondition condition) {
  if (condition <= get_condition()) {
    return false;
  }
  if (condition == CellCondition::Diverged) {
    first_trusted_index_ = std::max(first_trusted_index_, raft_.get_log().get_last_index() + 1);
  }
  raft_.set_condition(condition);
  write_to_store();
  return true;
}

void CellIntegrity::record_discarded_cells(StoreBatch batch) {
  raft_.set_condition(CellCondition::Diverged);
  write_to_store(std::move(batch));
}

void CellIntegrity::record_complete_read() {
  if (get_condition() == CellCondition::Unreadable) {
    // D4: in a conflict, it may have been a copy, or the only replica with the right version.
    const bool is_disputed = get_hash_mismatch(state_.get_committed()).is_set();
    scrub_time_ms_ = is_disputed ? disputed_scrub_time_ms : scrub_time_ms_;
    raft_.set_condition(is_disputed ? CellCondition::Intact : CellCondition::Unconfirmed);
    write_to_store();
  }
}

void CellIntegrity::record_confirmation(std::int64_t scrub_time_ms, LogIndex marker_index) {
  raft_.set_condition(CellCondition::Intact);
  scrub_time_ms_ = scrub_time_ms;
  confirmed_index_ = marker_index;
  confirmed_generation_ = state_.get_generation();
  write_to_store();
}

void CellIntegrity::inherit_confirmation(LogIndex sender_confirmed_index) {
  confirmed_index_ = sender_confirmed_index;
  confirmed_generation_ = state_.get_next_generation();
  // This callback follows that of the installation.
  store_.write_batch({}, [this] { write_to_store(); });
}

void CellIntegrity::record_unlogged_mismatch(NodeId leader) {
  if (!unlogged_mismatch_.is_set()) {
    apply_unlogged_verdict({fmt::format("node {} has a disputed version", leader)},
                           /*has_all_members=*/false);
  }
}

// Entries before cluster version 4 have no checksum, and the leader may have received those of
// earlier terms with the defect of its cells.
void CellIntegrity::record_disputed_run(NodeId leader, Term term, const EntryRun& run) {
  record_unlogged_mismatch(leader);
  if (!has_disputed_entries() && run.term < term && has_missing_write(raft_.get_log(), run)) {
    scrub_time_ms_ = disputed_scrub_time_ms;
    write_to_store();
  }
}

void CellIntegrity::apply_unlogged_verdict(const HashMismatch& verdict, bool has_all_members) {
  const bool is_changed = unlogged_mismatch_.description != verdict.description;
  unlogged_mismatch_.apply_verdict(verdict, has_all_members);
  raft_.set_unlogged_mismatch(verdict.is_set());
  if (is_changed) {
    write_to_store();
  }
}

std::string CellIntegrity::encode_state(std::uint32_t generation) const {
  return encode_to_string(StoredIntegrity{generation, get_condition(), scrub_time_ms_,
                                          unlogged_mismatch_.description, first_trusted_index_,
                                          get_confirmed_index()});
}

void CellIntegrity::write_to_store(StoreBatch batch) {
  encode_fields(batch.pairs, StorePair{get_integrity_key(raft_.get_shard()),
                                       encode_state(state_.get_generation())});
  store_.write_batch(std::move(batch), [] {});
}

}  // namespace tandemkv
