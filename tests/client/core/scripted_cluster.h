#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "client/client_core.h"
#include "common/keys.h"

namespace tandemkv {

using namespace std::chrono_literals;

struct ReceivedRequest : ClientRequest {
  NodeId node = NodeId::None;
  ConnectionId connection = ConnectionId::None;
  std::shared_ptr<std::string> payload;  // Holds the bytes of operations.
};

// A ClientCore whose five nodes answer lookups by themselves. The test answers requests.
class ScriptedClusterTest : public testing::Test, private Transport, private Clock {
 protected:
  using PendingReply = std::shared_ptr<std::optional<Reply>>;

  ScriptedClusterTest() {
    options.on_lost_writes = [this](SessionId session, const std::vector<RequestNumber>& numbers) {
      lost_writes.emplace_back(session, numbers);
    };
    options.on_warning = [this](std::string_view line) { warnings.emplace_back(line); };
    options.on_resolved = [this](SessionId /*session*/, const Reply& reply) {
      resolutions.push_back(reply);
    };
    for (std::uint32_t id = 1; id <= 5; ++id) {
      config.nodes.push_back({NodeId{id}, std::to_string(id)});
      info.voters.push_back({NodeId{id}, std::to_string(id)});
    }
    restart_client();
  }

  void restart_client() {
    const std::vector<NodeId> replicas{NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}};
    core =
        std::make_unique<ClientCore>(config, std::vector(config.shard_count + 1, replicas), options,
                                     static_cast<Clock&>(*this), static_cast<Transport&>(*this), 1);
  }

  [[nodiscard]] std::string make_key(std::uint32_t shard) const {
    std::string key = "k";
    while (get_key_shard(key, config.shard_count) != ShardId{shard}) {
      key += 'k';
    }
    return key;
  }
  [[nodiscard]] Request make_write(Consistency consistency, std::uint32_t shard) const {
    return Request(consistency).set_field(make_key(shard), "field", "value");
  }
  [[nodiscard]] Request make_read(Consistency consistency, std::uint32_t shard) const {
    return Request(consistency).get_field(make_key(shard), "field");
  }

  PendingReply submit_request(Request request, SessionId session = 1,
                              Delivery delivery = Delivery::AtCallback) {
    auto pending_reply = std::make_shared<std::optional<Reply>>();
    core->submit_request(
        session, ++last_number_, std::move(request),
        [pending_reply](Reply reply) {
          EXPECT_FALSE(pending_reply->has_value()) << "the callback ran twice";
          *pending_reply = std::move(reply);
        },
        delivery);
    EXPECT_FALSE(pending_reply->has_value()) << "the callback ran inside submit_request";
    advance_time(0ms);
    return pending_reply;
  }
  static std::optional<ErrorCode> get_code(const PendingReply& reply) {
    return reply->has_value() ? std::optional((*reply)->status.code) : std::nullopt;
  }

  // Removes and returns the received requests of kind.
  std::vector<ReceivedRequest> take_requests(RequestKind kind) {
    return std::exchange(requests_[kind], {});
  }
  // Throws unless there is exactly one.
  ReceivedRequest take_request(RequestKind kind) {
    const std::vector<ReceivedRequest> requests = take_requests(kind);
    if (requests.size() != 1) {
      throw std::runtime_error(std::to_string(requests.size()) + " requests of kind " +
                               std::to_string(to_integer(kind)) + "; expected 1");
    }
    return requests.front();
  }

  // Fills in shard and tag, and term and view if they are unset.
  void send_reply(const ReceivedRequest& request, ClientReply reply) {
    reply.shard = request.shard;
    reply.tag = request.tag;
    reply.term = reply.term == Term::None ? info.term : reply.term;
    reply.view = reply.view.is_set() ? reply.view : info.view;
    deliver_message(request.connection, reply);
    advance_time(0ms);
  }
  void deliver_message(ConnectionId id, const auto& message) {
    ByteBuffer frame;
    append_frame(frame, message);
    if (const Connection& connection = get_connection(id); connection.is_open) {
      connection.handler->handle_frame(id, frame.get_view().substr(frame_header_bytes));
    }
  }

  // Completes a causal write of session with an uncommitted entry at index.
  ReceivedRequest write_causally(std::uint32_t shard, LogIndex index, SessionId session = 1) {
    const PendingReply reply = submit_request(make_write(Consistency::Causal, shard), session);
    ReceivedRequest request = take_request(RequestKind::CausalWrite);
    send_reply(request, {.kind = ReplyKind::Executed, .index = index});
    EXPECT_EQ(get_code(reply), ErrorCode::Ok);
    return request;
  }
  void elect_leader(std::uint32_t node) {
    info.term = get_successor(info.term);
    info.leader = NodeId{node};
    info.view = {info.term, 1000};
    for (const auto& [id, shard] : std::exchange(watches_, {})) {
      if (!silent_nodes.contains(get_connection(id).node)) {
        info.shard = shard;
        deliver_message(id, info);
      }
    }
  }

  // Returns the time at which the client next needs to run.
  Instant advance_time(Duration duration) {
    for (const Instant end = time_ + duration;;) {
      const Instant next_time = core->run_pending_work();
      if (serve_connections() || next_time <= time_) {
        continue;
      }
      if (time_ == end) {
        return next_time;
      }
      time_ = std::min(next_time, end);
    }
  }

  ClusterConfig config{.shard_count = 3};
  ClientOptions options;
  std::vector<std::string> warnings;
  ShardInfo info{.term = Term{1}, .leader = NodeId{1}, .view = {Term{1}, 1}};  // Of every shard.
  std::set<NodeId> crashed_nodes;
  std::set<NodeId> silent_nodes;
  std::optional<Refusal> refusal;
  std::size_t lookup_count = 0;
  std::size_t unread_bytes = 0;  // Sent to silent nodes.
  std::vector<std::pair<SessionId, std::vector<RequestNumber>>> lost_writes;
  std::vector<Reply> resolutions;

  struct Connection {
    NodeId node = NodeId::None;
    TransportHandler* handler = nullptr;
    bool is_open = true;
    ByteBuffer output;
    BatchTiming batch_timing;
    bool may_wait_for_batch = false;  // Applies to the last frame.
    bool has_lookup = false;
  };
  std::deque<Connection> connections;
  std::unique_ptr<ClientCore> core;

  Connection& get_connection(ConnectionId id) { return connections[to_integer(id) - 1]; }

 private:
  // Returns whether anything happened.
  bool serve_connections() {
    bool has_event = false;
    for (std::size_t index = 0; index < connections.size(); ++index) {
      Connection& connection = connections[index];
      const ConnectionId id{index + 1};
      if (connection.is_open && crashed_nodes.contains(connection.node)) {
        connection.is_open = false;
        connection.handler->handle_close(id, {ErrorCode::IoError, "connection refused"});
        has_event = true;
      }
      const ByteBuffer output = std::move(connection.output);
      std::string_view input = output.get_view();
      unread_bytes += silent_nodes.contains(connection.node) ? input.size() : 0;
      while (connection.is_open && !silent_nodes.contains(connection.node) && !input.empty()) {
        serve_frame(id, *take_frame(input));
        has_event = true;
      }
    }
    return has_event;
  }

  void serve_frame(ConnectionId id, std::string_view payload) {
    const auto type = get_frame_type<MessageType>(payload);
    if (type == MessageType::Hello && refusal) {
      deliver_message(id, *refusal);
    } else if (ShardLookup lookup; type == ShardLookup::type && decode_frame(payload, lookup)) {
      ++lookup_count;
      if (std::exchange(get_connection(id).has_lookup, true) &&
          get_connection(id).node != info.leader) {
        watches_.emplace(id, lookup.shard);
      }
      info.shard = lookup.shard;
      info.time_ms = get_wall_time_ms();
      deliver_message(id, info);
    } else if (type == MessageType::ClientRequest) {
      ReceivedRequest request{
          {}, get_connection(id).node, id, std::make_shared<std::string>(payload)};
      ASSERT_TRUE(decode_frame(*request.payload, request));
      requests_[request.kind].push_back(request);
    }
  }

  [[nodiscard]] Instant get_time() const override { return time_; }
  [[nodiscard]] Duration get_wall_time() const override { return time_.time_since_epoch(); }
  ConnectionId open_connection(const std::string& address, TransportHandler& handler) override {
    connections.push_back({static_cast<NodeId>(std::stoi(address)), &handler});
    return ConnectionId{connections.size()};
  }
  void close_connection(ConnectionId id) override { get_connection(id).is_open = false; }
  ByteBuffer* get_output(ConnectionId id) override { return get_timed_output(id, Duration::max()); }
  ByteBuffer* get_timed_output(ConnectionId id, Duration max_delay) override {
    get_connection(id).may_wait_for_batch = max_delay > Duration::zero();
    return &get_connection(id).output;
  }
  void set_batch_timing(ConnectionId id, BatchTiming timing) override {
    get_connection(id).batch_timing = timing;
  }
  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId /*id*/) const override { return 0; }
  [[nodiscard]] Rights get_rights(ConnectionId /*id*/) const override { return {}; }
  void set_frame_limit(ConnectionId /*id*/, std::size_t /*max_payload_bytes*/) override {}

  Instant time_{1000s};
  RequestNumber last_number_ = 0;
  std::map<RequestKind, std::vector<ReceivedRequest>> requests_;
  std::set<std::pair<ConnectionId, ShardId>> watches_;  // H8.
};

}  // namespace tandemkv
