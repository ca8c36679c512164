#pragma once

#include "node/heartbeat.h"
#include "simulator/request_generator.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {

class ExpiryScenario : public ScenarioTest {
 protected:
  [[nodiscard]] Request make_offer(std::chrono::milliseconds time_to_live,
                                   ShardId shard = first_shard) const {
    return make_set(Consistency::Strong, "owner", "seller", shard)
        .set_expiry(get_key(shard), time_to_live);
  }
  [[nodiscard]] Request make_purchase() const {
    return Request()
        .increment_field(get_key(), "count", 1)
        .require_exists(get_key(second_shard), "owner");
  }

  void write_offer(std::chrono::milliseconds time_to_live, ShardId shard = first_shard) {
    ASSERT_TRUE(execute_request(open_session(false), make_offer(time_to_live, shard)).is_ok());
  }

  // Returns a session of a client that has an anchor (X9).
  TestSession open_anchored_session(bool use_witnesses = true) {
    const TestSession session = open_session(use_witnesses);
    const auto anchor_count = count_messages<ClientReply>(
        [](const Envelope&, const ClientReply& reply) { return reply.anchor_ms != 0; });
    const std::string key = make_shard_key("anchor", first_shard, options_.shard_count);
    EXPECT_TRUE(
        execute_request(session, Request(Consistency::Causal).get_time_to_live(key)).is_ok());
    EXPECT_EQ(*anchor_count, cluster_->get_nodes().size() > 1 ? 1 : 0);
    return session;
  }

  std::shared_ptr<const int> count_heartbeat_requests() {
    return count_messages<Heartbeat>(
        [](const Envelope&, const Heartbeat& heartbeat) { return heartbeat.requests_reply; });
  }

  // Requires that the offer expires within 50 ms of the given time from now.
  void expect_expiry_after(Duration duration) {
    run_for(duration - 50ms);
    EXPECT_EQ(read_value("owner"), "seller");
    run_for(100ms);
    EXPECT_EQ(read_value("owner"), "absent");
  }

  void replace_leader() {
    wait_for_leader().stop_process(Failure::ProcessCrash);
    run_for(1ms);  // The leader's last Appends are lost too.
    get_network().end_faults();
    wait_for_leader();
  }

  static void restart_with_offset(SimulatedNode& node, Duration wall_clock_offset) {
    node.stop_process(Failure::ProcessCrash);
    node.get_process().set_wall_clock_offset(wall_clock_offset);
    node.start_process();
  }

  FilterId drop_heartbeats(const SimulatedNode& destination) {
    return filter_messages<Heartbeat>(FilterAction::Drop,
                                      [&destination](const Envelope& envelope, const auto&) {
                                        return envelope.destination == &destination.get_host();
                                      });
  }

  // The clocks of these machines stand still for duration.
  void suspend_machines(const std::vector<Process*>& processes, Duration duration) {
    for (Process* process : processes) {
      process->suspend_machine();
    }
    run_for(duration);
    for (Process* process : processes) {
      process->set_paused(false);
    }
  }

  static std::string get_clock_problem(const SimulatedNode& node) {
    return node.get_node().get_cluster_clock().describe_problem();
  }
};

}  // namespace tandemkv::simulator
