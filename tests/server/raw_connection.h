#pragma once

#include "tests/net/transport_fixture.h"
#include "tests/support/test_cluster.h"
#include "wire/messages.h"

namespace tandemkv {

// A connection to node 1 of a test cluster that can send any bytes.
class RawConnection {
 public:
  explicit RawConnection(const TestCluster& cluster, const Security& security = {})
      : config_(cluster.get_config()),
        transport_(loop_, security),
        connection_(transport_.open_connection(config_.nodes[0].address, handler_)) {}

  [[nodiscard]] Hello make_hello() const {
    return {.cluster_name = config_.name, .shard_count = config_.shard_count, .target = NodeId{1}};
  }
  void send_message(const auto& message) { transport_.send_message(connection_, message); }
  void send_bytes(std::string_view bytes) {
    transport_.get_output(connection_)->append_bytes(bytes);
  }

  // Returns false if the connection closes first. The views in message stay valid until the next
  // call.
  template <typename Message>
  [[nodiscard]] bool receive_message(Message& message) {
    const auto has_message = [&] {
      return std::any_of(handler_.frames.begin(), handler_.frames.end(), [&](const auto& frame) {
        return get_frame_type<MessageType>(frame) == Message::type && decode_frame(frame, message);
      });
    };
    run_until(loop_, [&] { return is_closed() || has_message(); });
    return has_message();
  }
  [[nodiscard]] bool wait_until_closed() {
    return run_until(loop_, [&] { return is_closed(); });
  }
  // Closes the connection once the kernel has taken all output.
  void finish_sending() {
    run_until(loop_, [&] { return transport_.get_queued_bytes(connection_) == 0; });
    transport_.close_connection(connection_);
  }

 private:
  [[nodiscard]] bool is_closed() const { return !handler_.close_reasons.empty(); }

  const ClusterConfig& config_;
  EventLoop loop_;
  RecordingHandler handler_;
  TcpTransport transport_;
  ConnectionId connection_;
};

}  // namespace tandemkv
