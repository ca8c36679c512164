#include "execution/footprint.h"

#include <gtest/gtest.h>

namespace tandemkv {
namespace {

bool has_request_conflict(const Request& left, const Request& right) {
  const bool is_conflict = has_conflict(left.get_operations(), right.get_operations());
  EXPECT_EQ(has_conflict(right.get_operations(), left.get_operations()), is_conflict);
  return is_conflict;
}

TEST(FootprintTest, ConflictsOnlyOnAWrittenCell) {
  const Request write = Request().set_field("key", "item:1", "");
  EXPECT_TRUE(has_request_conflict(write, write));
  EXPECT_TRUE(has_request_conflict(write, Request().require_absent("key", "item:1")));
  EXPECT_TRUE(has_request_conflict(write, Request().get_prefix("key", "item:")));
  EXPECT_TRUE(has_request_conflict(write, Request().require_record("key")));
  EXPECT_FALSE(has_request_conflict(write, Request().get_prefix("key", "item:12")));
  EXPECT_FALSE(has_request_conflict(write, Request().set_field("key", "item:", "")));
  EXPECT_FALSE(has_request_conflict(write, Request().set_field("other", "item:1", "")));
  EXPECT_FALSE(has_request_conflict(write, Request().get_expiry("key")));
  EXPECT_FALSE(has_request_conflict(Request().get_record("key"), Request().get_record("key")));
}

TEST(FootprintTest, DeadlineWriteConflictsWithEveryRequestOnTheRecord) {
  for (const Request& write : {Request().delete_record("key"), Request().clear_expiry("key")}) {
    EXPECT_TRUE(has_request_conflict(write, Request().get_field("key", "field")));
    EXPECT_TRUE(has_request_conflict(write, Request().get_expiry("key")));
    EXPECT_FALSE(has_request_conflict(write, Request().get_record("other")));
  }
}

TEST(FootprintTest, RefusesEveryWriteThatCouldTouchAStrongOnlyField) {
  const auto is_allowed = [](const Request& request) {
    const std::vector<std::string> patterns = {"coins", "item:*"};
    return check_strong_only_fields(request.get_operations(), patterns).is_ok();
  };
  EXPECT_FALSE(is_allowed(Request().increment_field("key", "coins", 1)));
  EXPECT_FALSE(is_allowed(Request().delete_field("key", "item:7")));
  EXPECT_FALSE(is_allowed(Request().delete_record("key")));
  EXPECT_FALSE(is_allowed(Request().set_expiry("key", std::chrono::seconds(1))));
  EXPECT_TRUE(is_allowed(Request().require_exists("key", "coins").set_field("key", "coins2", "")));
}

}  // namespace
}  // namespace tandemkv
