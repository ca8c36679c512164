#include <gmock/gmock.h>

#include "tests/checker/history_fixture.h"

namespace tandemkv::checker {
namespace {

using enum ViolationKind;
using LinearizabilityTest = HistoryFixture;

TEST_F(LinearizabilityTest, RejectsStaleStrongReadWithSmallCounterexample) {
  add_request(1, make_strong().set_field("k", "f", "old"));
  add_request(4, make_strong().set_field("other", "f", "unrelated"));
  add_request(2, make_strong().set_field("k", "f", "new"));
  expect_violation_from(NotLinearizable, 3, make_strong().get_field("k", "f"), make_value("old"));
  EXPECT_THAT(format_report(check_history(recorder_.get_history())),
              testing::AllOf(testing::HasSubstr("1/3#1 observed"), testing::HasSubstr("\"new\""),
                             testing::Not(testing::HasSubstr("unrelated"))));
}

TEST_F(LinearizabilityTest, RejectsStrongReadThatMissesFlushedCausalWrite) {
  add_request(1, make_causal().set_field("k", "f", "a"));
  add_request(2, make_strong().get_field("k", "f"), make_value(nullptr));
  expect_violation_from(NotLinearizable, 1, make_strong());
}

TEST_F(LinearizabilityTest, RejectsReadsThatDisagreeOnOrderOfConcurrentWrites) {
  start_concurrency();
  add_request(1, make_strong().set_field("k", "f", "a"));
  add_request(2, make_strong().set_field("k", "f", "b"));
  end_concurrency();
  add_request(3, make_strong().get_field("k", "f"), make_value("a"));
  expect_violation_from(NotLinearizable, 4, make_strong().get_field("k", "f"), make_value("b"));
}

TEST_F(LinearizabilityTest, RejectsReadOfFutureWrite) {
  add_request(1, make_strong().get_field("k", "f"), make_value("a"));
  expect_violation(WrongResult);
  add_request(2, make_strong().set_field("k", "f", "a"));
  expect_violation(NotLinearizable);
}

TEST_F(LinearizabilityTest, RejectsIndeterminateWriteThatDisappearsAfterItWasRead) {
  add_request(1, make_strong().set_field("k", "f", "a"), make_failure(ErrorCode::Indeterminate));
  add_request(2, make_strong().get_field("k", "f"), make_value(nullptr));
  add_request(2, make_strong().get_field("k", "f"), make_value("a"));
  expect_violation_from(NotLinearizable, 3, make_strong().get_field("k", "f"), make_value(nullptr));
}

TEST_F(LinearizabilityTest, RejectsEffectOfRefusedRequest) {
  add_request(1, make_strong().set_field("k", "f", "a"), make_failure(ErrorCode::Overloaded));
  expect_violation_from(RefusedEffect, 2, make_causal().get_field("k", "f"), make_value("a"));
}

TEST_F(LinearizabilityTest, RejectsEffectOfRequestResolvedAsUnavailable) {
  add_request(1, make_strong().set_field("k", "f", "a"), make_failure(ErrorCode::Indeterminate));
  add_request(2, make_strong().get_field("k", "f"), make_value("a"));
  expect_no_violation();
  recorder_.record_resolution(advance_time(), {1, 1},
                              {.status = {ErrorCode::Unavailable}, .request_number = 1});
  expect_violation(RefusedEffect);
}

TEST_F(LinearizabilityTest, RejectsEffectOfRequestWhoseConditionFailed) {
  add_request(1, make_strong().require_exists("k", "g").set_field("k", "f", "a"),
              make_failure(ErrorCode::ConditionFailed));
  expect_violation_from(RefusedEffect, 2, make_strong().get_field("k", "f"), make_value("a"));
}

TEST_F(LinearizabilityTest, RejectsIncrementThatIsAppliedTwice) {
  add_request(1, make_strong().increment_field("k", "n", 5), make_value("5"));
  expect_violation_from(WrongResult, 2, make_strong().get_field("k", "n"), make_value("10"));
}

TEST_F(LinearizabilityTest, RejectsIndeterminateIncrementThatIsAppliedTwice) {
  add_request(1, make_strong().increment_field("k", "n", 5),
              make_failure(ErrorCode::Indeterminate));
  add_request(2, make_strong().get_field("k", "n"), make_value("5"));
  expect_violation_from(WrongResult, 2, make_strong().get_field("k", "n"), make_value("10"));
}

TEST_F(LinearizabilityTest, RejectsLostUpdate) {
  start_concurrency();
  add_request(1, make_strong().increment_field("k", "n", 5), make_value("5"));
  expect_violation_from(NotLinearizable, 2, make_strong().increment_field("k", "n", 7),
                        make_value("7"));
}

TEST_F(LinearizabilityTest, RejectsUniqueDropWithTwoWinners) {
  start_concurrency();
  add_request(1, make_strong().require_absent("k", "owner").set_field("k", "owner", "a"));
  expect_violation_from(NotLinearizable, 2,
                        make_strong().require_absent("k", "owner").set_field("k", "owner", "b"));
}

TEST_F(LinearizabilityTest, RejectsConditionThatFailedAlthoughItHeld) {
  add_request(1, make_strong().set_integer("k", "coins", 9));
  add_request(2, make_strong().require_at_least("k", "coins", 10).set_field("k", "f", "a"),
              make_failure(ErrorCode::ConditionFailed));
  expect_violation_from(NotLinearizable, 2,
                        make_strong().require_at_least("k", "coins", 9).set_field("k", "f", "b"),
                        make_failure(ErrorCode::ConditionFailed));
}

TEST_F(LinearizabilityTest, RejectsEffectOfSkippedOperation) {
  add_request(
      1,
      make_strong()
          .add_operation(
              {.kind = OperationKind::RequireExists, .key = "k", .field = "g", .skip_count = 1})
          .set_field("k", "f", "a"),
      {.results = {{.is_skipped = true}, {.is_skipped = true}}});
  expect_violation_from(RefusedEffect, 2, make_strong().get_field("k", "f"), make_value("a"));
}

TEST_F(LinearizabilityTest, RejectsHalfOfTransaction) {
  start_concurrency();
  add_request(1, make_strong().set_field("x", "f", "a").set_field("y", "f", "b"));
  expect_violation_from(NotLinearizable, 2, make_strong().get_field("x", "f").get_field("y", "f"),
                        make_values({"a", nullptr}));
}

TEST_F(LinearizabilityTest, RejectsWriteSkew) {
  start_concurrency();
  add_request(1, make_strong().require_absent("x", "f").set_field("y", "f", "a"));
  expect_violation_from(NotLinearizable, 2,
                        make_strong().require_absent("y", "f").set_field("x", "f", "b"));
}

TEST_F(LinearizabilityTest, RejectsOppositeOrdersOfTwoTransactions) {
  start_concurrency();
  add_request(1, make_strong().set_field("x", "f", "a").set_field("y", "f", "a"));
  add_request(2, make_strong().set_field("x", "f", "b").set_field("y", "f", "b"));
  expect_violation_from(NotLinearizable, 3, make_strong().get_field("x", "f").get_field("y", "f"),
                        make_values({"a", "b"}));
}

TEST_F(LinearizabilityTest, RejectsListsThatDisagreeOnOrder) {
  add_request(1, make_strong().append_element("k", "l", "z", 1), make_value("1"));
  start_concurrency();
  for (const char* element : {"a", "b", "c"}) {
    add_request(element[0], make_strong().append_element("k", "l", element, 3),
                make_failure(ErrorCode::Indeterminate));
  }
  add_request(2, make_strong().get_list_tail("k", "l", 3), make_list({"a", "b", "c"}));
  expect_violation_from(NotLinearizable, 3, make_strong().get_list_tail("k", "l", 3),
                        make_list({"b", "a", "c"}));
}

TEST_F(LinearizabilityTest, RejectsElementThatIsAppendedTwice) {
  add_request(1, make_strong().append_element("k", "l", "a", 9),
              make_failure(ErrorCode::Indeterminate));
  expect_violation_from(WrongResult, 2, make_strong().get_field("k", "l"), make_list({"a", "a"}));
}

TEST_F(LinearizabilityTest, RejectsListThatLacksOlderElement) {
  add_request(1, make_strong().append_element("k", "l", "a", 9), make_value("1"));
  add_request(1, make_strong().append_element("k", "l", "b", 9), make_value("2"));
  expect_violation_from(WrongResult, 2, make_strong().get_list_tail("k", "l", 5), make_list({"b"}));
}

TEST_F(LinearizabilityTest, AcceptsListThatIsShorterAfterTrim) {
  add_request(1, make_strong().append_element("k", "l", "a", 9), make_value("1"));
  add_request(1, make_strong().append_element("k", "l", "b", 9), make_value("2"));
  add_request(1, make_strong().add_operation({OperationKind::TrimList, "k", "l", "", 1}));
  add_request(2, make_strong().get_list_tail("k", "l", 5), make_list({"b"}));
  expect_no_violation();
}

TEST_F(LinearizabilityTest, RejectsPrefixReadThatOmitsField) {
  add_request(1, make_strong().set_field("k", "item:1", "a").set_field("k", "item:2", "b"));
  expect_violation_from(NotLinearizable, 2, make_strong().get_prefix("k", "item:"),
                        {.results = {{.fields = {{.name = "item:2", .value = "b"}}}}});
}

TEST_F(LinearizabilityTest, RejectsReadOfDeletedRecord) {
  add_request(1, make_strong().set_field("k", "f", "a"));
  add_request(1, make_strong().delete_record("k"));
  expect_violation_from(NotLinearizable, 2, make_strong().get_size("k", "f"), make_value("1"));
}

TEST_F(LinearizabilityTest, RejectsReadOfRecordThatWasSeenExpired) {
  add_request(1, make_strong().set_field("k", "f", "a").set_expiry("k", std::chrono::seconds(1)));
  add_request(2, make_strong().get_field("k", "f"), make_value(nullptr));
  expect_violation_from(NotLinearizable, 3, make_strong().get_field("k", "f"), make_value("a"));
}

TEST_F(LinearizabilityTest, RejectsResultThatIgnoresWriteOfSameRequest) {
  expect_violation_from(WrongResult, 1, make_strong().set_field("k", "f", "a").get_field("k", "f"),
                        make_values({nullptr, "b"}));
}

TEST_F(LinearizabilityTest, RejectsLargeValueThatDiffersInLastByte) {
  std::string value(100000, 'a');
  add_request(1, make_strong().set_field("k", "f", value));
  add_request(1, make_strong().get_size("k", "f"), make_value("100000"));
  value.back() = 'b';
  expect_violation_from(WrongResult, 2, make_strong().get_field("k", "f"),
                        make_value(value.c_str()));
}

TEST_F(LinearizabilityTest, RejectsStrongAnswerWithoutMajority) {
  recorder_.record_majority_loss(Timestamp(15), Timestamp(1000), std::nullopt);
  add_request(1, make_strong().get_field("k", "f"));
  add_request(1, make_causal().get_field("k", "f"));
  add_request(1, make_strong().get_field("k", "f"), make_failure(ErrorCode::Unavailable));
  expect_violation_from(NoMajority, 1, make_strong().get_field("k", "f"));
}

TEST_F(LinearizabilityTest, RejectsSecondReply) {
  add_request(1, make_strong().set_field("k", "f", "a"));
  recorder_.record_completion(advance_time(), {1, 1}, {.request_number = 1, .results = {{}}});
  expect_violation(MalformedHistory);
}

TEST_F(LinearizabilityTest, LearnsInitialValueFromFirstRead) {
  recorder_ = HistoryRecorder({.initial_state = InitialState::Unknown});
  add_request(1, make_strong().increment_field("k", "n", 1), make_value("71"));
  add_request(1, make_strong().get_field("k", "f"), make_value("loaded"));
  expect_violation_from(WrongResult, 2, make_strong().get_field("k", "f"), make_value("other"));
}

TEST_F(LinearizabilityTest, AcceptsStaleReadWithinClockError) {
  recorder_ = HistoryRecorder({.max_clock_error = Timestamp(10)});
  add_request(1, make_strong().set_field("k", "f", "a"));
  add_request(2, make_strong().get_field("k", "f"), make_value(nullptr));
  expect_violation_from(NotLinearizable, 3, make_strong().get_field("k", "f"), make_value(nullptr));
}

}  // namespace
}  // namespace tandemkv::checker
