#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "net/tcp_streams.h"

namespace tandemkv::bench {

// A connection to another store, in which a key has one value.
class PeerConnection : public StreamHandler {
 public:
  // Gets Indeterminate if the store reports an error, and the value of a read if there is one.
  using Callback = std::function<void(Status, std::optional<std::string>)>;

  PeerConnection(TcpStreams& streams, const std::string& address)
      : streams_(streams), connection_(streams.open_connection(address, *this)) {}

  // Writes value, or reads if there is none.
  virtual void send_command(std::string_view key, std::optional<std::string_view> value,
                            Callback callback) = 0;
  // Called once before the output of one or more commands is sent.
  virtual void finish_batch() = 0;

  void handle_open(ConnectionId) override {}
  void handle_close(ConnectionId, const Status& reason) override {
    throw std::runtime_error("the connection to the peer closed: " + reason.message);
  }

 protected:
  void write_bytes(std::string_view bytes) {
    if (ByteBuffer* output = streams_.get_output(connection_)) {
      output->append_bytes(bytes);
    }
  }

 private:
  TcpStreams& streams_;
  ConnectionId connection_;
};

struct ValkeyDurability {
  // If not 0, a write completes when the primary and this many replicas have synced it.
  int replica_count = 0;
  // If not 0, WAITAOF is repeated at this interval. Unless another WAITAOF asks them, replicas
  // report a sync only once a second.
  int retry_interval_ms = 0;
};

std::unique_ptr<PeerConnection> connect_to_valkey(TcpStreams& streams, const std::string& address,
                                                  ValkeyDurability durability);
// Without is_linearizable, reads use etcd's cheaper serializable mode.
std::unique_ptr<PeerConnection> connect_to_etcd(TcpStreams& streams, const std::string& address,
                                                bool is_linearizable);

}  // namespace tandemkv::bench
