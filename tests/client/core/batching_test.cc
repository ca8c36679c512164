#include "scripted_cluster.h"

namespace tandemkv {
namespace {

using enum Consistency;

class BatchingTest : public ScriptedClusterTest {
 protected:
  // Returns the connection to the leader.
  const Connection& measure_round_trip(Duration round_trip) {
    submit_request(make_read(Causal, 0));
    const ReceivedRequest read = take_request(RequestKind::CausalRead);
    advance_time(round_trip);
    send_reply(read, {.kind = ReplyKind::Executed});
    return get_connection(read.connection);
  }
};

TEST_F(BatchingTest, IntervalIsAThirdOfTheRoundTripUpToBatchInterval) {
  for (const Duration limit : {10'000us, 100us, 0us}) {
    options.batch_interval = limit;
    restart_client();
    EXPECT_EQ(measure_round_trip(3ms).batch_timing.interval, std::min(limit, 1000us));
  }
}

TEST_F(BatchingTest, IndependentRequestsWaitForTheShortIntervalOnAFastNetwork) {
  submit_request(make_read(Causal, 0), 2);
  take_request(RequestKind::CausalRead);
  submit_request(make_read(Causal, 0), 3);
  take_request(RequestKind::CausalRead);
  core->record_submission(/*is_independent=*/true);
  EXPECT_EQ(measure_round_trip(30us).batch_timing.interval, 125us);
}

TEST_F(BatchingTest, NoMessageOfASequentialCallerWaitsForABatch) {
  const Connection& leader = measure_round_trip(3ms);
  submit_request(make_write(Strong, 0).delete_record(make_key(1)).set_decider(make_key(0)));
  for (const RequestKind kind :
       {RequestKind::Prepare, RequestKind::StrongWrite, RequestKind::CommitTransaction}) {
    EXPECT_FALSE(leader.may_wait_for_batch);
    send_reply(take_request(kind), {.kind = ReplyKind::Committed});
  }
  submit_request(make_read(Causal, 0));
  EXPECT_FALSE(leader.may_wait_for_batch);
  submit_request(make_read(Causal, 0), 2);
  EXPECT_TRUE(leader.may_wait_for_batch);
}

}  // namespace
}  // namespace tandemkv
