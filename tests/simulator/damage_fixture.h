#pragma once

#include <string>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {

// Damages the stored copies of one record.
class DamageScenario : public ScenarioTest {
 protected:
  DamageScenario() { options_.replica_count = 3; }

  static CellCondition get_condition(const SimulatedNode& node, ShardId shard = first_shard) {
    return node.find_replica(shard)->get_integrity().get_condition();
  }
  static bool has_conflict(const SimulatedNode& node) {
    return node.find_replica(first_shard)->get_committed_mismatch().is_set();
  }
  // Afterwards the field "owner" is in every store and in no cache.
  void start_with_cold_record() {
    start_cluster();
    write_value("owner", "player:42");
    for (SimulatedNode& node : cluster_->get_nodes()) {
      complete_checkpoint(node);
      restart_node(node);
    }
    cluster_->check_convergence(20s);
  }
  void complete_checkpoint(SimulatedNode& node) {
    const std::uint64_t count = node.get_counters().checkpoints;
    node.request_checkpoint();
    wait_until("a checkpoint ends", [&] { return node.get_counters().checkpoints > count; });
  }
  static void restart_node(SimulatedNode& node) {
    node.stop_process(Failure::ProcessCrash);
    node.start_process();
  }
  static std::string get_owner_key(SimulatedNode& node) {
    const std::string& prefix = node.get_state(first_shard).get_cache().get_generation_prefix();
    return node.get_storage().list_keys(prefix).at(0);
  }
  static void damage_owner(SimulatedNode& node) {
    node.get_storage().damage_key(get_owner_key(node));
  }
  void limit_retention() {
    options_.settings.retained_log_bytes = 16 * kibibyte;
    options_.settings.retained_wal_bytes = 128 * kibibyte;
    options_.settings.wal_segment_bytes = 64 * kibibyte;
  }
  void write_beyond_retention(ShardId shard) {
    const TestSession session = open_idle_session();
    const std::string key = fmt::format("~{{{}}}", get_key(shard));
    for (int count = 0; count < 60; ++count) {
      const std::string value = std::to_string(count) + std::string(10000, 'x');
      ASSERT_TRUE(execute_request(session, Request(Consistency::Strong).set_field(key, "f", value))
                      .is_ok());
    }
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (node.is_running()) {
        complete_checkpoint(node);
      }
    }
    run_for(2s);
  }
  // Makes every replica read all of its cells.
  void append_marker() {
    SimulatedNode& leader = wait_for_leader();
    leader.get_process().post_event(
        [&] { leader.find_replica(first_shard)->get_leader()->append_marker("test"); });
  }
  void wait_for_condition(const SimulatedNode& node, CellCondition condition) {
    wait_until("the condition changes", [&] { return get_condition(node) == condition; });
  }
  FilterId drop_snapshots() {
    return filter_messages<SnapshotChunk>(FilterAction::Drop,
                                          [](const Envelope&, const auto&) { return true; });
  }
  // Unlike open_session, it reads no record.
  TestSession open_idle_session() {
    SimulatedClient& client = cluster_->create_client({});
    return {&client, client.open_session()};
  }
};

}  // namespace tandemkv::simulator
