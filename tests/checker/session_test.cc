#include <array>

#include "tests/checker/history_fixture.h"

namespace tandemkv::checker {
namespace {

using enum ViolationKind;

class SessionTest : public HistoryFixture {
 protected:
  SessionTest() { recorder_ = HistoryRecorder({.shard_count = 1000, .has_delivery_order = true}); }

  void add_two_causal_writes() {
    add_request(1, make_causal().set_field("x", "f", "first"));
    add_request(1, make_causal().set_field("y", "f", "second"));
  }
  void add_rollback(std::vector<RequestNumber> lost_writes) {
    add_flush(1, make_failure(ErrorCode::RolledBack, std::move(lost_writes)));
  }
};

TEST_F(SessionTest, RejectsReadThatMissesOwnWrite) {
  add_request(1, make_strong().set_field("k", "f", "a"));
  add_request(2, make_causal().get_field("k", "f"), make_value(nullptr));
  expect_violation_from(CausalOrder, 1, make_causal().get_field("k", "f"), make_value(nullptr));
}

TEST_F(SessionTest, RejectsReadThatMissesOwnUnconfirmedWrite) {
  add_request(1, make_causal().set_field("k", "f", "a"));
  expect_violation_from(CausalOrder, 1, make_causal().get_field("k", "f"), make_value(nullptr));
}

TEST_F(SessionTest, RejectsReadsThatReturnToEarlierConcurrentWrite) {
  start_concurrency();
  add_request(1, make_strong().set_field("k", "f", "a"));
  add_request(2, make_strong().set_field("k", "f", "b"));
  end_concurrency();
  add_request(3, make_causal().get_field("k", "f"), make_value("a"));
  add_request(3, make_causal().get_field("k", "f"), make_value("b"));
  expect_violation_from(CausalOrder, 3, make_causal().get_field("k", "f"), make_value("a"));
}

TEST_F(SessionTest, RejectsStaleReadThroughTwoOtherSessions) {
  add_two_causal_writes();
  add_request(2, make_causal().get_field("y", "f"), make_value("second"));
  add_request(2, make_causal().set_field("z", "f", "third"));
  add_request(3, make_causal().get_field("x", "f"), make_value(nullptr));
  add_request(3, make_causal().get_field("z", "f"), make_value("third"));
  expect_violation_from(CausalOrder, 3, make_causal().get_field("x", "f"), make_value(nullptr));
}

TEST_F(SessionTest, AcceptsUnorderedReadsOfMultiGet) {
  add_two_causal_writes();
  add_request(2, make_causal().get_field("y", "f").get_field("x", "f"),
              make_values({"second", nullptr}));
  expect_violation_from(CausalOrder, 2, make_causal().get_field("x", "f"), make_value(nullptr));
}

TEST_F(SessionTest, RejectsStaleReadOfValueThatWasWrittenTwice) {
  for (const char* value : {"a", "a", "b"}) {
    add_request(1, make_strong().set_field("k", "f", value));
  }
  expect_violation_from(CausalOrder, 1, make_causal().get_field("k", "f"), make_value("a"));
}

TEST_F(SessionTest, RejectsStaleReadAfterImport) {
  add_two_causal_writes();
  recorder_.record_export(advance_time(), {1, 1}, 2, ErrorCode::Ok, 77);
  recorder_.record_import(advance_time(), {1, 2}, 77);
  expect_violation_from(CausalOrder, 2, make_causal().get_field("x", "f"), make_value(nullptr));
}

TEST_F(SessionTest, RejectsSurvivingWriteWhosePredecessorIsMissing) {
  add_two_causal_writes();
  recorder_.record_client_crash(advance_time(), 1);
  add_request(2, make_strong().get_field("x", "f"), make_value(nullptr));
  expect_violation_from(NotLinearizable, 3, make_strong().get_field("y", "f"),
                        make_value("second"));
}

TEST_F(SessionTest, RejectsLossThatIsNoSuffix) {
  add_two_causal_writes();
  add_rollback({1});
  expect_violation(LossReport);
}

TEST_F(SessionTest, RejectsEffectOfRequestSubmittedBeforeDeliveryOfLoss) {
  start_concurrency();
  add_request(1, make_causal().set_field("player", "step", "1"));
  add_request(1, make_causal().set_field("zone", "step", "2"),
              make_failure(ErrorCode::RolledBack, {1}));
  add_rollback({});
  expect_violation_from(LossReport, 1, make_strong().set_field("player", "reward", "sword"));
}

TEST_F(SessionTest, RejectsEffectOfRequestSubmittedBeforeDeliveryOfRefusal) {
  start_concurrency();
  add_request(1, make_causal().get_field("zone", "step"), make_failure(ErrorCode::Unavailable));
  add_request(1, make_causal().set_field("player", "step", "1"));
  add_request(1, make_causal().set_field("zone", "step", "2"), make_failure(ErrorCode::Overloaded));
  expect_violation_from(LossReport, 1, make_strong().set_field("player", "reward", "sword"));
}

TEST_F(SessionTest, RejectsIndeterminateWriteBehindAnotherUnlessRequestsAreMerged) {
  for (const bool has_merged_requests : {false, true}) {
    recorder_ = HistoryRecorder({.shard_count = 1000,
                                 .has_delivery_order = true,
                                 .has_merged_requests = has_merged_requests});
    const Timestamp submission_time = advance_time();
    for (const RequestNumber number : {1U, 2U}) {
      recorder_.record_invocation(submission_time, {1, 1}, number,
                                  make_strong().set_integer("player", "step", number));
    }
    for (const RequestNumber number : {1U, 2U}) {
      recorder_.record_completion(advance_time(), {1, 1}, {{ErrorCode::Indeterminate}, number});
    }
    if (has_merged_requests) {
      expect_no_violation();
    } else {
      expect_violation(LossReport);
    }
  }
}

TEST_F(SessionTest, RejectsRollbackWithoutLoss) {
  add_two_causal_writes();
  add_rollback({});
  expect_violation(LossReport);
}

TEST_F(SessionTest, RejectsIncompleteLossReport) {
  add_two_causal_writes();
  add_rollback({2});
  expect_violation_from(NotLinearizable, 2, make_strong().get_field("x", "f"), make_value(nullptr));
}

TEST_F(SessionTest, RejectsLossOfWriteThatPrecedesStrongRequest) {
  add_two_causal_writes();
  add_request(1, make_strong().get_field("z", "f"));
  add_rollback({2});
  expect_violation(LossReport);
}

TEST_F(SessionTest, RejectsLossOfStrongWrite) {
  add_request(1, make_strong().set_field("k", "f", "a"));
  add_rollback({1});
  expect_violation(LossReport);
}

TEST_F(SessionTest, RejectsLossThatIsReportedTwice) {
  add_two_causal_writes();
  add_rollback({2});
  expect_no_violation();
  add_rollback({2});
  expect_violation(LossReport);
}

TEST_F(SessionTest, RejectsRollbackThatDiffersFromCallback) {
  add_two_causal_writes();
  recorder_.record_lost_writes(advance_time(), {1, 1}, {1, 2});
  add_rollback({2});
  expect_violation(LossReport);
}

TEST_F(SessionTest, RejectsSuccessAfterLossCallback) {
  add_two_causal_writes();
  recorder_.record_lost_writes(advance_time(), {1, 1}, {2});
  expect_violation_from(LossReport, 1, make_causal().get_field("z", "f"));
}

TEST_F(SessionTest, RejectsLostWriteThatReappears) {
  add_two_causal_writes();
  add_request(1, make_causal().get_field("y", "f"), make_value("second"));
  add_rollback({2});
  expect_violation_from(LostValueRead, 1, make_causal().get_field("y", "f"), make_value("second"));
}

TEST_F(SessionTest, RejectsStrongReadOfValueThatIsLaterLost) {
  add_two_causal_writes();
  add_request(2, make_strong().get_field("y", "f"), make_value("second"));
  add_rollback({2});
  expect_violation(LostValueRead);
}

TEST_F(SessionTest, AcceptsCausalReadOfLostValueOnlyAfterOwnLostWrite) {
  add_two_causal_writes();
  add_request(2, make_causal().set_field("y", "g", "own"));
  add_request(2, make_causal().get_field("y", "f"), make_value("second"));
  add_rollback({2});
  expect_no_violation();
  add_flush(2);
  expect_violation(LostValueRead);
}

TEST_F(SessionTest, AcceptsLostReadThatMissesWriteOfEarlierLoss) {
  add_two_causal_writes();
  add_rollback({2});
  add_request(1, make_causal().get_field("y", "f").set_field("y", "g", "a"));
  add_rollback({4});
  expect_no_violation();
}

TEST_F(SessionTest, RejectsEffectOfIndeterminateWriteAfterLostWrite) {
  add_two_causal_writes();
  add_request(1, make_strong().set_field("y", "g", "a"), make_failure(ErrorCode::Indeterminate));
  add_rollback({2});
  expect_violation_from(LostValueRead, 2, make_strong().get_field("y", "g"), make_value("a"));
}

TEST_F(SessionTest, ConfirmsWriteByCommittedAnswerOfUnsampledShard) {
  recorder_ = HistoryRecorder({.shard_count = 2, .sampled_shards = {0}});
  std::array<std::string, 2> keys;
  for (std::string key = "k"; keys[0].empty() || keys[1].empty(); key += 'k') {
    keys[recorder_.get_history().header.is_sampled(key) ? 0 : 1] = key;
  }
  const auto count_undecided_writes = [&] {
    return check_history(recorder_.get_history()).coverage.undecided_write_count;
  };
  add_request(1, make_causal().set_field(keys[0], "f", "a"));
  add_request(1, make_causal().get_field(keys[1], "f"));
  add_request(1, make_strong().get_field(keys[1], "f"), make_failure(ErrorCode::Unavailable));
  EXPECT_EQ(count_undecided_writes(), 1U);
  add_request(1, make_strong().get_field(keys[1], "f"));
  EXPECT_EQ(count_undecided_writes(), 0U);
  add_request(1, make_causal().set_field(keys[0], "f", "b"));
  add_request(1, make_causal().set_field(keys[1], "f", "c"),
              make_failure(ErrorCode::Indeterminate));
  EXPECT_EQ(count_undecided_writes(), 1U);
  recorder_.record_resolution(advance_time(), {1, 1}, {.request_number = 6});
  EXPECT_EQ(count_undecided_writes(), 0U);
  expect_violation_from(NotLinearizable, 2, make_strong().get_field(keys[0], "f"), make_value("a"));
}

TEST_F(SessionTest, CountsWhatItCannotCheck) {
  add_two_causal_writes();
  add_request(1, make_causal().get_field("y", "f"), make_value("second"));
  recorder_.record_flush(advance_time(), {1, 1}, 4);
  const Coverage coverage = check_history(recorder_.get_history()).coverage;
  EXPECT_EQ(coverage.undecided_write_count, 2U);
  EXPECT_EQ(coverage.unchecked_observation_count, 1U);
  EXPECT_EQ(coverage.unanswered_request_count, 1U);
}

}  // namespace
}  // namespace tandemkv::checker
