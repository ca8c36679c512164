#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "checker/recorder.h"
#include "client/client_core.h"
#include "simulator/environment/network.h"
#include "simulator/environment/process.h"

namespace tandemkv::simulator {

// E4: what a session takes to another client.
struct SessionToken {
  tandemkv::SessionToken contents;
  std::uint64_t handoff_id = 0;
};

// One client process, from its start to its crash. It records everything that it sends and gets.
// With defers_delivery, the application gets its events once per frame, as from the C API.
class SimulatedClient {
 public:
  // What the client library has reported about one session through its options' callbacks.
  struct SessionReports {
    std::vector<RequestNumber> lost_writes;
    std::vector<Reply> resolutions;
  };

  SimulatedClient(Scheduler& scheduler, Network& network, checker::HistoryRecorder& recorder,
                  const ClusterConfig& config, std::uint64_t number, ClientOptions options);

  SessionId open_session();
  // For requests that the checker cannot model. No recorded session may read what they write.
  SessionId open_unrecorded_session();
  SessionId import_session(const SessionToken& token);
  // After a crash these do nothing, and no callback runs.
  void submit_request(SessionId session, Request request, ReplyCallback callback);
  void submit_flush(SessionId session, ReplyCallback callback);
  // callback gets nothing if the export fails.
  void submit_export(SessionId session, std::function<void(std::optional<SessionToken>)> callback);
  SubscriptionId subscribe_key(std::string key, NotificationCallback callback,
                               bool is_recorded = true);
  void cancel_subscription(SubscriptionId id);
  void fence_shards(std::vector<ShardId> shards, Duration timeout, FenceCallback callback);
  void flush_sessions();
  void close_client_ids();
  void crash_process(Failure failure);

  [[nodiscard]] const SessionReports& get_reports(SessionId session) const {
    return sessions_.at(session).reports;
  }
  // The requests that have no reply, or the reply Indeterminate and no resolution.
  [[nodiscard]] std::size_t get_unresolved_count() const { return unresolved_count_; }
  [[nodiscard]] bool is_fenceable() const { return is_fenceable_; }
  Process& get_process() { return process_; }
  [[nodiscard]] const Process& get_process() const { return process_; }
  [[nodiscard]] const Host& get_host() const { return host_; }
  // Its requests are not in the history.
  [[nodiscard]] ClientCore& get_core() { return *core_; }

 private:
  struct SessionState {
    RequestNumber last_request_number = 0;
    bool is_exported = false;
    bool is_recorded = true;
    SessionReports reports;
  };

  checker::HistoryRecorder& get_recorder(SessionId session);
  ReplyCallback record_reply(SessionId session, bool is_write, ReplyCallback callback);
  // Runs event at once, or with Delivery::Deferred, in the next frame.
  void deliver_event(Action event);

  Scheduler& scheduler_;
  checker::HistoryRecorder& recorder_;
  checker::HistoryRecorder unchecked_recorder_{checker::HistoryHeader{}};
  std::uint64_t number_;
  Delivery delivery_;
  bool is_fenceable_;
  std::vector<Action> undelivered_events_;
  Process process_;
  Host& host_;
  std::map<SessionId, SessionState> sessions_;
  std::size_t unresolved_count_ = 0;
  SubscriptionId last_subscription_id_ = 0;
  std::unique_ptr<ClientCore> core_;
};

}  // namespace tandemkv::simulator
