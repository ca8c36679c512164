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
  std::string hash_mismatch;
  LogIndex first_trusted_index = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.generation, self.condition, self.scrub_time_ms, self.hash_mismatch);
    visit.visit_added_if(self.first_trusted_index != 0, self.first_trusted_index);
  }
};

}  // namespace

void CellIntegrity::read_from_store() {
  const std::optional<std::string> bytes = store_.read_value(get_integrity_key(raft_.get_shard()));
  const auto stored = bytes ? decode_trusted<StoredIntegrity>(*bytes) : StoredIntegrity{};
  scrub_time_ms_ = stored.scrub_time_ms;
  first_trusted_index_ = stored.first_trusted_index;
  hash_mismatch_ = {stored.hash_mismatch};
  raft_.set_hash_mismatch(!stored.hash_mismatch.empty());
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
    const bool is_disputed = !hash_mismatch_.description.empty();
    scrub_time_ms_ = is_disputed ? disputed_scrub_time_ms : scrub_time_ms_;
    raft_.set_condition(is_disputed ? CellCondition::Intact : CellCondition::Unconfirmed);
    write_to_store();
  }
}

void CellIntegrity::record_confirmation(std::int64_t scrub_time_ms) {
  raft_.set_condition(CellCondition::Intact);
  scrub_time_ms_ = scrub_time_ms;
  write_to_store();
}

void CellIntegrity::record_disputed_copy(NodeId node) {
  if (hash_mismatch_.description.empty()) {
    apply_verdict({fmt::format("node {} has a copy of a disputed version", node)},
                  /*has_all_members=*/false);
  }
}

void CellIntegrity::record_disputed_entries(NodeId node) {
  if (std::exchange(scrub_time_ms_, disputed_scrub_time_ms) != disputed_scrub_time_ms) {
    write_to_store();
  }
  record_disputed_copy(node);
}

void CellIntegrity::apply_verdict(const HashMismatch& verdict, bool has_all_members) {
  const bool is_changed = hash_mismatch_.description != verdict.description;
  hash_mismatch_.apply_verdict(verdict, has_all_members);
  raft_.set_hash_mismatch(!verdict.description.empty());
  if (is_changed) {
    write_to_store();
  }
}

void CellIntegrity::write_to_store(StoreBatch batch) {
  const StoredIntegrity stored{state_.get_generation(), get_condition(), scrub_time_ms_,
                               hash_mismatch_.description, first_trusted_index_};
  encode_fields(batch.pairs,
                StorePair{get_integrity_key(raft_.get_shard()), encode_to_string(stored)});
  store_.write_batch(std::move(batch), [] {});
}

}  // namespace tandemkv
