#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "checker/history.h"

namespace tandemkv::checker {

// Builds a History from the calls and callbacks of the public client API. Not thread-safe.
class HistoryRecorder {
 public:
  explicit HistoryRecorder(HistoryHeader header) : history_{.header = std::move(header)} {}

  void record_invocation(Timestamp time, SessionKey session, RequestNumber request_number,
                         const Request& request);
  void record_flush(Timestamp time, SessionKey session, RequestNumber request_number);
  // For the reply to a request or a flush.
  void record_completion(Timestamp time, SessionKey session, const Reply& reply);
  void record_resolution(Timestamp time, SessionKey session, const Reply& reply);
  void record_lost_writes(Timestamp time, SessionKey session,
                          const std::vector<RequestNumber>& lost_writes);
  // last_request_number is the session's last request before the export was submitted. The caller
  // picks a handoff_id that is unique among the exports of all files of the history.
  void record_export(Timestamp time, SessionKey session, RequestNumber last_request_number,
                     ErrorCode code, std::uint64_t handoff_id);
  void record_import(Timestamp time, SessionKey session, std::uint64_t handoff_id);
  // subscription.session numbers the subscriptions of its client.
  void record_notification(Timestamp time, SessionKey subscription,
                           const Notification& notification);
  void record_client_crash(Timestamp time, std::uint64_t client);
  void record_majority_loss(Timestamp start_time, Timestamp end_time,
                            std::optional<std::uint32_t> shard);

  [[nodiscard]] const History& get_history() const { return history_; }
  // Returns the events since the last call, for a caller that streams them to a file.
  History take_history();

 private:
  struct OmittedRequest {
    Timestamp time;
    Consistency consistency;
  };

  void record_reply(OutcomeKind kind, Timestamp time, SessionKey session, const Reply& reply);
  // Returns false unless the request of outcome is in omitted_requests_.
  bool record_omitted_outcome(const Outcome& outcome);

  History history_;
  // Unanswered requests that touch no sampled shard.
  std::map<std::pair<SessionKey, RequestNumber>, OmittedRequest> omitted_requests_;
};

}  // namespace tandemkv::checker
