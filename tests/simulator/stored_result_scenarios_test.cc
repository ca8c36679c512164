// The large results that shards keep for retries (R9).

#include <algorithm>

#include "store/store_keys.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

const std::string large_result(50 * kibibyte, 'x');

class StoredResultScenario : public ScenarioTest {
 protected:
  StoredResultScenario() {
    options_.shard_count = 2;
    options_.settings.client_expiry = 1min;
    start_cluster();
    write_value("save", large_result);
    write_value("save", large_result, second_shard);
  }

  [[nodiscard]] Request make_login(Consistency consistency) const {
    return Request(consistency)
        .increment_field(get_key(), "logins", 1)
        .get_field(get_key(), "save")
        .set_timeout(20s);
  }

  [[nodiscard]] std::vector<Request> make_logins() const {
    return {make_login(Causal), make_login(Strong),
            make_login(Strong).get_field(get_key(second_shard), "save")};
  }

  void complete_checkpoints() {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.request_checkpoint();
    }
    run_for(500ms);
  }

  std::size_t count_stored_records(const SimulatedNode& node, ShardId shard) {
    std::size_t record_count = 0;
    bool is_scanned = false;
    node.get_node().get_store().scan_range(
        get_key_prefix_range(node.get_state(shard).get_cache().get_generation_prefix(),
                             result_record_prefix),
        SIZE_MAX, nullptr, [&](const Result<ScanResult>& result) {
          StorePair pair;
          for (Decoder decoder(result->pairs.get_view()); !decoder.is_at_end(); decoder(pair)) {
            ++record_count;
          }
          is_scanned = true;
        });
    wait_until("the scan ends", [&] { return is_scanned; });
    return record_count;
  }

  // Counts those in the leaders' stores after a checkpoint.
  std::size_t count_result_records() {
    run_for(500ms);
    complete_checkpoints();
    const std::size_t record_count =
        count_stored_records(wait_for_leader(first_shard), first_shard);
    return record_count + count_stored_records(wait_for_leader(second_shard), second_shard);
  }
};

TEST_F(StoredResultScenario, IdleClientsReleaseTheirResults) {
  for (const Request& request : make_logins()) {
    EXPECT_EQ(execute_request(open_session(), request).results.at(1).value, large_result);
    EXPECT_EQ(count_result_records(), 0);
  }
}

// The follower applies both entries at once, while the first one's effects wait for a slice (U6).
TEST_F(StoredResultScenario, FollowerThatCatchesUpDeletesAResultAfterCreatingIt) {
  const SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *std::ranges::find_if(
      cluster_->get_nodes(), [&](const SimulatedNode& node) { return &node != &leader; });
  follower.stop_process(Failure::ProcessCrash);
  ASSERT_TRUE(execute_request(open_session(), make_login(Strong)).is_ok());
  run_for(1s);
  follower.start_process();
  run_for(2s);
  complete_checkpoints();

  ASSERT_EQ(follower.get_state(first_shard).get_applied_index(),
            wait_for_leader().get_state(first_shard).get_applied_index());
  EXPECT_EQ(count_stored_records(follower, first_shard), 0);
}

// Checkpoints, new leaders and markers copy the control state.
TEST_F(StoredResultScenario, KeepsResultsOfCrashedClientsOutOfTheControlStateUntilTheyExpire) {
  constexpr std::size_t client_count = 20;
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::Cancel);
  for (std::size_t count = 0; count < client_count; ++count) {
    const TestSession session = open_session(false);
    ASSERT_TRUE(execute_request(session, make_login(Strong)).is_ok());
    session.client->crash_process(Failure::ProcessCrash);
  }

  EXPECT_EQ(count_result_records(), client_count);
  EXPECT_LT(wait_for_leader().get_state(first_shard).get_committed().encode_state().size(),
            100 * client_count);
  get_network().remove_filter(filter);
  run_for(2 * options_.settings.client_expiry);
  EXPECT_EQ(count_result_records(), 0);
}

TEST_F(StoredResultScenario, AnswersRetryFromTheStoreAfterAllNodesRestart) {
  int login_count = 0;
  for (const Request& request : make_logins()) {
    const TestSession session = open_session(false);
    const FilterId filter =
        filter_messages<ClientReply>(FilterAction::Drop, [](const Envelope&, const auto& reply) {
          return reply.shard == first_shard && reply.result.size() > large_result.size();
        });
    const PendingReply reply = submit_request(session, request);
    ASSERT_GE(count_result_records(), 1);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.stop_process(Failure::ProcessCrash);
      node.start_process();
    }
    get_network().remove_filter(filter);

    const Reply result = wait_for_reply(reply);
    EXPECT_EQ(result.results.at(0).value, std::to_string(++login_count));
    EXPECT_EQ(result.results.at(1).value, large_result);
    run_for(10s);
    EXPECT_EQ(count_result_records(), 0);
  }
}

// T4: the participant learns the decision without the client, and the decider discards its copy.
TEST_F(StoredResultScenario, KeepsResultForTheClientAfterParticipantsHaveFinished) {
  const FilterId filter = filter_messages<ClientReply>(
      FilterAction::Drop,
      [](const Envelope&, const auto& reply) { return reply.result.size() > large_result.size(); });
  const PendingReply reply = submit_request(
      open_session(false), make_login(Strong).get_field(get_key(second_shard), "coins"));
  run_for(8s);
  wait_for_leader().stop_process(Failure::ProcessCrash);  // The client then repeats its request.
  get_network().remove_filter(filter);

  const Reply result = wait_for_reply(reply);
  ASSERT_TRUE(result.is_ok()) << result.status.message;
  EXPECT_EQ(result.results.at(1).value, large_result);
}

TEST_F(StoredResultScenario, RefusesRequestsThatNameAResultRecord) {
  const Request request = Request(Strong).delete_record(make_result_key(1, {}));
  EXPECT_EQ(execute_request(open_session(), request).status.code, ErrorCode::InvalidArgument);
}

}  // namespace
}  // namespace tandemkv::simulator
