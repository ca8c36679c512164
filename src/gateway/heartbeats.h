#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "client/client_core.h"

namespace tandemkv::gateway {

// Tells gateways, through a counter of each in the cluster, whether another one still runs.
class Heartbeats {
 public:
  enum class Liveness : std::uint8_t { Unknown, Running, Stopped };

  // It uses this many consecutive sessions of client.
  static constexpr std::size_t session_count = 2;

  Heartbeats(std::string_view gateway_id, SessionId first_session, ClientCore& client,
             const Clock& clock);

  // Call it periodically. is_needed: another gateway may find a history of an open connection.
  void run_maintenance(bool is_needed);
  // Returns Running if that gateway has run after start_time. Call it again after Unknown.
  Liveness poll_liveness(const std::string& gateway_id, Instant start_time);

 private:
  // The times are those at which reads were submitted.
  struct Observation {
    std::optional<std::string> counter;
    std::optional<Instant> read_time;  // The last read.
    Instant change_time;               // The first read that returned counter.
    Instant running_time;              // The last read that returned an earlier value.
    bool has_request = false;
  };

  const std::string own_key_;
  const SessionId first_session_;
  ClientCore& client_;
  const Clock& clock_;
  absl::node_hash_map<std::string, Observation> observations_;  // By gateway id.
  RequestNumber last_request_number_ = 0;
  Instant send_time_;  // Of the next heartbeat.
};

}  // namespace tandemkv::gateway
