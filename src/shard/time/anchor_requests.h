#pragma once

#include <deque>

#include "shard/request/reply_queue.h"

namespace tandemkv {

// X9: the ReadTime requests of one leader. No request waits for their answers, so they wait for the
// periodic heartbeats and cause no round of their own.
class AnchorRequests {
 public:
  AnchorRequests(ClusterClock& cluster_clock, ReplyQueue& replies)
      : cluster_clock_(cluster_clock), replies_(replies) {}

  void add_request(ReplyAddress address);
  void run_timers();
  // As ReplyQueue::interrupt_replies.
  void interrupt_requests();

 private:
  struct Request {
    ReplyAddress address;
    ArrivalStamp stamp;
  };

  // anchor.time_ms is 0 if the time is not confirmed.
  void answer_oldest_request(Anchor anchor);

  ClusterClock& cluster_clock_;
  ReplyQueue& replies_;
  std::deque<Request> requests_;
};

}  // namespace tandemkv
