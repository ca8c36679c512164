#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "net/datagram/packet.h"
#include "net/socket.h"
#include "runtime/file_descriptor.h"
#include "tandemkv/status.h"

namespace tandemkv {

DatagramAddress make_datagram_address(const Endpoint& endpoint);
std::string format_datagram_host(const DatagramAddress& address);
bool is_ipv4_address(const DatagramAddress& address);

// A non-blocking UDP socket that receives and sends many packets per system call.
class DatagramSocket {
 public:
  // That it requests for each direction. The kernel doubles it for its own overhead, which leaves
  // room for some 10,000 requests, or for one per client while the loop stalls.
  static constexpr int buffer_bytes = 4 << 20;
  static constexpr std::size_t batch_size = 64;

  struct Packet {
    DatagramAddress address;
    std::span<char> bytes;
  };

  // The kernel chooses the port at the first send.
  static Result<std::unique_ptr<DatagramSocket>> open_for_client(bool is_ipv4);
  static Result<std::unique_ptr<DatagramSocket>> open_for_node(const Endpoint& endpoint);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_number(); }
  // What net.core.rmem_max has left of buffer_bytes.
  [[nodiscard]] std::size_t get_receive_buffer_bytes() const;
  // The packets that found the receive buffer full.
  [[nodiscard]] std::uint64_t count_dropped_packets() const;

  // Returns up to batch_size packets, which are valid until the next call.
  std::span<Packet> receive_packets();
  // Takes one error from the socket's queue, and returns false if that is empty. If the error says
  // that a port is unreachable, it sets sent_packet to the quoted packet, and else to nothing.
  bool take_error(std::span<const char>& sent_packet);

  // See PacketOutput.
  std::span<char> add_packet(const DatagramAddress& address, std::size_t byte_count);
  // A packet that the kernel refuses counts as lost.
  void send_packets();

 private:
  union SocketAddress {
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
  };
  struct Message {
    SocketAddress address;
    iovec data;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo)) +
                                          CMSG_SPACE(sizeof(std::uint16_t))> control;
  };

  // One more byte shows that a packet is too long.
  static constexpr std::size_t input_slot_bytes = max_packet_bytes + 16;
  // The kernel takes 64 KiB in one message.
  static constexpr std::size_t max_message_bytes = 52 * max_packet_bytes;

  explicit DatagramSocket(bool is_ipv4);
  Status open_sender();
  void set_option(int level, int name, int value);
  void prepare_input(std::size_t index);
  void add_message(const DatagramAddress& address, char* bytes);
  void add_control(std::size_t index, int level, int type, const auto& value);

  const bool is_ipv4_;
  FileDescriptor descriptor_;
  FileDescriptor sender_;  // If it is open, it sends in place of descriptor_.
  // The socket has a wildcard address, so a reply must name the one that the client knows.
  bool tracks_local_host_ = false;
  bool has_segmentation_ = true;  // Consecutive packets to one address pass the stack as one.
  std::size_t output_count_ = 0;
  std::size_t output_size_ = 0;
  DatagramAddress last_address_;  // Of the last output message.
  std::array<mmsghdr, batch_size> input_headers_;
  std::array<Message, batch_size> input_messages_;
  std::array<Packet, batch_size> input_packets_;
  std::array<mmsghdr, batch_size> output_headers_;
  std::array<Message, batch_size> output_messages_;
  std::array<char, batch_size * input_slot_bytes> input_bytes_;
  std::array<char, batch_size * max_packet_bytes> output_bytes_;
};

}  // namespace tandemkv
