#include "client/c_api/notification_queue.h"

#include <utility>

#include "client/c_api/event_queue.h"

namespace tandemkv {
namespace {

// A subscription that keeps up gets a notification of this size although others fill the client.
constexpr std::size_t max_exempt_bytes = 1024;

std::size_t count_bytes(const Notification& notification) {
  std::size_t byte_count = sizeof(Notification) + notification.key.size();
  for (const Change& change : notification.changes) {
    byte_count += sizeof(Change) + change.field.size() + change.value.size();
  }
  return byte_count;
}

}  // namespace

OwnedNotification::OwnedNotification(Notification notification)
    : notification_(std::move(notification)) {
  change_views_.reserve(notification_.changes.size());
  for (const Change& change : notification_.changes) {
    change_views_.push_back({static_cast<std::uint8_t>(change.kind), view_bytes(change.field),
                             view_bytes(change.value), change.integer, change.score});
  }
  static_cast<TandemkvNotification&>(*this) = {
      .kind = static_cast<std::uint8_t>(notification_.kind),
      .code = static_cast<std::uint8_t>(notification_.status.code),
      .message = view_bytes(notification_.status.message),
      .key = view_bytes(notification_.key),
      .index = notification_.index,
      .changes = change_views_.data(),
      .change_count = change_views_.size()};
}

void NotificationQueue::release_bytes(const Notification& notification) {
  const std::size_t byte_count = count_bytes(notification);
  byte_count_ -= byte_count;
  *client_bytes_ -= byte_count;
}

bool NotificationQueue::add_notification(const Notification& notification) {
  const std::lock_guard lock(mutex_);
  if (has_failed_) {
    return false;
  }
  const bool is_exempt = notifications_.empty() && count_bytes(notification) <= max_exempt_bytes;
  const bool is_replaceable =
      notification.kind == NotificationKind::Changed || notification.kind == NotificationKind::Gap;
  if (is_replaceable && !is_exempt &&
      (byte_count_ >= max_queue_bytes || *client_bytes_ >= max_client_bytes)) {
    while (!notifications_.empty() && notifications_.back().kind != NotificationKind::Subscribed) {
      release_bytes(notifications_.back());
      notifications_.pop_back();
    }
    notifications_.push_back({NotificationKind::Gap, notification.key, notification.index});
  } else {
    notifications_.push_back(notification);
  }
  const std::size_t byte_count = count_bytes(notifications_.back());
  byte_count_ += byte_count;
  *client_bytes_ += byte_count;
  has_failed_ = notification.kind == NotificationKind::Failed;
  change_.notify_all();
  return !std::exchange(is_announced_, true);
}

std::unique_ptr<OwnedNotification> NotificationQueue::take_notification(std::int64_t timeout_ms) {
  std::unique_lock lock(mutex_);
  wait_until(change_, lock, timeout_ms,
             [&] { return !notifications_.empty() || has_failed_ || timeout_ms == 0; });
  if (notifications_.empty()) {
    is_announced_ = false;
    return nullptr;
  }
  release_bytes(notifications_.front());
  auto notification = std::make_unique<OwnedNotification>(std::move(notifications_.front()));
  notifications_.pop_front();
  return notification;
}

std::vector<std::unique_ptr<OwnedNotification>> NotificationQueue::take_all_notifications() {
  const std::lock_guard lock(mutex_);
  *client_bytes_ -= std::exchange(retained_bytes_, std::exchange(byte_count_, 0));
  std::vector<std::unique_ptr<OwnedNotification>> notifications;
  for (Notification& notification : std::exchange(notifications_, {})) {
    notifications.push_back(std::make_unique<OwnedNotification>(std::move(notification)));
  }
  return notifications;
}

}  // namespace tandemkv
