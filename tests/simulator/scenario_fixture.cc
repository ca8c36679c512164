#include "tests/simulator/scenario_fixture.h"

#include <absl/algorithm/container.h>

#include <cstdlib>
#include <stdexcept>

#include "simulator/environment/frame_description.h"
#include "simulator/environment/instrumentation_registry.h"
#include "simulator/request_generator.h"

namespace tandemkv::simulator {
namespace {

class MutationEnvironment final : public testing::Environment {
  void SetUp() override {
    if (const char* const mutation = std::getenv("TANDEMKV_MUTATION")) {
      const Status status = enable_mutation(mutation);
      EXPECT_TRUE(status.is_ok()) << status.message;
    }
  }
};

[[maybe_unused]] const testing::Environment* const mutation_environment =
    testing::AddGlobalTestEnvironment(new MutationEnvironment);

}  // namespace

ScenarioTest::ScenarioTest() {
  const char* const seed = std::getenv("TANDEMKV_SEED");
  options_.seed = seed != nullptr ? std::stoull(seed) : 1;
  options_.is_tracing = std::getenv("TANDEMKV_TRACE") != nullptr;
  // The scenarios take 10 ms to be enough for a commit.
  options_.settings.batch_window = 2ms;
  options_.settings.leader_return_delay = 24h;
  options_.settings.wal_segment_bytes = 64 * kibibyte;
  options_.settings.min_deferral_bytes = 0;
}

void ScenarioTest::TearDown() {
  cluster_->end_faults();
  cluster_->run_for(3s);
  cluster_->check_convergence(60s);
  cluster_->check_history();
  EXPECT_EQ(cluster_->get_violation(), "") << "seed=" << options_.seed;
}

void ScenarioTest::start_cluster() {
  start_nodes();
  cluster_->check_convergence(20s);
}

void ScenarioTest::wait_until(std::string_view description, const std::function<bool()>& predicate,
                              Duration timeout) {
  if (!cluster_->wait_until(predicate, timeout)) {
    throw std::runtime_error(fmt::format("the wait until {} has failed", description));
  }
}

TestSession ScenarioTest::open_session(bool use_witnesses) {
  SimulatedClient& client =
      cluster_->create_client({.default_timeout = 10s, .use_witnesses = use_witnesses});
  const TestSession session{&client, client.open_session()};
  for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
    execute_request(session, make_get(Consistency::Strong, "unused", ShardId{shard}));
  }
  run_for(2ms);
  return session;
}

PendingReply ScenarioTest::submit_request(const TestSession& session, Request request) {
  PendingReply pending_reply = std::make_shared<std::optional<Reply>>();
  session.client->submit_request(session.id, std::move(request),
                                 [=](Reply reply) { *pending_reply = std::move(reply); });
  return pending_reply;
}

Reply ScenarioTest::wait_for_reply(const PendingReply& reply) {
  wait_until(
      "a reply arrives", [&] { return reply->has_value(); }, 60s);
  return reply->value();
}

Reply ScenarioTest::execute_request(const TestSession& session, Request request) {
  return wait_for_reply(submit_request(session, std::move(request)));
}

std::string ScenarioTest::read_value(std::string_view field, ShardId shard) {
  SimulatedClient& client = cluster_->create_client({.default_timeout = 20s});
  const Reply reply = execute_request({&client, client.open_session()},
                                      make_get(Consistency::Strong, field, shard));
  return reply.is_ok() ? reply.results.at(0).value.value_or("absent") : describe_reply(reply);
}

std::string ScenarioTest::get_key(ShardId shard) const {
  return make_shard_key("record", shard, options_.shard_count);
}

Request ScenarioTest::make_set(Consistency consistency, std::string_view field,
                               std::string_view value, ShardId shard) const {
  return Request(consistency).set_field(get_key(shard), field, value);
}

Request ScenarioTest::make_get(Consistency consistency, std::string_view field,
                               ShardId shard) const {
  return Request(consistency).get_field(get_key(shard), field);
}

Request ScenarioTest::make_claim(std::string_view owner) const {
  return Request().require_absent(get_key(), "owner").set_field(get_key(), "owner", owner);
}

Reply ScenarioTest::complete_unlogged_write(const Request& request) {
  const TestSession session = open_session();
  const LogIndex last_index =
      wait_for_leader().get_raft_state(first_shard).get_log().get_last_index();
  drop_appends();
  Reply reply = execute_request(session, request);
  session.client->crash_process(Failure::ProcessCrash);
  EXPECT_TRUE(reply.used_fast_path);
  for (const SimulatedNode* follower : get_followers()) {
    EXPECT_TRUE(!follower->is_running() ||
                follower->get_raft_state(first_shard).get_log().get_last_index() <= last_index);
  }
  return reply;
}

void ScenarioTest::write_value(std::string_view field, std::string_view value, ShardId shard) {
  SimulatedClient& client =
      cluster_->create_client({.default_timeout = 20s, .use_witnesses = false});
  const Reply reply = execute_request({&client, client.open_session()},
                                      make_set(Consistency::Strong, field, value, shard));
  EXPECT_TRUE(reply.is_ok()) << describe_reply(reply);
  run_for(100ms);
}

SimulatedNode& ScenarioTest::wait_for_leader(ShardId shard) {
  wait_until("a leader serves", [&] { return cluster_->find_leader(shard) != nullptr; });
  return *cluster_->find_leader(shard);
}

std::vector<SimulatedNode*> ScenarioTest::get_followers(ShardId shard) {
  const SimulatedNode& leader = wait_for_leader(shard);
  std::vector<SimulatedNode*> followers;
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (&node != &leader && leader.get_raft_state(shard).get_last_view().has_voter(node.get_id())) {
      followers.push_back(&node);
    }
  }
  return followers;
}

void ScenarioTest::wait_for_witness_records(const std::vector<SimulatedNode*>& nodes,
                                            std::size_t count) {
  wait_until(fmt::format("each witness holds {} records", count), [&] {
    return absl::c_all_of(nodes, [&](const SimulatedNode* node) {
      return node->find_replica(first_shard)->get_witness().get_records().get_items().size() ==
             count;
    });
  });
  run_for(3ms);  // Until they are durable.
}

SimulatedNode& ScenarioTest::isolate_leader(ShardId shard) {
  SimulatedNode& leader = wait_for_leader(shard);
  leader.get_process().set_clock_rate(0);
  get_network().add_filter([host = &leader.get_host()](const Envelope& envelope) {
    const bool is_lost = envelope.get_type() >= MessageType::Heartbeat &&
                         (envelope.source == host || envelope.destination == host);
    return is_lost ? FilterAction::Drop : FilterAction::Deliver;
  });
  return leader;
}

SimulatedNode& ScenarioTest::depose_leader(ShardId shard) {
  SimulatedNode& leader = isolate_leader(shard);
  wait_until("another leader serves", [&] { return cluster_->find_leader(shard) != &leader; });
  EXPECT_TRUE(leader.is_serving(shard));
  return leader;
}

FilterId ScenarioTest::freeze_route(const TestSession& session, ShardId shard) {
  return filter_messages<ShardInfo>(
      FilterAction::Drop,
      [shard, host = &session.get_host()](const Envelope& envelope, const ShardInfo& info) {
        return envelope.destination == host && info.shard == shard;
      });
}

void ScenarioTest::replace_node(const SimulatedNode& source, const SimulatedNode& target) {
  for (ShardId shard{}; to_integer(shard) <= options_.shard_count; shard = get_successor(shard)) {
    std::vector<NodeId> placement = cluster_->get_map().placement[to_integer(shard)];
    absl::c_replace(placement, source.get_id(), target.get_id());
    cluster_->set_placement(shard, placement);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.set_cluster_map(cluster_->get_map());
    }
    wait_until("the replica has moved", [&] {
      const SimulatedNode* const leader = cluster_->find_leader(shard);
      return leader != nullptr &&
             !leader->get_raft_state(shard).get_committed_view().has_voter(source.get_id());
    });
  }
  run_for(100ms);
}

FilterId ScenarioTest::drop_appends(ShardId shard, std::vector<SimulatedNode*> destinations) {
  return filter_messages<Append>(
      FilterAction::Drop, [shard, destinations = std::move(destinations)](const Envelope& envelope,
                                                                          const Append& append) {
        return append.shard == shard &&
               (destinations.empty() || absl::c_any_of(destinations, [&](const auto* node) {
                  return &node->get_host() == envelope.destination;
                }));
      });
}

FilterId ScenarioTest::filter_requests(FilterAction action, RequestKind kind,
                                       const SimulatedNode* destination) {
  return filter_messages<ClientRequest>(
      action, [=](const Envelope& envelope, const ClientRequest& request) {
        return request.kind == kind &&
               (destination == nullptr || envelope.destination == &destination->get_host());
      });
}

FilterId ScenarioTest::restrict_elections(const SimulatedNode* candidate) {
  return filter_messages<VoteRequest>(
      FilterAction::Drop, [=](const Envelope& envelope, const VoteRequest& /*request*/) {
        return candidate == nullptr || envelope.source != &candidate->get_host();
      });
}

}  // namespace tandemkv::simulator
