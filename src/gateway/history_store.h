#pragma once

#include <absl/container/node_hash_map.h>

#include <string>
#include <vector>

#include "gateway/heartbeats.h"
#include "gateway/history_record.h"
#include "gateway/write_fences.h"
#include "gateway/write_leases.h"

namespace tandemkv::gateway {

// The history records of the hosts from which clients have connected to this gateway.
class HistoryStore {
 public:
  // The store uses the sessions of client from this one on.
  static constexpr SessionId first_session = SessionId{1} << 62;

  // No other gateway process has gateway_id, and all such ids have one length.
  HistoryStore(std::string gateway_id, std::uint32_t shard_count, ClientCore& client,
               const Clock& clock);

  // The reference is valid while the record has a history.
  HistoryRecord& get_record(const std::string& host);
  Heartbeats& get_heartbeats() { return heartbeats_; }
  WriteFences& get_fences() { return fences_; }
  WriteLeases& get_leases() { return leases_; }
  // Call it once per loop iteration, so that the updates of that iteration share requests.
  void submit_requests();
  [[nodiscard]] bool has_scheduled_request() const { return !scheduled_records_.empty(); }
  [[nodiscard]] bool has_pending_request() const;
  [[nodiscard]] bool needs_maintenance() const {
    return !records_.empty() || leases_.needs_maintenance();
  }
  void run_maintenance();

 private:
  const std::string gateway_id_;
  ClientCore& client_;
  const Clock& clock_;
  Heartbeats heartbeats_;
  WriteFences fences_;
  WriteLeases leases_;
  absl::node_hash_map<std::string, HistoryRecord> records_;
  std::vector<HistoryRecord*> scheduled_records_;
  SessionId next_session_ = first_session + Heartbeats::session_count;
};

}  // namespace tandemkv::gateway
