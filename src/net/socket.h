#pragma once

// Non-blocking TCP sockets.

#include <sys/socket.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/file_descriptor.h"
#include "tandemkv/status.h"

namespace tandemkv {

struct Endpoint {
  sockaddr_storage address{};
  socklen_t address_bytes = 0;

  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] std::string format_host() const;
};

// Never blocks. Returns nothing if address needs a name lookup or is malformed.
std::optional<Endpoint> parse_endpoint(const std::string& address);
// May block. Returns the IPv4 addresses of the host, or else all of its addresses.
Result<std::vector<Endpoint>> resolve_endpoints(const std::string& address);
// Returns the first of those.
Result<Endpoint> resolve_endpoint(const std::string& address);

// Accepted sockets inherit the options of start_connecting from the listener.
Result<FileDescriptor> open_listener(const Endpoint& endpoint);
Result<FileDescriptor> start_connecting(const Endpoint& endpoint);
std::uint16_t get_local_port(const FileDescriptor& socket);
// Returns an empty string if socket is not connected.
std::string get_remote_host(const FileDescriptor& socket);
std::optional<Endpoint> find_remote_endpoint(const FileDescriptor& socket);
// Keeps the connection for as long as the other side's kernel responds, even if its process does
// not read.
void disable_send_timeout(const FileDescriptor& socket);
// Makes the kernel hold ACKs for the next send, until it has once held one for delayed_ack_timeout.
void delay_acknowledgements(const FileDescriptor& socket);
inline constexpr std::chrono::milliseconds delayed_ack_timeout(40);
// Whether the other side has acknowledged every byte written to socket, and has sent no reset.
bool is_output_acknowledged(const FileDescriptor& socket);
// Whether a FIN or a reset has arrived, possibly behind unread input.
bool is_closed_by_remote(const FileDescriptor& socket);
// Whether a read would not block.
bool has_unread_input(const FileDescriptor& socket);
// Whether the other side has closed socket, or so much input is unread that its FIN may be waiting
// for the receive window.
bool may_have_input_ended(const FileDescriptor& socket);
// The kernel takes no more output while it holds byte_count bytes that it has not sent yet.
void limit_unsent_bytes(const FileDescriptor& socket, int byte_count);
// byte_count includes the kernel's overhead.
void set_receive_buffer(const FileDescriptor& socket, int byte_count);
// index is one of the SK_MEMINFO constants.
std::size_t read_socket_memory(const FileDescriptor& socket, int index);
// Returns the memory of both buffers.
std::size_t measure_socket_memory(const FileDescriptor& socket);
// The close resets the connection. Otherwise the kernel keeps unsent output for minutes.
void discard_buffers_at_close(const FileDescriptor& socket);
// Returns and clears the pending errno value of socket, or 0.
int take_socket_error(const FileDescriptor& socket);

// Returns IoError with "ACTION: " and the description of error_number.
Status make_socket_error(std::string_view action, int error_number);

// Raises the soft limit on open descriptors of this process to the hard limit, and enlarges its
// descriptor table. Call it before starting threads.
void raise_descriptor_limit();
std::uint64_t get_descriptor_limit();

}  // namespace tandemkv
