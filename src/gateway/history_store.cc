#include "gateway/history_store.h"

#include <algorithm>
#include <utility>

namespace tandemkv::gateway {

HistoryStore::HistoryStore(std::string gateway_id, std::uint32_t shard_count, ClientCore& client,
                           const Clock& clock)
    : gateway_id_(std::move(gateway_id)),
      client_(client),
      clock_(clock),
      heartbeats_(gateway_id_, first_session, client, clock),
      fences_(gateway_id_, shard_count, 2 * first_session, client),
      leases_(fences_, 3 * first_session, client, clock) {}

HistoryRecord& HistoryStore::get_record(const std::string& host) {
  const auto [entry, is_new] =
      records_.try_emplace(host, host, gateway_id_, next_session_, client_, clock_);
  HistoryRecord& record = entry->second;
  if (is_new) {
    next_session_ += HistoryRecord::session_count;
    record.on_scheduled = [this, &record] { scheduled_records_.push_back(&record); };
  }
  return record;
}

void HistoryStore::submit_requests() {
  for (HistoryRecord* record : std::exchange(scheduled_records_, {})) {
    record->submit_requests();
  }
}

bool HistoryStore::has_pending_request() const {
  return std::any_of(records_.begin(), records_.end(),
                     [](const auto& entry) { return entry.second.has_pending_request(); });
}

void HistoryStore::run_maintenance() {
  bool has_open_history = false;
  for (auto& [host, record] : records_) {
    record.run_maintenance();
    for (const auto& [id, history] : record.get_histories()) {
      has_open_history |= !history->is_remote && history->is_open() && !history->is_empty();
    }
  }
  leases_.run_maintenance();
  heartbeats_.run_maintenance(has_open_history);
  absl::erase_if(records_, [](const auto& entry) {
    return entry.second.get_histories().empty() && !entry.second.has_pending_request();
  });
}

}  // namespace tandemkv::gateway
