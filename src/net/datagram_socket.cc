#include "net/datagram_socket.h"

#include <linux/errqueue.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <optional>

namespace tandemkv {
namespace {

constexpr std::size_t ipv4_prefix_bytes = 12;
constexpr DatagramAddress::Host ipv4_prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

DatagramAddress::Host map_host(const in_addr& address) {
  DatagramAddress::Host host = ipv4_prefix;
  std::memcpy(host.data() + ipv4_prefix_bytes, &address, sizeof address);
  return host;
}

DatagramAddress::Host map_host(const in6_addr& address) {
  return std::bit_cast<DatagramAddress::Host>(address);
}

in_addr get_ipv4_host(const DatagramAddress::Host& host) {
  in_addr address{};
  std::memcpy(&address, host.data() + ipv4_prefix_bytes, sizeof address);
  return address;
}

// bytes holds a sockaddr_in or a sockaddr_in6.
DatagramAddress convert_address(const void* bytes) {
  const auto ipv4 = read_header<sockaddr_in>(static_cast<const char*>(bytes));
  if (ipv4.sin_family == AF_INET) {
    return {.host = map_host(ipv4.sin_addr), .port = ntohs(ipv4.sin_port)};
  }
  const auto ipv6 = read_header<sockaddr_in6>(static_cast<const char*>(bytes));
  return {.host = map_host(ipv6.sin6_addr),
          .scope_id = ipv6.sin6_scope_id,
          .port = ntohs(ipv6.sin6_port)};
}

// Returns the number of bytes that it has written to destination.
socklen_t write_address(const DatagramAddress& address, bool is_ipv4, void* destination) {
  const std::uint16_t port = htons(address.port);
  if (is_ipv4) {
    write_header(static_cast<char*>(destination),
                 sockaddr_in{AF_INET, port, get_ipv4_host(address.host), {}});
    return sizeof(sockaddr_in);
  }
  write_header(
      static_cast<char*>(destination),
      sockaddr_in6{AF_INET6, port, 0, std::bit_cast<in6_addr>(address.host), address.scope_id});
  return sizeof(sockaddr_in6);
}

template <typename Value>
std::optional<Value> find_control(msghdr& header, int level, int type) {
  for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
    if (item->cmsg_level == level && item->cmsg_type == type) {
      return read_header<Value>(reinterpret_cast<const char*>(CMSG_DATA(item)));
    }
  }
  return std::nullopt;
}

}  // namespace

DatagramAddress make_datagram_address(const Endpoint& endpoint) {
  return convert_address(&endpoint.address);
}

std::string format_datagram_host(const DatagramAddress& address) {
  Endpoint endpoint;
  endpoint.address_bytes = write_address(address, is_ipv4_address(address), &endpoint.address);
  return endpoint.format_host();
}

bool is_ipv4_address(const DatagramAddress& address) {
  return std::memcmp(address.host.data(), ipv4_prefix.data(), ipv4_prefix_bytes) == 0;
}

DatagramSocket::DatagramSocket(bool is_ipv4)
    : is_ipv4_(is_ipv4),
      descriptor_(
          ::socket(is_ipv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {}

Result<std::unique_ptr<DatagramSocket>> DatagramSocket::open_for_client(bool is_ipv4) {
  std::unique_ptr<DatagramSocket> socket(new DatagramSocket(is_ipv4));
  if (!socket->descriptor_.is_open()) {
    return make_socket_error("cannot create a UDP socket", errno);
  }
  socket->set_option(SOL_SOCKET, SO_RCVBUF, buffer_bytes);
  socket->set_option(SOL_SOCKET, SO_SNDBUF, buffer_bytes);
  // An IPv6 socket carries IPv4 too. Without fragments, the kernel need not draw an IP id.
  socket->set_option(IPPROTO_IP, IP_RECVERR, 1);
  socket->set_option(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (!is_ipv4) {
    socket->set_option(IPPROTO_IPV6, IPV6_RECVERR, 1);
    socket->set_option(IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  }
  for (std::size_t index = 0; index < batch_size; ++index) {
    socket->prepare_input(index);
  }
  return socket;
}

Result<std::unique_ptr<DatagramSocket>> DatagramSocket::open_for_node(const Endpoint& endpoint) {
  const bool is_ipv4 = endpoint.address.ss_family == AF_INET;
  Result<std::unique_ptr<DatagramSocket>> result = open_for_client(is_ipv4);
  if (!result.is_ok()) {
    return result;
  }
  DatagramSocket& socket = **result;
  const DatagramAddress::Host host = make_datagram_address(endpoint).host;
  if (host == ipv4_prefix || host == DatagramAddress::Host()) {
    socket.tracks_local_host_ = true;
    socket.set_option(is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_PKTINFO : IPV6_RECVPKTINFO,
                      1);
  }
  if (::bind(socket.get_descriptor(), reinterpret_cast<const sockaddr*>(&endpoint.address),
             endpoint.address_bytes) != 0) {
    return make_socket_error("cannot bind the UDP port", errno);
  }
  if (Status status = socket.tracks_local_host_ ? Status() : socket.open_sender();
      !status.is_ok()) {
    return status;
  }
  return result;
}

// The end of each send wakes the socket's epoll entry, and shares cache lines with the cores that
// deliver input. A second socket saves 5% of the cost of a send (journal/network/packet-count.md).
// It is connected to its own address, so all packets and ICMP errors still reach the first one.
Status DatagramSocket::open_sender() {
  Result<std::unique_ptr<DatagramSocket>> result = open_for_client(is_ipv4_);
  if (!result.is_ok()) {
    return result.get_status();
  }
  DatagramSocket& sender = **result;
  const auto permit_sharing = [&](int value) {
    set_option(SOL_SOCKET, SO_REUSEADDR, value);
    sender.set_option(SOL_SOCKET, SO_REUSEADDR, value);
  };
  SocketAddress own_address{};
  auto* const address = reinterpret_cast<sockaddr*>(&own_address);
  socklen_t address_bytes = sizeof own_address;
  permit_sharing(1);
  if (::getsockname(get_descriptor(), address, &address_bytes) != 0 ||
      ::bind(sender.get_descriptor(), address, address_bytes) != 0 ||
      ::connect(sender.get_descriptor(), address, address_bytes) != 0) {
    return make_socket_error("cannot open a second socket on the UDP port", errno);
  }
  permit_sharing(0);
  sender_ = std::move(sender.descriptor_);
  return {};
}

std::size_t DatagramSocket::get_receive_buffer_bytes() const {
  return read_socket_memory(descriptor_, SK_MEMINFO_RCVBUF) / 2;
}

std::uint64_t DatagramSocket::count_dropped_packets() const {
  return read_socket_memory(descriptor_, SK_MEMINFO_DROPS);
}

std::span<DatagramSocket::Packet> DatagramSocket::receive_packets() {
  int result = ::recvmmsg(get_descriptor(), input_headers_.data(), batch_size, 0, nullptr);
  if (result < 0 && errno != EAGAIN) {  // It has reported the ICMP error of an earlier send.
    result = ::recvmmsg(get_descriptor(), input_headers_.data(), batch_size, 0, nullptr);
  }
  const std::size_t count = std::max(result, 0);
  for (std::size_t index = 0; index < count; ++index) {
    msghdr& header = input_headers_[index].msg_hdr;
    Packet& packet = input_packets_[index];
    packet = {convert_address(header.msg_name),
              {&input_bytes_[index * input_slot_bytes], input_headers_[index].msg_len}};
    if (tracks_local_host_) {
      if (const auto ipv4 = find_control<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO)) {
        packet.address.local_host = map_host(ipv4->ipi_spec_dst);
      } else if (const auto ipv6 = find_control<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO)) {
        packet.address.local_host = map_host(ipv6->ipi6_addr);
      }
    }
    prepare_input(index);
  }
  return std::span(input_packets_).first(count);
}

bool DatagramSocket::take_error(std::span<const char>& sent_packet) {
  alignas(cmsghdr) std::array<char, 256> control{};
  iovec data{input_bytes_.data(), sizeof(PacketHeader)};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const ssize_t byte_count = ::recvmsg(get_descriptor(), &header, MSG_ERRQUEUE);
  const auto error = byte_count < 0 ? std::nullopt
                     : is_ipv4_
                         ? find_control<sock_extended_err>(header, IPPROTO_IP, IP_RECVERR)
                         : find_control<sock_extended_err>(header, IPPROTO_IPV6, IPV6_RECVERR);
  // TCP too takes an unreachable host or network for a temporary failure.
  const bool is_refused = error && error->ee_errno == ECONNREFUSED;
  sent_packet = std::span(input_bytes_).first(is_refused ? byte_count : 0);
  return byte_count >= 0;
}

void DatagramSocket::add_control(std::size_t index, int level, int type, const auto& value) {
  msghdr& header = output_headers_[index].msg_hdr;
  header.msg_control = output_messages_[index].control.data();
  char* const start = static_cast<char*>(header.msg_control) + header.msg_controllen;
  std::memset(start, 0, CMSG_SPACE(sizeof value));
  write_header(start, cmsghdr{CMSG_LEN(sizeof value), level, type});
  write_header(start + CMSG_LEN(0), value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

std::span<char> DatagramSocket::add_packet(const DatagramAddress& address, std::size_t byte_count) {
  if (output_count_ == batch_size || output_size_ + byte_count > output_bytes_.size()) {
    send_packets();
  }
  char* const bytes = &output_bytes_[output_size_];
  output_size_ += byte_count;
  // All segments of a message but the last have the same size.
  const std::size_t last_size =
      output_count_ > 0 ? output_messages_[output_count_ - 1].data.iov_len : max_message_bytes;
  if (last_size % max_packet_bytes != 0 || last_size == max_message_bytes || !has_segmentation_ ||
      address != last_address_) {
    add_message(address, bytes);
  } else if (last_size == max_packet_bytes) {
    add_control(output_count_ - 1, SOL_UDP, UDP_SEGMENT, std::uint16_t{max_packet_bytes});
  }
  output_messages_[output_count_ - 1].data.iov_len += byte_count;
  return {bytes, byte_count};
}

void DatagramSocket::send_packets() {
  const int descriptor = sender_.is_open() ? sender_.get_number() : get_descriptor();
  bool has_failed = false;
  for (std::size_t index = 0; index < output_count_;) {
    const int count = ::sendmmsg(descriptor, &output_headers_[index], output_count_ - index, 0);
    // Before Linux 6.11, segmentation needs a device that computes checksums.
    has_segmentation_ &= count >= 0 || errno != EIO;
    // The first failure may only report the ICMP error of an earlier send.
    has_failed = count < 0 && !has_failed;
    index += count >= 0 ? count : has_failed ? 0 : 1;
  }
  output_count_ = output_size_ = 0;
}

void DatagramSocket::set_option(int level, int name, int value) {
  ::setsockopt(get_descriptor(), level, name, &value, sizeof value);
}

void DatagramSocket::prepare_input(std::size_t index) {
  Message& message = input_messages_[index];
  message.data = {&input_bytes_[index * input_slot_bytes], input_slot_bytes};
  input_headers_[index].msg_hdr = {.msg_name = &message.address,
                                   .msg_namelen = sizeof message.address,
                                   .msg_iov = &message.data,
                                   .msg_iovlen = 1,
                                   .msg_control = message.control.data(),
                                   .msg_controllen = message.control.size()};
}

void DatagramSocket::add_message(const DatagramAddress& address, char* bytes) {
  const std::size_t index = output_count_++;
  Message& message = output_messages_[index];
  message.data = {bytes, 0};
  output_headers_[index].msg_hdr = {
      .msg_name = &message.address,
      .msg_namelen = write_address(address, is_ipv4_, &message.address),
      .msg_iov = &message.data,
      .msg_iovlen = 1};
  last_address_ = address;
  if (tracks_local_host_ && is_ipv4_) {
    add_control(index, IPPROTO_IP, IP_PKTINFO,
                in_pktinfo{.ipi_spec_dst = get_ipv4_host(address.local_host)});
  } else if (tracks_local_host_) {
    add_control(index, IPPROTO_IPV6, IPV6_PKTINFO,
                in6_pktinfo{.ipi6_addr = std::bit_cast<in6_addr>(address.local_host)});
  }
}

}  // namespace tandemkv
