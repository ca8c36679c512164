#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "client/c_api/batch_output.h"
#include "client/c_api/notification_queue.h"
#include "tandemkv/client.h"

namespace tandemkv {

// A subscription of a batch client. Its notifications stay in a NotificationQueue, with that
// queue's limits, until the binding asks for them. They count for the client until it asks again.
class BatchSubscription {
 public:
  BatchSubscription(Client& client, std::string key, BatchOutput& output,
                    std::shared_ptr<std::atomic<std::size_t>> client_bytes);
  BatchSubscription(const BatchSubscription&) = delete;
  BatchSubscription& operator=(const BatchSubscription&) = delete;
  // Fails the waiting call.
  ~BatchSubscription();

  // See TANDEMKV_COMMAND_TAKE_NOTIFICATIONS. Returns false if another call waits.
  bool start_call(std::uint64_t call_id);

  static Status make_closed_error() {
    return {ErrorCode::Unavailable, "the subscription was closed"};
  }

 private:
  void answer_call();  // Needs mutex_.

  BatchOutput& output_;
  std::mutex mutex_;
  NotificationQueue notifications_;
  std::optional<std::uint64_t> call_id_;
  Status failure_;  // Once it is taken from notifications_.
  Subscription subscription_;
};

}  // namespace tandemkv
