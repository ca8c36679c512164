#include "net/resolver.h"

#include <mutex>
#include <thread>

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
  std::thread([state = shared_state_, address] {
    const Result<Endpoint> endpoint = resolve_endpoint(address);
    const std::lock_guard lock(state->mutex);
    if (state->resolver != nullptr) {
      state->resolver->loop_.post_task([state, address, endpoint] {
        if (state->resolver != nullptr) {
          state->resolver->complete_lookup(address, endpoint);
        }
      });
    }
  }).detach();
}

void Resolver::complete_lookup(const std::string& address, const Result<Endpoint>& endpoint) {
  const auto entry = callbacks_.extract(address);
  for (const Callback& callback : entry.mapped()) {
    callback(endpoint);
  }
}

}  // namespace tandemkv
