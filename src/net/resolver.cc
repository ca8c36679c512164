#include "net/resolver.h"

#include <mutex>
#include <system_error>
#include <thread>

#include "common/check.h"

namespace tandemkv {

struct Resolver::SharedState {
  std::mutex mutex;
  Resolver* resolver = nullptr;  // Null after destruction. Written on the loop thread under mutex.
};

Resolver::Resolver(EventLoop& loop) : loop_(loop), shared_state_(std::make_shared<SharedState>()) {
  shared_state_->resolver = this;
}

Resolver::~Resolver() {
  const std::lock_guard lock(shared_state_->mutex);
  shared_state_->resolver = nullptr;
}

void Resolver::resolve_address(const std::string& address, Callback callback) {
  std::vector<Callback>& callbacks = callbacks_[address];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) {
    return;
  }
  const auto post_result = [state = shared_state_,
                            address](const Result<std::vector<Endpoint>>& endpoints) {
    const std::lock_guard lock(state->mutex);
    if (state->resolver != nullptr) {
      state->resolver->loop_.post_task([state, address, endpoints] {
        if (state->resolver != nullptr) {
          state->resolver->complete_lookup(address, endpoints);
        }
      });
    }
  };
  try {
    std::thread([post_result, address] { post_result(resolve_endpoints(address)); }).detach();
  } catch (const std::system_error& error) {
    post_result(make_error(ErrorCode::Unavailable, "cannot start a thread to resolve {}: {}",
                           address, error.what()));
  }
}

void Resolver::complete_lookup(const std::string& address,
                               const Result<std::vector<Endpoint>>& endpoints) {
  const auto entry = callbacks_.extract(address);
  for (const Callback& callback : entry.mapped()) {
    callback(endpoints);
  }
}

}  // namespace tandemkv
