#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "tandemkv/client.h"
#include "tests/support/test_cluster.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using enum Consistency;
using testing::ElementsAre;
using testing::IsEmpty;

// One node, which saves a causal write only when a flush or a strong request follows it.
class DeliveryTest : public testing::TestWithParam<bool> {
 protected:
  void open_client(ClientOptions options) {
    client = cluster.open_client(std::move(options));
    session = client->open_session();
    while (client->get_shard(zone_key) == client->get_shard("player")) {
      zone_key += 'z';
    }
  }

  void lose_step() {
    ASSERT_TRUE(session->execute_request(step).is_ok());
    cluster.kill_all_nodes();
    cluster.start_all_nodes();
  }

  std::future<Reply> submit_request(const Request& request) {
    const auto promise = std::make_shared<std::promise<Reply>>();
    std::future<Reply> future = promise->get_future();
    session->submit_request(request, [promise](const Reply& reply) { promise->set_value(reply); });
    return future;
  }

  Reply wait_for_reply(std::future<Reply> future) {
    while (!GetParam() && future.wait_for(0s) != std::future_status::ready) {
      client->poll_events(1ms);
    }
    return future.get();
  }

  std::vector<Field> read_player() {
    return client->open_session()
        .execute_request(Request().get_record("player"))
        .results.at(0)
        .fields;
  }

  TestCluster cluster{{.node_count = 1, .adjust_config = [](ClusterConfig& config) {
                         config.settings.batch_window = 60s;
                       }}};
  std::optional<Client> client;
  std::optional<Session> session;
  std::string zone_key = "zone";
  const Request step = Request(Causal).set_field("player", "step", "1");
  const Request reward = Request(Strong).set_field("player", "reward", "sword");
};

// The parameter is use_io_thread.
INSTANTIATE_TEST_SUITE_P(ThreadingModes, DeliveryTest, testing::Bool());

TEST_P(DeliveryTest, RewardBehindLostStepIsNotApplied) {
  open_client({.use_io_thread = GetParam()});
  ASSERT_TRUE(wait_for_reply(submit_request(step)).is_ok());
  cluster.kill_all_nodes();
  std::future<Reply> zone_reply = submit_request(Request(Causal).set_field(zone_key, "step", "2"));
  std::optional<ErrorCode> export_code;
  session->submit_export(
      [&](const Result<std::string>& token) { export_code = token.get_status().code; });
  std::future<Reply> reward_reply = submit_request(reward);
  cluster.start_all_nodes();
  EXPECT_THAT(wait_for_reply(std::move(zone_reply)).lost_writes, ElementsAre(1));
  EXPECT_EQ(wait_for_reply(std::move(reward_reply)).status.code, ErrorCode::RolledBack);
  EXPECT_EQ(export_code, ErrorCode::RolledBack);
  EXPECT_THAT(read_player(), IsEmpty());
}

TEST_P(DeliveryTest, CallbackOfInterruptionCanSubmit) {
  open_client({.use_io_thread = GetParam()});
  lose_step();
  const auto promise = std::make_shared<std::promise<Reply>>();
  session->submit_flush([&](const Reply& interruption) {
    EXPECT_TRUE(interruption.is_interruption());
    session->submit_request(step, [promise](const Reply& reply) { promise->set_value(reply); });
  });
  EXPECT_TRUE(wait_for_reply(promise->get_future()).is_ok());
}

TEST_P(DeliveryTest, DeferredDeliveryWaitsForAcknowledgement) {
  open_client({.use_io_thread = GetParam(), .defers_delivery = true});
  lose_step();
  const Reply interruption = wait_for_reply(submit_request(step));
  EXPECT_EQ(session->execute_request(reward).interrupted_by, interruption.request_number);
  EXPECT_THAT(read_player(), IsEmpty());
  session->acknowledge_reply(interruption.request_number);
  EXPECT_TRUE(session->execute_request(reward).is_ok());
}

using IoThreadDeliveryTest = DeliveryTest;

TEST_F(IoThreadDeliveryTest, RequestOfAnotherThreadDuringCallbackFailsAndInterruptsAgain) {
  open_client({});
  lose_step();
  std::promise<void> callback_started;
  std::promise<void> frame_ended;
  session->submit_flush([&](const Reply& /*reply*/) {
    callback_started.set_value();
    frame_ended.get_future().wait();  // As for a lock that the game holds during a frame.
  });
  callback_started.get_future().wait();
  std::future<Reply> reward_reply = submit_request(reward);
  frame_ended.set_value();
  const Reply reply = reward_reply.get();
  EXPECT_EQ(reply.status.code, ErrorCode::RolledBack);
  EXPECT_TRUE(reply.is_interruption());
  EXPECT_THAT(read_player(), IsEmpty());
  EXPECT_TRUE(session->execute_request(step).is_ok());
}

}  // namespace
}  // namespace tandemkv
