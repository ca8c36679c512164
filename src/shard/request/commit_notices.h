#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <queue>
#include <vector>

#include "common/config.h"
#include "net/connection_map.h"
#include "wire/messages.h"

namespace tandemkv {

// R4: per connection and shard, the last causal write whose commit the client has not been told of.
class CommitNotices {
 public:
  // Tells the connection the fate of write and returns true, or returns false if that is still
  // open.
  using Sender = absl::FunctionRef<bool(ConnectionId, const CommitNotice& write)>;

  CommitNotices(const Settings& settings, const Clock& clock)
      : settings_(settings), clock_(clock) {}

  void add_connection(ConnectionId connection) { lists_.add_value(connection); }
  void remove_connection(ConnectionId connection) { lists_.erase_value(connection); }
  void prefetch_connection(ConnectionId connection) const { lists_.prefetch_value(connection); }
  // Has no effect if the connection is closed.
  void add_write(ConnectionId connection, ShardId shard, Position position);

  // Call for each causal request, so that notices share the packet of its reply.
  void send_with_reply(ConnectionId connection, Sender sender);
  // Call once per tick. Serves the connections that have been idle for commit_notice_delay.
  void send_to_idle_connections(Sender sender);

 private:
  struct NoticeList {
    absl::InlinedVector<CommitNotice, 1> writes;  // Sorted by shard.
    Instant piggyback_time;                       // From then on, notices accompany any reply.
    Instant push_time = Instant::max();
  };

  using Push = std::pair<Instant, ConnectionId>;

  [[nodiscard]] Duration get_push_delay() const;
  void send_notices(ConnectionId connection, NoticeList& list, Sender sender);

  const Settings& settings_;
  const Clock& clock_;
  ConnectionMap<NoticeList> lists_;
  std::priority_queue<Push, std::vector<Push>, std::greater<>> push_queue_;
};

}  // namespace tandemkv
