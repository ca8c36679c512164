#include "net/listener.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "common/check.h"
#include "net/socket.h"

namespace tandemkv {
namespace {

constexpr Duration retry_delay = std::chrono::milliseconds(100);
constexpr Duration log_interval = std::chrono::seconds(10);

}  // namespace

Result<Endpoint> resolve_guarded_address(const std::string& address, const Security& security) {
  Result<Endpoint> endpoint = resolve_endpoint(address);
  if (endpoint.is_ok() && !endpoint->is_loopback() && !security.credentials &&
      !security.is_network_trusted) {
    return make_error(ErrorCode::InvalidArgument,
                      "refusing to listen on {}, which is not a loopback address, without TLS; set "
                      "credentials_directory in the configuration, or trusted_network = true",
                      address);
  }
  return endpoint;
}

Result<FileDescriptor> open_guarded_listener(const std::string& address, const Security& security) {
  const Result<Endpoint> endpoint = resolve_guarded_address(address, security);
  if (!endpoint.is_ok()) {
    return endpoint.get_status();
  }
  Result<FileDescriptor> socket = open_listener(*endpoint);
  if (!socket.is_ok()) {
    return make_error(ErrorCode::IoError, "{}: {}", address, socket.get_status().message);
  }
  return socket;
}

Listener::Listener(EventLoop& loop, FileDescriptor socket,
                   std::function<void(FileDescriptor)> on_accept)
    : loop_(loop),
      socket_(std::move(socket)),
      on_accept_(std::move(on_accept)),
      // A connection must be read before later ones can displace it (ConnectionLimiter).
      max_accept_count_(std::clamp<std::uint64_t>(get_descriptor_limit() / 128, 1, 32)) {
  loop_.add_io_hook(*this);
}

Listener::~Listener() {
  loop_.unwatch_descriptor(socket_.get_number());
  loop_.remove_io_hook(*this);
}

void Listener::handle_events(int descriptor, std::uint32_t /*events*/) {
  for (std::uint64_t attempt = 0; attempt < max_accept_count_; ++attempt) {
    FileDescriptor accepted(::accept4(descriptor, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!accepted.is_open()) {
      if (errno != EAGAIN && errno != ECONNABORTED) {
        // The socket stays readable after EMFILE, so a subscription would make the loop spin.
        log_refusal(make_socket_error("accept failed", errno).message);
        loop_.unwatch_descriptor(descriptor);
        resume_time_ = loop_.get_time() + retry_delay;
      }
      return;
    }
    on_accept_(std::move(accepted));
  }
}

void Listener::run_deferred_work() {
  if (loop_.get_time() >= resume_time_) {
    resume_time_ = loop_.watch_descriptor(socket_.get_number(), EPOLLIN, *this)
                       ? Instant::max()
                       : loop_.get_time() + retry_delay;
  }
}

void Listener::log_refusal(std::string_view reason) {
  if (loop_.get_time() >= next_log_time_) {
    next_log_time_ = loop_.get_time() + log_interval;
    spdlog::warn("refusing connections: {}", reason);
  }
}

}  // namespace tandemkv
