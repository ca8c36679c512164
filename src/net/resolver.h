#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/socket.h"
#include "runtime/event_loop.h"

namespace tandemkv {

// Resolves host names on background threads, one lookup at a time per address. Used on the
// event-loop thread. Destruction cancels the callbacks and does not wait for the lookups.
class Resolver {
 public:
  using Callback = std::function<void(const Result<std::vector<Endpoint>>&)>;

  explicit Resolver(EventLoop& loop);
  ~Resolver();

  void resolve_address(const std::string& address, Callback callback);

 private:
  struct SharedState;

  void complete_lookup(const std::string& address, const Result<std::vector<Endpoint>>& endpoints);

  EventLoop& loop_;
  std::shared_ptr<SharedState> shared_state_;
  std::map<std::string, std::vector<Callback>> callbacks_;
};

}  // namespace tandemkv
