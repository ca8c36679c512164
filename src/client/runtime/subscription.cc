#include <mutex>
#include <utility>

#include "client/runtime/client_runtime.h"
#include "common/check.h"
#include "tandemkv/client.h"

namespace tandemkv {

// A cancellation reaches the I/O thread later, so the callback has a guard of its own.
struct Subscription::State {
  std::recursive_mutex mutex;  // Held during the callback, which may destroy the Subscription.
  bool is_cancelled = false;
};

Subscription::Subscription() = default;

Subscription::Subscription(Subscription&& other) noexcept = default;

Subscription& Subscription::operator=(Subscription&& other) noexcept {
  Subscription previous(std::move(other));
  std::swap(runtime_, previous.runtime_);
  std::swap(state_, previous.state_);
  std::swap(id_, previous.id_);
  return *this;
}

Subscription::~Subscription() {
  if (state_) {
    const std::scoped_lock lock(state_->mutex);
    state_->is_cancelled = true;
  }
  if (runtime_) {
    runtime_->cancel_subscription(id_);
  }
}

Subscription Client::subscribe_key(std::string key, NotificationCallback callback) {
  CHECK_INVARIANT(callback != nullptr, "the callback of subscribe_key is empty");
  Subscription subscription;
  subscription.runtime_ = runtime_;
  if (runtime_->has_io_thread()) {
    subscription.state_ = std::make_shared<Subscription::State>();
    callback = [state = subscription.state_,
                callback = std::move(callback)](const Notification& notification) {
      if (const std::scoped_lock lock(state->mutex); !state->is_cancelled) {
        callback(notification);
      }
    };
  }
  subscription.id_ = runtime_->subscribe_key(std::move(key), std::move(callback));
  return subscription;
}

}  // namespace tandemkv
