#pragma once

#include <gtest/gtest.h>

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "raft/messages.h"
#include "simulator/cluster/simulated_cluster.h"

namespace tandemkv::simulator {

using namespace std::chrono_literals;

inline constexpr ShardId first_shard{0};
inline constexpr ShardId second_shard{1};

struct TestSession {
  SimulatedClient* client = nullptr;
  SessionId id = 0;

  [[nodiscard]] const Host& get_host() const { return client->get_host(); }
};

// Holds the reply once it has arrived.
using PendingReply = std::shared_ptr<std::optional<Reply>>;

// Drives a SimulatedCluster into one exact state. After each test it ends all faults, and checks
// the invariants, the convergence of the replicas and the history.
// The environment variables TANDEMKV_MUTATION, TANDEMKV_SEED and TANDEMKV_TRACE correspond to the
// options of tandemkv-simulator.
class ScenarioTest : public testing::Test {
 protected:
  ScenarioTest();
  void TearDown() override;

  // Uses options_, and returns when all replicas are verified.
  void start_cluster();
  // Like start_cluster, but returns before any time has passed.
  void start_nodes() { cluster_ = std::make_unique<SimulatedCluster>(options_); }
  // Throws, which fails the test, if predicate is still false after timeout.
  void wait_until(std::string_view description, const std::function<bool()>& predicate,
                  Duration timeout = 20s);
  void run_for(Duration duration) { cluster_->run_for(duration); }

  // Returns a session of a new client that is connected to every replica.
  TestSession open_session(bool use_witnesses = true);
  static PendingReply submit_request(const TestSession& session, Request request);
  Reply wait_for_reply(const PendingReply& reply);
  Reply execute_request(const TestSession& session, Request request);
  // Returns the result of a strong read by a new client, or "absent".
  std::string read_value(std::string_view field, ShardId shard = first_shard);

  // Each shard has one record, whose fields these requests use.
  [[nodiscard]] std::string get_key(ShardId shard = first_shard) const;
  [[nodiscard]] Request make_set(Consistency consistency, std::string_view field,
                                 std::string_view value, ShardId shard = first_shard) const;
  [[nodiscard]] Request make_get(Consistency consistency, std::string_view field,
                                 ShardId shard = first_shard) const;
  // A strong write of the field "owner" that requires it to be absent.
  [[nodiscard]] Request make_claim(std::string_view owner) const;
  // Completes request on the fast path with a client that then crashes. From now on, the first
  // shard's Appends are lost.
  Reply complete_unlogged_write(const Request& request);
  // Commits a strong write, and waits until every running replica has applied it.
  void write_value(std::string_view field, std::string_view value, ShardId shard = first_shard);

  SimulatedNode& wait_for_leader(ShardId shard = first_shard);
  // Returns the voters besides the serving leader.
  std::vector<SimulatedNode*> get_followers(ShardId shard = first_shard);
  void wait_for_witness_records(const std::vector<SimulatedNode*>& nodes, std::size_t count);
  // Returns the leader, which keeps serving although it exchanges no replication message, because
  // its clock is stopped.
  SimulatedNode& isolate_leader(ShardId shard = first_shard);
  // Like isolate_leader, and waits until another leader serves too.
  SimulatedNode& depose_leader(ShardId shard = first_shard);
  // Hides from the session's client who leads the shard, so that it keeps its route.
  FilterId freeze_route(const TestSession& session, ShardId shard = first_shard);

  // Moves every replica of source to target, and waits until the views have changed.
  void replace_node(const SimulatedNode& source, const SimulatedNode& target);

  Network& get_network() { return cluster_->get_network(); }

  // Applies action to the messages for which predicate(envelope, message) is true.
  template <typename Message>
  FilterId filter_messages(FilterAction action, auto predicate) {
    return get_network().add_filter([action, predicate](const Envelope& envelope) {
      const std::optional<Message> message = envelope.decode_message<Message>();
      return message && predicate(envelope, *message) ? action : FilterAction::Deliver;
    });
  }
  // Replaces each Message for which modify_message returns true by its modified copy.
  template <typename Message>
  void rewrite_messages(auto modify_message) {
    filter_messages<Message>(
        FilterAction::Drop, [=, this](const Envelope& envelope, Message message) {
          if (!modify_message(message)) {
            return false;
          }
          ByteBuffer frame;
          append_frame(frame, message);
          std::string_view frames = frame.get_view();
          get_network().inject_frame(envelope.connection, std::string(*take_frame(frames)));
          return true;
        });
  }
  // Returns the number of later messages for which predicate(envelope, message) is true.
  template <typename Message>
  std::shared_ptr<const int> count_messages(auto predicate) {
    const auto count = std::make_shared<int>(0);
    filter_messages<Message>(FilterAction::Drop,
                             [=](const Envelope& envelope, const auto& message) {
                               *count += predicate(envelope, message) ? 1 : 0;
                               return false;
                             });
    return count;
  }
  std::shared_ptr<const int> count_requests(RequestKind kind) {
    return count_messages<ClientRequest>(
        [kind](const Envelope&, const auto& request) { return request.kind == kind; });
  }
  // Loses the shard's Appends to destinations, or to every node if that is empty.
  FilterId drop_appends(ShardId shard = first_shard, std::vector<SimulatedNode*> destinations = {});
  // A null destination stands for every node.
  FilterId filter_requests(FilterAction action, RequestKind kind,
                           const SimulatedNode* destination = nullptr);
  // Loses the vote requests of all nodes but candidate, which may be null.
  FilterId restrict_elections(const SimulatedNode* candidate);

  ClusterOptions options_;
  std::unique_ptr<SimulatedCluster> cluster_;
};

}  // namespace tandemkv::simulator
