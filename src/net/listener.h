#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "net/credentials.h"
#include "net/socket.h"
#include "runtime/event_loop.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {

// Refuses an address beyond loopback if security has neither TLS nor a trusted network.
Result<Endpoint> resolve_guarded_address(const std::string& address, const Security& security);
// Binds such an address.
Result<FileDescriptor> open_guarded_listener(const std::string& address, const Security& security);

// Accepts connections from a listening socket.
class Listener final : private EventLoop::DescriptorHandler, private EventLoop::IoHook {
 public:
  Listener(EventLoop& loop, FileDescriptor socket, std::function<void(FileDescriptor)> on_accept);
  ~Listener() override;

 private:
  void handle_events(int descriptor, std::uint32_t events) override;
  [[nodiscard]] Instant get_deadline() const override { return resume_time_; }
  void run_deferred_work() override;
  void flush_output() override {}
  void log_refusal(std::string_view reason);

  EventLoop& loop_;
  FileDescriptor socket_;
  std::function<void(FileDescriptor)> on_accept_;
  const std::uint64_t max_accept_count_;  // In one iteration.
  Instant resume_time_;  // When to subscribe to the socket; Instant::max() while subscribed.
  Instant next_log_time_;
};

}  // namespace tandemkv
