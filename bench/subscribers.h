#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <utility>

#include "bench/field_checker.h"
#include "bench/request_builder.h"
#include "bench/run_context.h"
#include "bench/run_result.h"

namespace tandemkv::bench {

// The subscriptions of one thread's sessions, each to one record of the workload's subscribed set.
// It checks and times a message once per client, when the last of its subscribers gets it.
class Subscribers {
 public:
  // get_time returns the seconds since the start of the measured window.
  Subscribers(const RunContext& context, RunResult& result, std::function<double()> get_time);

  // Returns when all are established. Throws after RunContext::recovery_timeout.
  void subscribe_sessions(Backend& backend, Random& random);
  void record_acknowledged_step(const BoundStep& bound);

 private:
  // One client's subscriptions to one record.
  struct Topic {
    RecordReference record;
    std::uint32_t subscriber_count = 0;
    std::uint32_t notified_count = 0;  // Of the current message.
  };

  void handle_notification(Topic& topic, const Notification& notification);

  const RunContext& context_;
  RunResult& result_;
  const std::function<double()> get_time_;
  FieldChecker checker_;
  // By the indexes of the client and of the record.
  absl::node_hash_map<std::pair<std::size_t, std::uint64_t>, Topic> topics_;
  std::size_t unanswered_count_ = 0;
};

}  // namespace tandemkv::bench
