#include "net/socket.h"

#include <fcntl.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <memory>
#include <system_error>

#include "common/address.h"
#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

constexpr int keepalive_idle_seconds = 30;
constexpr int keepalive_interval_seconds = 5;
// Bounds retransmission backoff: after a longer partition, a new connection replaces this one.
constexpr int unacknowledged_timeout_ms = 10000;
constexpr rlim_t preallocated_descriptor_count = 32768;  // The table takes 8 bytes for each.

Result<std::vector<Endpoint>> look_up_endpoints(const std::string& address, int flags) {
  const Result<HostPort> parts = parse_address(address);
  if (!parts.is_ok()) {
    return parts.get_status();
  }
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error =
          ::getaddrinfo(parts->host.c_str(), std::to_string(parts->port).c_str(), &hints, &first)) {
    return make_error(ErrorCode::IoError, "cannot resolve {}: {}", quote_bytes(parts->host),
                      ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, ::freeaddrinfo);
  std::vector<Endpoint> ipv4_endpoints;
  std::vector<Endpoint> other_endpoints;
  for (const addrinfo* item = first; item != nullptr; item = item->ai_next) {
    Endpoint endpoint{.address_bytes = item->ai_addrlen};
    std::memcpy(&endpoint.address, item->ai_addr, item->ai_addrlen);
    (item->ai_family == AF_INET ? ipv4_endpoints : other_endpoints).push_back(endpoint);
  }
  return ipv4_endpoints.empty() ? other_endpoints : ipv4_endpoints;
}

Result<FileDescriptor> create_socket(const Endpoint& endpoint) {
  FileDescriptor socket(
      ::socket(endpoint.address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) {
    return make_socket_error("cannot create a socket", errno);
  }
  const auto set_option = [&](int level, int name, int value) {
    ::setsockopt(socket.get_number(), level, name, &value, sizeof value);
  };
  // On outbound sockets too, so that an ephemeral port does not block a restarting listener.
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, keepalive_idle_seconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, keepalive_interval_seconds);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, unacknowledged_timeout_ms);
  return socket;
}

const sockaddr* get_socket_address(const Endpoint& endpoint) {
  return reinterpret_cast<const sockaddr*>(&endpoint.address);
}

std::array<std::uint32_t, SK_MEMINFO_VARS> read_memory_values(const FileDescriptor& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  ::getsockopt(socket.get_number(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values;
}

}  // namespace

bool Endpoint::is_loopback() const {
  if (address.ss_family == AF_INET) {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, &address, sizeof ipv4);
    return ntohl(ipv4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
  }
  sockaddr_in6 ipv6{};
  std::memcpy(&ipv6, &address, sizeof ipv6);
  return IN6_IS_ADDR_LOOPBACK(&ipv6.sin6_addr);
}

std::string Endpoint::format_host() const {
  std::array<char, NI_MAXHOST> host{};
  ::getnameinfo(get_socket_address(*this), address_bytes, host.data(), host.size(), nullptr, 0,
                NI_NUMERICHOST);
  return host.data();
}

std::optional<Endpoint> parse_endpoint(const std::string& address) {
  const Result<std::vector<Endpoint>> endpoints = look_up_endpoints(address, AI_NUMERICHOST);
  return endpoints.is_ok() ? std::optional(endpoints->front()) : std::nullopt;
}

Result<std::vector<Endpoint>> resolve_endpoints(const std::string& address) {
  return look_up_endpoints(address, 0);
}

Result<Endpoint> resolve_endpoint(const std::string& address) {
  const Result<std::vector<Endpoint>> endpoints = resolve_endpoints(address);
  return endpoints.is_ok() ? Result<Endpoint>(endpoints->front()) : endpoints.get_status();
}

Result<FileDescriptor> open_listener(const Endpoint& endpoint) {
  Result<FileDescriptor> socket = create_socket(endpoint);
  if (socket.is_ok() &&
      (::bind(socket->get_number(), get_socket_address(endpoint), endpoint.address_bytes) != 0 ||
       ::listen(socket->get_number(), 65535) != 0)) {
    return make_socket_error("cannot bind", errno);
  }
  return socket;
}

Result<FileDescriptor> start_connecting(const Endpoint& endpoint) {
  Result<FileDescriptor> socket = create_socket(endpoint);
  if (socket.is_ok() &&
      ::connect(socket->get_number(), get_socket_address(endpoint), endpoint.address_bytes) != 0 &&
      errno != EINPROGRESS) {
    return make_socket_error("cannot connect", errno);
  }
  return socket;
}

std::uint16_t get_local_port(const FileDescriptor& socket) {
  sockaddr_in6 address{};  // sockaddr_in has its port at the same offset.
  socklen_t address_bytes = sizeof address;
  ::getsockname(socket.get_number(), reinterpret_cast<sockaddr*>(&address), &address_bytes);
  return ntohs(address.sin6_port);
}

std::optional<Endpoint> find_remote_endpoint(const FileDescriptor& socket) {
  Endpoint endpoint{.address_bytes = sizeof endpoint.address};
  return ::getpeername(socket.get_number(), reinterpret_cast<sockaddr*>(&endpoint.address),
                       &endpoint.address_bytes) == 0
             ? std::optional(endpoint)
             : std::nullopt;
}

std::string get_remote_host(const FileDescriptor& socket) {
  const std::optional<Endpoint> endpoint = find_remote_endpoint(socket);
  return endpoint ? endpoint->format_host() : "";
}

void disable_send_timeout(const FileDescriptor& socket) {
  const int timeout_ms = 0;
  ::setsockopt(socket.get_number(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
}

void delay_acknowledgements(const FileDescriptor& socket) {
  const int is_quick = 0;
  ::setsockopt(socket.get_number(), IPPROTO_TCP, TCP_QUICKACK, &is_quick, sizeof is_quick);
}

bool is_output_acknowledged(const FileDescriptor& socket) {
  int unacknowledged_bytes = 0;
  tcp_info info{};
  socklen_t info_bytes = sizeof info;
  return ::ioctl(socket.get_number(), SIOCOUTQ, &unacknowledged_bytes) == 0 &&
         unacknowledged_bytes == 0 &&
         ::getsockopt(socket.get_number(), IPPROTO_TCP, TCP_INFO, &info, &info_bytes) == 0 &&
         info.tcpi_state != TCP_CLOSE;
}

bool is_closed_by_remote(const FileDescriptor& socket) {
  pollfd request{.fd = socket.get_number(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

bool has_unread_input(const FileDescriptor& socket) {
  pollfd request{.fd = socket.get_number(), .events = POLLIN};
  return ::poll(&request, 1, 0) > 0;
}

bool may_have_input_ended(const FileDescriptor& socket) {
  constexpr int max_unread_bytes = 16384;  // Far below any receive buffer.
  int unread_bytes = 0;
  return is_closed_by_remote(socket) || ::ioctl(socket.get_number(), SIOCINQ, &unread_bytes) != 0 ||
         unread_bytes > max_unread_bytes;
}

void limit_unsent_bytes(const FileDescriptor& socket, int byte_count) {
  ::setsockopt(socket.get_number(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &byte_count, sizeof byte_count);
}

void set_receive_buffer(const FileDescriptor& socket, int byte_count) {
  const int value = byte_count / 2;  // The kernel doubles it.
  ::setsockopt(socket.get_number(), SOL_SOCKET, SO_RCVBUF, &value, sizeof value);
}

std::size_t read_socket_memory(const FileDescriptor& socket, int index) {
  return read_memory_values(socket).at(index);
}

std::size_t measure_socket_memory(const FileDescriptor& socket) {
  const auto values = read_memory_values(socket);
  return std::size_t{values[SK_MEMINFO_RMEM_ALLOC]} + values[SK_MEMINFO_WMEM_QUEUED];
}

void discard_buffers_at_close(const FileDescriptor& socket) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket.get_number(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

int take_socket_error(const FileDescriptor& socket) {
  int error_number = 0;
  socklen_t size = sizeof error_number;
  ::getsockopt(socket.get_number(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  return error_number;
}

Status make_socket_error(std::string_view action, int error_number) {
  return make_error(ErrorCode::IoError, "{}: {}", action,
                    std::generic_category().message(error_number));
}

void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  // Once a process has threads, each doubling of its descriptor table blocks for an RCU grace
  // period. One high descriptor makes the kernel allocate the table now.
  const auto last_descriptor = std::min(limit.rlim_cur, preallocated_descriptor_count) - 1;
  const FileDescriptor duplicate(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

std::uint64_t get_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace tandemkv
