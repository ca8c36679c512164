#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "tandemkv/notification.h"
#include "tandemkv/tandemkv.h"

namespace tandemkv {

// A TandemkvNotification together with the storage that it points to.
class OwnedNotification : public TandemkvNotification {
 public:
  explicit OwnedNotification(Notification notification);
  OwnedNotification(const OwnedNotification&) = delete;
  OwnedNotification& operator=(const OwnedNotification&) = delete;

 private:
  Notification notification_;
  std::vector<TandemkvChange> change_views_;
};

// Passes one subscription's notifications from the I/O thread to its user. At either limit, one Gap
// replaces its queued changes (Z6). Thread-safe.
class NotificationQueue {
 public:
  static constexpr std::size_t max_queue_bytes = std::size_t{4} << 20;
  static constexpr std::size_t max_client_bytes = std::size_t{64} << 20;

  // client_bytes is the total of all queues of one client.
  explicit NotificationQueue(std::shared_ptr<std::atomic<std::size_t>> client_bytes)
      : client_bytes_(std::move(client_bytes)) {}
  NotificationQueue(const NotificationQueue&) = delete;
  NotificationQueue& operator=(const NotificationQueue&) = delete;
  ~NotificationQueue() { *client_bytes_ -= byte_count_ + retained_bytes_; }

  // Returns true for the first notification since take_notification last returned null.
  bool add_notification(const Notification& notification);
  // See tandemkv_take_notification.
  std::unique_ptr<OwnedNotification> take_notification(std::int64_t timeout_ms);
  // Takes all notifications. They count for the client until the next call, since the caller passes
  // them to a buffer without a limit of its own.
  std::vector<std::unique_ptr<OwnedNotification>> take_all_notifications();

 private:
  void release_bytes(const Notification& notification);

  const std::shared_ptr<std::atomic<std::size_t>> client_bytes_;
  std::mutex mutex_;
  std::condition_variable change_;
  std::list<Notification> notifications_;  // Unlike a deque, it takes no memory while it is empty.
  std::size_t byte_count_ = 0;
  std::size_t retained_bytes_ = 0;  // Of the last take_all_notifications.
  bool is_announced_ = false;
  bool has_failed_ = false;
};

}  // namespace tandemkv
