#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "net/connection_opener.h"
#include "net/connection_set.h"
#include "wire/messages.h"

namespace tandemkv {

// The first frame of a TCP connection that is to replace a datagram stream, and its answer.
struct StreamMove {
  static constexpr MessageType type = MessageType::StreamMove;
  StreamId destination = StreamId::None;
  StreamId source = StreamId::None;
  std::uint64_t received_offset = 0;  // The sender has stopped accepting packets there.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.destination, self.source, self.received_offset);
  }
};

// M9: moves a busy connection from its datagram stream to TCP, which has larger windows and costs
// less per byte. Each side tells the other where to continue, so no byte is lost or repeated, and
// the connection keeps its id. A close would instead look like the failure of the node.
class StreamMover final : private StreamHandler {
 public:
  StreamMover(const EventLoop& loop, ConnectionSet& connections, ConnectionOpener& opener)
      : loop_(loop), connections_(connections), opener_(opener) {}

  // For a client's connection with a stream, after it has received or sent something.
  void check_traffic(TcpConnection& connection) {
    if (connection.total_received_bytes + connection.total_sent_bytes >=
        connection.next_check_bytes) [[unlikely]] {
      move_if_busy(connection);
    }
  }
  // On a node: payload is the StreamMove of the connection carrier, which this call fails.
  void handle_request(ConnectionId carrier, std::string_view payload);
  [[nodiscard]] std::uint64_t get_move_count() const { return move_count_; }

 private:
  void move_if_busy(TcpConnection& connection);
  // Returns null if the connection that carrier was opened for has ended.
  [[nodiscard]] TcpConnection* find_owner(ConnectionId carrier) const;
  // Returns false, without an effect, if move does not match the stream of owner.
  bool replace_stream(TcpConnection& owner, TcpConnection& carrier, const StreamMove& move);

  // A client's carriers.
  void handle_open(ConnectionId carrier) override;
  std::size_t handle_input(ConnectionId carrier, std::string_view input) override;
  void handle_close(ConnectionId carrier, const Status& reason) override;

  const EventLoop& loop_;
  ConnectionSet& connections_;
  ConnectionOpener& opener_;
  std::map<ConnectionId, ConnectionId> owners_;  // By carrier.
  std::uint64_t move_count_ = 0;
};

}  // namespace tandemkv
