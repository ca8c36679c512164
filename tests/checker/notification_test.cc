#include "tests/checker/history_fixture.h"

namespace tandemkv::checker {
namespace {

using enum NotificationKind;

class NotificationTest : public HistoryFixture {
 protected:
  NotificationTest() { add_notice(Subscribed, 1); }

  void add_notice(NotificationKind kind, std::uint64_t index, SessionKey subscription = {1, 1}) {
    recorder_.record_notification(advance_time(), subscription, {kind, "key", index});
  }
  void add_change(std::uint64_t index, std::string value, SessionKey subscription = {1, 1},
                  std::string field = "field") {
    recorder_.record_notification(
        advance_time(), subscription,
        {Changed, "key", index, {{ChangeKind::Set, std::move(field), std::move(value)}}});
  }
  void add_write(std::string_view value, std::string_view field = "field") {
    add_request(1, make_strong().set_field("key", field, value));
  }
};

TEST_F(NotificationTest, AcceptsEveryWriteInOrder) {
  add_write("a");
  add_write("b");
  add_change(4, "a");
  add_change(9, "b");
  expect_no_violation();
  EXPECT_EQ(check_history(recorder_.get_history()).coverage.traced_change_count, 2);
}

TEST_F(NotificationTest, RejectsRepeatedIndex) {
  add_write("a");
  add_change(4, "a");
  add_change(4, "a");
  expect_violation(ViolationKind::NotificationOrder);
}

TEST_F(NotificationTest, RejectsOneWriteAtTwoIndexes) {
  add_write("a");
  add_change(4, "a");
  add_change(5, "a");
  expect_violation(ViolationKind::NotificationOrder);
}

TEST_F(NotificationTest, RejectsWritesInReverseOrder) {
  add_write("a");
  add_write("b");
  add_change(4, "b");
  add_change(5, "a");
  expect_violation(ViolationKind::NotificationOrder);
}

TEST_F(NotificationTest, RejectsSubscribersThatDisagree) {
  add_notice(Subscribed, 1, {2, 1});
  start_concurrency();
  add_request(1, make_strong().set_field("key", "field", "a"));
  add_request(2, make_strong().set_field("key", "field", "b"));
  end_concurrency();
  add_change(4, "a");
  expect_no_violation();
  add_change(4, "b", {2, 1});
  expect_violation(ViolationKind::NotificationOrder);
}

TEST_F(NotificationTest, RejectsChangeBeforeSubscribed) {
  add_write("a");
  add_change(4, "a", {1, 2});
  expect_violation(ViolationKind::NotificationOrder);
}

TEST_F(NotificationTest, RejectsSilentlyMissedWrite) {
  add_write("a");
  add_write("b");
  add_change(5, "b");
  expect_violation(ViolationKind::NotificationGap);
}

TEST_F(NotificationTest, RejectsMissedWriteThatAnotherSubscriberGot) {
  add_notice(Subscribed, 1, {2, 1});
  add_write("a", "other");
  add_write("b");
  add_change(5, "b");
  expect_no_violation();
  add_change(4, "a", {2, 1}, "other");
  expect_violation(ViolationKind::NotificationGap);
}

TEST_F(NotificationTest, AcceptsMissedWriteAfterGapNotice) {
  add_write("a");
  add_notice(Gap, 4);
  add_write("b");
  add_change(5, "b");
  expect_no_violation();
}

TEST_F(NotificationTest, RejectsLostWrite) {
  add_request(1, make_causal().set_field("key", "field", "a"));
  add_change(4, "a");
  expect_no_violation();
  add_flush(1, make_failure(ErrorCode::RolledBack, {1}));
  expect_violation(ViolationKind::LostValueRead);
}

TEST_F(NotificationTest, RejectsUnreportedLossOfNotifiedWrite) {
  add_request(1, make_causal().set_field("key", "field", "a"));
  add_request(2, make_strong().get_field("key", "field"), make_value(nullptr));
  expect_no_violation();
  add_change(4, "a");
  expect_violation(ViolationKind::NotLinearizable);
}

TEST_F(NotificationTest, RejectsRefusedWrite) {
  add_request(1, make_strong().set_field("key", "field", "a"), make_failure(ErrorCode::Overloaded));
  add_change(4, "a");
  expect_violation(ViolationKind::RefusedEffect);
}

TEST_F(NotificationTest, RejectsValueThatNoRequestWrote) {
  add_write("a");
  add_change(4, "b");
  expect_violation(ViolationKind::WrongResult);
}

TEST_F(NotificationTest, RejectsOlderReadOnlyAfterNotificationOfSameClient) {
  add_notice(Subscribed, 1, {2, 1});
  add_write("a");
  add_change(4, "a", {2, 1});
  add_request(2, make_causal().get_field("key", "field"), make_value(nullptr));
  add_change(4, "a");
  expect_violation_from(ViolationKind::StaleRead, 2, make_causal().get_field("key", "field"),
                        make_value(nullptr));
}

}  // namespace
}  // namespace tandemkv::checker
