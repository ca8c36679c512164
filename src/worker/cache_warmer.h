#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "worker/replica_set.h"

namespace tandemkv {

// From a leader: the receiver loads these records from its own store.
struct WarmRequest {
  static constexpr MessageType type = MessageType::WarmRequest;
  ShardId shard{};
  Term term = Term::None;
  std::uint64_t sequence = 0;
  bool precedes_transfer = false;
  std::uint64_t request_rate = 0;  // Of the shard, per second.
  std::vector<std::string_view> keys;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.sequence, self.precedes_transfer, self.request_rate,
          self.keys);
  }
};

// The records are loaded, and the sender could lead at once (A3).
struct WarmReply {
  static constexpr MessageType type = MessageType::WarmReply;
  ShardId shard{};
  std::uint64_t sequence = 0;
  bool needs_more = true;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.sequence, self.needs_more);
  }
};

// H7: makes a follower load the records that its leader has cached. A pass has one batch of keys in
// flight, so the follower's disk sets its pace, and each peer has at most one pass.
class CacheWarmer {
 public:
  // Does not run for a pass that is replaced, or whose leadership ends.
  using Callback = std::function<void(bool is_warm)>;

  CacheWarmer(const ShardEnvironment& environment, ReplicaSet& replicas)
      : environment_(environment), replicas_(replicas) {}

  // Replaces any pass to target. request has no keys. callback may run inside this call.
  void start_pass(NodeId target, const WarmRequest& request, Callback callback);
  // Returns the request of the pass to target, or null.
  [[nodiscard]] const WarmRequest* find_pass(NodeId target) const;
  // True if a pass precedes a transfer of shard or, without one, of any shard.
  [[nodiscard]] bool is_preparing_transfer(std::optional<ShardId> shard = {}) const;

  void handle_request(NodeId sender, const WarmRequest& request);
  void handle_reply(NodeId sender, const WarmReply& reply);
  // Call once per tick.
  void run_timers();
  // Call once per iteration. Returns the latest time for the next one.
  Instant start_due_loads();

 private:
  struct Pass {
    WarmRequest request;
    Callback callback;
    std::uint64_t remaining_key_count = 0;
    // In the leader's table. The first request has no keys, since most followers need none.
    std::optional<std::size_t> cursor;
    std::size_t next_cursor = 0;
    Instant send_time;
    Instant reply_time;
  };

  struct QueuedLoad {
    WarmRequest request;  // Without its keys.
    std::string key;
    LoadCallback callback;
  };

  // Returns null unless the replica may load records for request now.
  CellCache* find_warmable_cache(const WarmRequest& request);
  [[nodiscard]] bool is_leading(const Pass& pass) const;
  void send_request(NodeId target, Pass& pass);

  const ShardEnvironment& environment_;
  ReplicaSet& replicas_;
  std::map<NodeId, Pass> passes_;
  std::uint64_t last_sequence_ = 0;
  std::deque<QueuedLoad> queued_loads_;
  Instant next_load_time_;
};

}  // namespace tandemkv
