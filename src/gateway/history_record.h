#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/client_core.h"
#include "gateway/write_history.h"

namespace tandemkv::gateway {

// Empty until the request of WriteFences has finished.
using FenceOutcome = std::shared_ptr<std::optional<Status>>;

// The progress of WriteFences::revoke_leases.
struct Revocation {
  std::size_t pending_shard_count = 0;
  std::set<ShardId> failed_shards;
  Status failure;
  std::map<LeaseNumber, InlineWrites> last_writes;
};

// A history, and the progress of storing or loading it.
struct StoredHistory : WriteHistory {
  [[nodiscard]] std::string get_gateway_id() const { return id.substr(0, id.find('-')); }

  std::string id;                      // Of its connection. Unique among all gateways.
  std::uint64_t stored_end_index = 0;  // The cluster has every write of the history before it.
  std::uint64_t failed_end_index = 0;  // An attempt to store the writes before it has failed,
  Status store_failure;                // for this reason.
  bool has_new_input = false;          // Since the last stored header.
  std::map<std::pair<ShardId, std::uint64_t>, FenceOutcome> fence_outcomes;  // With the end index.

  // As of the last stored header, unless is_remote.
  Instant store_time;
  LeaseNumber last_stored_lease = 0;
  LeaseNumber last_ended_lease = 0;

  // If has_remote_lease().
  std::shared_ptr<const Revocation> running_revocation;
  std::shared_ptr<const Revocation> failed_revocation;  // Its writes are merged.
  Instant revocation_failure_time;

 private:
  friend class HistoryRecord;

  std::uint64_t first_chunk_ = 0;  // The chunks that the record may have.
  std::uint64_t end_chunk_ = 0;
  std::size_t writer_index_ = 0;
  std::string encoded_header_;     // As last read, if is_remote.
  std::uint64_t last_lookup_ = 0;  // The last that returned it, if is_remote.
  bool is_stored_ = false;         // The record may have its header after the requests in flight.
  bool is_dirty_ = false;          // It is in its writer's queue.
  bool needs_retry_ = false;
  bool is_loading_ = false;
  bool is_revocation_finished_ = false;  // As of the last lookup.
};

// The record in the cluster that holds the write histories of one client host, of all gateways.
// docs/disk-format.md has its fields. The changes of many connections share one request.
class HistoryRecord {
 public:
  using Histories = std::map<std::string, std::shared_ptr<StoredHistory>, std::less<>>;
  // Lookups are numbered from 1, and finish in order.
  using LookupNumber = std::uint64_t;

  // The record uses this many consecutive sessions of client.
  static constexpr std::size_t session_count = 5;

  HistoryRecord(std::string_view host, std::string gateway_id, SessionId first_session,
                ClientCore& client, const Clock& clock);
  // Callbacks refer to this object.
  HistoryRecord(const HistoryRecord&) = delete;
  HistoryRecord& operator=(const HistoryRecord&) = delete;

  // The local histories, and the remote ones as of the last lookup.
  [[nodiscard]] const Histories& get_histories() const { return histories_; }
  std::shared_ptr<StoredHistory> create_history(std::uint64_t connection_number);
  // Stores history soon, or deletes it if it is empty. A remote history must be empty.
  void schedule_update(const std::shared_ptr<StoredHistory>& history);

  // Returns the number of a lookup that starts after this call.
  LookupNumber schedule_lookup();
  [[nodiscard]] LookupNumber get_finished_lookup() const { return finished_lookup_; }
  // The outcome of the last lookup, or the failure of a later load.
  [[nodiscard]] const Status& get_read_status() const { return read_status_; }
  void load_fingerprints(const std::shared_ptr<StoredHistory>& history);

  // Submits what was scheduled, as far as sessions are free.
  void submit_requests();
  // Deletes expired histories and retries failed updates.
  void run_maintenance();
  [[nodiscard]] bool has_pending_request() const { return is_scheduled_ || request_count_ > 0; }

  // Called when submit_requests has something to do.
  std::function<void()> on_scheduled;

 private:
  // The updates of one history always use one session, which keeps them in order (R5).
  struct Writer {
    std::deque<std::shared_ptr<StoredHistory>> dirty_histories;
    bool has_request = false;
  };

  // The state of a history in the record once a request has succeeded.
  struct Update {
    std::shared_ptr<StoredHistory> history;
    std::uint64_t end_index = 0;
    std::uint64_t first_chunk = 0;
    Instant time;
    LeaseNumber lease_number = 0;
    bool has_lease = false;
    bool is_complete = false;  // No obsolete chunk remains.
    bool deletes_header = false;
  };

  std::shared_ptr<StoredHistory> add_history(std::string id);
  void notify_owner();
  void submit_request(std::size_t session_index, Request request, ReplyCallback callback);
  void submit_updates(std::size_t writer_index);
  Update add_update(const std::shared_ptr<StoredHistory>& history, Request& request,
                    std::size_t& operation_count) const;
  static void finish_update(const Update& update, const Status& status);
  void submit_lookup();
  void update_remote_histories(const std::vector<Field>& headers);
  void merge_revocation(StoredHistory& history);

  const std::string key_;
  const std::string gateway_id_;
  const SessionId first_session_;
  ClientCore& client_;
  const Clock& clock_;
  Histories histories_;
  std::array<Writer, session_count - 1> writers_;  // The last session reads.
  std::size_t created_count_ = 0;
  std::size_t request_count_ = 0;  // In flight.
  RequestNumber last_request_number_ = 0;
  Instant renewal_time_;  // From then on, an update renews the record's time to live.
  LookupNumber scheduled_lookup_ = 0;
  LookupNumber started_lookup_ = 0;
  LookupNumber finished_lookup_ = 0;
  Status read_status_;
  bool is_scheduled_ = false;
};

}  // namespace tandemkv::gateway
