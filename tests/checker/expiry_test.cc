#include "tests/checker/history_fixture.h"

namespace tandemkv::checker {
namespace {

using namespace std::chrono_literals;

class ExpiryTest : public HistoryFixture {
 protected:
  ExpiryTest() {
    recorder_ = HistoryRecorder({.max_expiry_error = 10ms});
    add_request(1, make_strong().set_field("offer", "price", "5").set_expiry("offer", 1s));
  }
};

TEST_F(ExpiryTest, RejectsEarlyExpiry) {
  advance_time(980ms);
  expect_violation_from(ViolationKind::NotLinearizable, 2,
                        make_strong().get_field("offer", "price"), make_value(nullptr));
}

TEST_F(ExpiryTest, AcceptsExpiryWithinError) {
  advance_time(995ms);
  add_request(2, make_strong().get_field("offer", "price"), make_value(nullptr));
  expect_no_violation();
}

TEST_F(ExpiryTest, RejectsTrueConditionAfterDeadline) {
  advance_time(1005ms);
  add_request(2, make_strong().require_exists("offer", "price"));
  advance_time(10ms);
  expect_violation_from(ViolationKind::LateExpiry, 2,
                        make_strong().require_exists("offer", "price"));
}

TEST_F(ExpiryTest, RejectsCausalReadAfterDeadline) {
  advance_time(2s);
  expect_violation_from(ViolationKind::LateExpiry, 2, make_causal().get_field("offer", "price"),
                        make_value("5"));
}

TEST_F(ExpiryTest, AcceptsReadAfterRemovedDeadline) {
  add_request(1, make_strong().clear_expiry("offer"));
  advance_time(2s);
  add_request(2, make_strong().get_field("offer", "price"), make_value("5"));
  expect_no_violation();
}

}  // namespace
}  // namespace tandemkv::checker
