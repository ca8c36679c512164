#include "client/c_api/batch_subscription.h"

#include <utility>
#include <vector>

namespace tandemkv {

BatchSubscription::BatchSubscription(Client& client, std::string key, BatchOutput& output,
                                     std::shared_ptr<std::atomic<std::size_t>> client_bytes)
    : output_(output),
      notifications_(std::move(client_bytes)),
      subscription_(client.subscribe_key(std::move(key), [this](const Notification& notification) {
        const std::lock_guard lock(mutex_);
        notifications_.add_notification(notification);
        answer_call();
      })) {}

BatchSubscription::~BatchSubscription() {
  subscription_ = {};
  if (call_id_) {
    output_.add_event({.call_id = *call_id_, .reply = {make_closed_error()}});
  }
}

bool BatchSubscription::start_call(std::uint64_t call_id) {
  const std::lock_guard lock(mutex_);
  if (call_id_) {
    return false;
  }
  call_id_ = call_id;
  answer_call();
  return true;
}

void BatchSubscription::answer_call() {
  if (!call_id_) {
    return;
  }
  std::vector<std::unique_ptr<OwnedNotification>> notifications;
  for (std::unique_ptr<OwnedNotification>& notification : notifications_.take_all_notifications()) {
    if (notification->kind == TANDEMKV_NOTIFICATION_FAILED) {
      failure_ = {ErrorCode{notification->code},
                  {notification->message.data, notification->message.size}};
    } else {
      notifications.push_back(std::move(notification));
    }
  }
  if (!notifications.empty() || !failure_.is_ok()) {
    output_.add_event({.call_id = *call_id_,
                       .reply = {notifications.empty() ? failure_ : Status{}},
                       .notifications = notifications});
    call_id_.reset();
  }
}

}  // namespace tandemkv
