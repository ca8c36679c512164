#include "replication/cell_integrity.h"

#include "storage/store_keys.h"

namespace tandemkv {

void CellIntegrity::read_from_store() {
  if (const std::optional<std::string> bytes = store_.read_value(get_integrity_key(shard_))) {
    stored_ = decode_trusted<StoredValue>(*bytes);
  }
}

bool CellIntegrity::record_damage(CellCondition condition) {
  if (condition <= get_condition()) {
    return false;
  }
  stored_ = {state_.get_generation(), condition, stored_.scrub_time_ms};
  write_to_store();
  return true;
}

void CellIntegrity::record_complete_read() {
  if (get_condition() == CellCondition::Unreadable) {
    stored_.condition = CellCondition::Unconfirmed;
    write_to_store();
  }
}

void CellIntegrity::record_confirmation(std::int64_t scrub_time_ms) {
  stored_ = {state_.get_generation(), CellCondition::Intact, scrub_time_ms};
  write_to_store();
}

void CellIntegrity::write_to_store() {
  StoreBatch batch;
  encode_fields(batch.pairs, StorePair{get_integrity_key(shard_), encode_to_string(stored_)});
  store_.write_batch(std::move(batch), [] {});
}

}  // namespace tandemkv
