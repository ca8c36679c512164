#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "gateway/channel_hub.h"

namespace tandemkv::gateway {

// While no spill file can be written, unread output fills the memory for replies, which stops the
// commands of all clients. This closes the connections that hold most of it.
class OutputEvictor {
 public:
  using ConnectionLister = std::function<std::vector<ConnectionId>()>;

  OutputEvictor(const Environment& environment, TcpStreams& streams,
                ConnectionLister list_connections)
      : environment_(environment),
        streams_(streams),
        list_connections_(std::move(list_connections)) {}

  // Call it in each iteration of the loop, and at the returned time.
  Instant check_output();

 private:
  struct Backlog {
    std::size_t byte_count = 0;
    Instant progress_time;  // Of the last check that found it smaller, or else of the first.
  };

  void close_connections(Instant now);

  const Environment& environment_;
  TcpStreams& streams_;
  const ConnectionLister list_connections_;
  // These two are set only while the memory is full.
  Instant check_time_ = Instant::max();
  std::map<ConnectionId, Backlog> backlogs_;
};

}  // namespace tandemkv::gateway
