#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/client_library.h"
#include "gateway/heartbeats.h"
#include "gateway/history_record.h"
#include "gateway/write_fences.h"

namespace tandemkv::gateway {

// The write with which a connection may begin a resend.
struct CandidateWrite {
  Fingerprint fingerprint = 0;
  ShardId shard{};
  const ClientLibrary* library = nullptr;
  std::string client_name;
  // The client had given up any connection that this one replaces by then.
  Instant reconnect_time;
  bool follows_reply = false;  // The connection has answered a command of the application.
};

enum class Relation : std::uint8_t { Unrelated, Undecided, Predecessor };

// Decides whether write may be the resend of a write of history.
Relation classify_history(const WriteHistory& history, const CandidateWrite& write, Instant time);

using Predecessors = std::vector<std::shared_ptr<StoredHistory>>;

// Finds the connections, of all gateways, that a connection may have replaced.
class PredecessorSearch {
 public:
  PredecessorSearch(HistoryRecord& record, Heartbeats& heartbeats, WriteFences& fences,
                    CandidateWrite write);

  // Call it until it returns a result. It fails if the record cannot be read.
  std::optional<Result<Predecessors>> poll_result(Instant time);

 private:
  struct InitialState {
    std::uint64_t activity_count = 0;
    bool has_remote_lease = false;
  };

  [[nodiscard]] Relation find_relation(const StoredHistory& history, const InitialState& initial,
                                       Instant time) const;
  void remove_idle_pool_members(Predecessors& predecessors) const;

  HistoryRecord& record_;
  Heartbeats& heartbeats_;
  WriteFences& fences_;
  const CandidateWrite write_;
  HistoryRecord::LookupNumber lookup_;
  std::optional<Instant> next_lookup_time_;
  std::optional<Instant> first_result_time_;
  // The state at the first lookup, by id, of the histories that may match.
  absl::flat_hash_map<std::string, InitialState> initial_states_;
};

// Returns the predecessors among the failed connections that record knows of without a lookup.
Predecessors find_failed_predecessors(const HistoryRecord& record, const CandidateWrite& write,
                                      Instant time);

}  // namespace tandemkv::gateway
