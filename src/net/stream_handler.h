#pragma once

#include <cstddef>
#include <string_view>

#include "common/types.h"
#include "net/transport.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Runs on the event-loop thread, and never from inside a TcpStreams function.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;
  // An outbound connection is established, or an inbound one is accepted and authenticated.
  virtual void handle_open(ConnectionId connection) = 0;
  // A hint that handle_input may follow soon.
  virtual void prefetch_connection(ConnectionId /*connection*/) {}
  // input holds all unconsumed bytes and is valid during the call. Returns how many it consumed.
  // The handler must close a connection whose unconsumed input exceeds its protocol's limit, and
  // call expect_message if it leaves an incomplete message.
  virtual std::size_t handle_input(ConnectionId connection, std::string_view input) = 0;
  // Called on the handler of prioritized connections in each iteration, after the input of all
  // others. The output that exists on return is sent before the prioritized ones are read.
  virtual void finish_input() {}
  // See InboundPolicy::permits_half_close. Input that was left unconsumed in a pause may follow.
  virtual void handle_input_end(ConnectionId /*connection*/) {}
  // See InboundPolicy::permits_half_close. The other side has reset a connection that is not being
  // read. Its output is discarded, and the input that has arrived is still delivered.
  virtual void handle_reset(ConnectionId /*connection*/) {}
  // A hint that the other side is late in acknowledging the output of an outbound connection.
  virtual void handle_stall(ConnectionId /*connection*/) {}
  // The last call for a connection that failed or that the other side closed. An inbound
  // connection gets it only after handle_open.
  virtual void handle_close(ConnectionId connection, const Status& reason) = 0;
};

}  // namespace tandemkv
