// S7: a witness whose memory changes a request does not change the replayed write.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class WitnessChecksumScenario : public ScenarioTest {
 protected:
  static std::string change_owner(std::string_view bytes, char first_digit) {
    std::string changed_bytes(bytes);
    changed_bytes.at(changed_bytes.find("player:42") + std::string_view("player:").size()) =
        first_digit;
    return changed_bytes;
  }

  // Exactly two of the three votes have the record, and change_record changes one of them.
  void expect_intact_replay(const std::function<std::string(std::string_view)>& change_record) {
    start_cluster();
    const std::vector<SimulatedNode*> followers = get_followers();
    filter_requests(FilterAction::Drop, RequestKind::Witness, followers[2]);
    ASSERT_TRUE(
        complete_unlogged_write(make_set(Consistency::Strong, "owner", "player:42")).is_ok());
    wait_for_leader().stop_process(Failure::PowerLoss);
    followers[3]->stop_process(Failure::PowerLoss);
    run_for(1ms);
    get_network().end_faults();
    restrict_elections(followers[0]);
    std::string changed_record;
    rewrite_messages<VoteReply>([&](VoteReply& vote) {
      if (vote.witness_records.empty()) {
        return false;
      }
      vote.witness_records[0] = changed_record = change_record(vote.witness_records[0]);
      return true;
    });

    EXPECT_EQ(read_value("owner"), "player:42");
    EXPECT_FALSE(changed_record.empty());
    get_network().end_faults();
  }

  void expect_replay_despite_change(const std::function<void(ClientRequest&)>& change_request) {
    expect_intact_replay([&](std::string_view record) {
      auto request = decode_trusted<ClientRequest>(record);
      change_request(request);
      return encode_to_string(request);
    });
  }
};

TEST_F(WitnessChecksumScenario, ReplaysIntactCopyBesideLowerOne) {
  expect_intact_replay([](std::string_view record) { return change_owner(record, '0'); });
}

TEST_F(WitnessChecksumScenario, ReplaysIntactCopyBesideHigherOne) {
  expect_intact_replay([](std::string_view record) { return change_owner(record, '9'); });
}

TEST_F(WitnessChecksumScenario, ReplaysIntactCopyBesideOneWithChangedId) {
  expect_replay_despite_change([](ClientRequest& request) { request.id.sequence ^= 2; });
}

TEST_F(WitnessChecksumScenario, ReplaysIntactCopyBesideOneWithChangedChecksum) {
  expect_replay_despite_change([](ClientRequest& request) { request.checksum ^= 2; });
}

TEST_F(WitnessChecksumScenario, ReplaysIntactCopyBesideOneWithChangedIdAndChecksum) {
  expect_replay_despite_change([](ClientRequest& request) {
    request.id.sequence ^= 2;
    request.checksum ^= 2;
  });
}

TEST_F(WitnessChecksumScenario, ReplaysIntactCopyBesideOneWithChangedIdAndNoChecksum) {
  expect_replay_despite_change([](ClientRequest& request) {
    request.id.sequence ^= 2;
    request.checksum = 0;
    request.dependency = {Term{1}, 99};
  });
}

TEST_F(WitnessChecksumScenario, ReplaysIntactCopyBesideOneThatDoesNotDecode) {
  expect_intact_replay([](std::string_view record) { return std::string(record.size(), '\xff'); });
}

// The three votes have the complete claim, a bad copy of it, and a rival claim with a lower id.
TEST_F(WitnessChecksumScenario, ReplaysRequestThatResemblesBadCopyBeforeItsRival) {
  start_cluster();
  const std::vector<SimulatedNode*> followers = get_followers();
  const TestSession rival = open_session();
  filter_messages<ClientRequest>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    return envelope.source == &rival.get_host() &&
           envelope.destination != &followers[2]->get_host();
  });
  submit_request(rival, make_claim("player:17"));
  wait_for_witness_records({followers[2]}, 1);
  rival.client->crash_process(Failure::ProcessCrash);
  ASSERT_TRUE(complete_unlogged_write(make_claim("player:42")).is_ok());
  wait_for_leader().stop_process(Failure::PowerLoss);
  followers[3]->stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().end_faults();
  restrict_elections(followers[0]);
  std::string changed_record;
  rewrite_messages<VoteReply>([&](VoteReply& vote) {
    if (vote.witness_records.empty() ||
        vote.witness_records[0].find("player:42") == std::string::npos) {
      return false;
    }
    vote.witness_records[0] = changed_record = change_owner(vote.witness_records[0], '9');
    return true;
  });

  EXPECT_EQ(read_value("owner"), "player:42");
  EXPECT_FALSE(changed_record.empty());
  get_network().end_faults();
}

// R2 would skip that copy.
TEST_F(WitnessChecksumScenario, ReplaysIntactCopyBesideOneWithChangedDependency) {
  expect_replay_despite_change([](ClientRequest& request) { request.dependency = {Term{1}, 99}; });
}

TEST_F(WitnessChecksumScenario, LeaderDoesNotExecuteChangedCausalWrite) {
  start_cluster();
  const TestSession session = open_session();
  std::string changed_operations;
  rewrite_messages<ClientRequest>([&](ClientRequest& request) {
    if (request.kind != RequestKind::CausalWrite || !changed_operations.empty()) {
      return false;
    }
    request.operations = changed_operations = change_owner(request.operations, '9');
    return true;
  });

  ASSERT_TRUE(
      execute_request(session, make_set(Consistency::Causal, "owner", "player:42")).is_ok());
  get_network().end_faults();

  EXPECT_FALSE(changed_operations.empty());
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(WitnessChecksumScenario, LeaderDoesNotExecuteWriteThatChangedDuringItsWait) {
  start_cluster();
  const TestSession session = open_session();
  ShardLeader& leader = *wait_for_leader().get_node().find_replica(first_shard)->get_leader();
  leader.pause_writes(5s);
  const PendingReply reply =
      submit_request(session, make_set(Consistency::Causal, "owner", "player:42"));
  wait_until("the write waits", [&] { return leader.get_waiting_count() == 1; });
  for (const auto& [id, waiter] : leader.get_queues().get_waiters()) {
    const std::string changed_request = change_owner(waiter.encoded_request, '9');
    std::ranges::copy(changed_request, const_cast<char*>(waiter.encoded_request.data()));
  }
  leader.pause_writes(Duration::zero());

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_value("owner"), "player:42");
}

// The second attempt has no stamp.
TEST_F(WitnessChecksumScenario, LeaderDoesNotExecuteChangedRequest) {
  start_cluster();
  const TestSession session = open_session();
  std::string changed_operations;
  int change_count = 0;
  rewrite_messages<ClientRequest>([&](ClientRequest& request) {
    if (request.kind != RequestKind::StrongWrite || change_count == 2) {
      return false;
    }
    ++change_count;
    request.operations = changed_operations = change_owner(request.operations, '9');
    return true;
  });

  ASSERT_TRUE(
      execute_request(session, make_set(Consistency::Strong, "owner", "player:42")).is_ok());
  get_network().end_faults();

  EXPECT_EQ(change_count, 2);
  EXPECT_EQ(read_value("owner"), "player:42");
}

TEST_F(WitnessChecksumScenario, RejectsChangedRequest) {
  start_cluster();
  const TestSession session = open_session();
  std::string changed_operations;
  rewrite_messages<ClientRequest>([&](ClientRequest& request) {
    if (request.kind != RequestKind::Witness) {
      return false;
    }
    request.operations = changed_operations = change_owner(request.operations, '9');
    return true;
  });
  const auto rejection_count = count_messages<ClientReply>(
      [](const Envelope&, const ClientReply& reply) { return reply.kind == ReplyKind::Rejected; });

  ASSERT_TRUE(
      execute_request(session, make_set(Consistency::Strong, "owner", "player:42")).is_ok());
  run_for(10ms);
  get_network().end_faults();

  EXPECT_EQ(*rejection_count, 4);
}

}  // namespace
}  // namespace tandemkv::simulator
