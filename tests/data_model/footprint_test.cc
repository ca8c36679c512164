#include "data/footprint.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "data/footprint_table.h"

namespace tandemkv {
namespace {

bool has_request_conflict(const Request& left, const Request& right) {
  const bool is_conflict = has_conflict(left.get_operations(), right.get_operations());
  EXPECT_EQ(has_conflict(right.get_operations(), left.get_operations()), is_conflict);
  // Long lists are compared by another algorithm. These additions conflict with nothing.
  Request long_left = left;
  Request long_right = right;
  for (int index = 0; index < 100; ++index) {
    long_left.set_field(fmt::format("{}left", static_cast<char>(' ' + index)), "", "");
    long_right.set_field(fmt::format("{}right", static_cast<char>(' ' + index)), "", "");
  }
  EXPECT_EQ(has_conflict(long_left.get_operations(), long_right.get_operations()), is_conflict);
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

TEST(FootprintTest, EncodedFootprintKeepsEveryConflict) {
  std::vector<Operation> operations;
  for (const std::string_view key : {"key", "other"}) {
    for (const std::string_view field : {"a", "ab"}) {
      using enum OperationKind;
      for (const OperationKind kind : {Get, GetPrefix, GetExpiry, Set, DeleteRecord}) {
        operations.push_back({kind, key, field, "value"});
      }
    }
  }
  for (const Operation& first : operations) {
    for (const Operation& second : operations) {
      const std::vector pair = {first, second};
      const std::string footprint = encode_footprint(pair);
      for (const Operation& rival : operations) {
        ASSERT_EQ(has_conflict(decode_unchecked_operations(footprint), {&rival, 1}),
                  has_conflict(pair, {&rival, 1}));
      }
    }
  }
}

TEST(FootprintTest, DeadlineWriteConflictsWithEveryRequestOnTheRecord) {
  for (const Request& write : {Request().delete_record("key"), Request().clear_expiry("key")}) {
    EXPECT_TRUE(has_request_conflict(write, Request().get_field("key", "field")));
    EXPECT_TRUE(has_request_conflict(write, Request().get_expiry("key")));
    EXPECT_FALSE(has_request_conflict(write, Request().get_record("other")));
  }
}

TEST(FootprintTest, FindsAConflictAmongSeveralMutationsOfARecord) {
  const Request write = Request().set_field("key", "z", "").set_field("key", "item:1", "");
  EXPECT_TRUE(has_request_conflict(write, Request().get_field("key", "z")));
  EXPECT_FALSE(has_request_conflict(write, Request().get_prefix("key", "j")));
  EXPECT_TRUE(has_request_conflict(Request(write).set_field("key", "", "").clear_expiry("key"),
                                   Request().get_expiry("key")));
}

TEST(FootprintTest, TestsAnItemOnceHoweverManyKeysItShares) {
  struct Item {
    Request request;
    [[nodiscard]] std::string_view get_operations() const {
      return request.get_encoded_operations();
    }
  };
  const Request request = Request().set_field("first", "", "").set_field("second", "", "");
  FootprintTable<RequestId, Item> table;
  table.insert_item({}, {request});
  int visit_count = 0;
  for (const int expected_count : {1, 2}) {
    table.visit_conflicts(
        request.get_operations(),
        [&](const RequestId& /*id*/, const Item& /*item*/) { return ++visit_count > 0; });
    EXPECT_EQ(visit_count, expected_count);
  }
}

struct CountedItem {
  Request request;
  int* test_count = nullptr;

  [[nodiscard]] std::string_view get_operations() const {
    ++*test_count;
    return request.get_encoded_operations();
  }
};

TEST(FootprintTest, TableFindsExactlyTheConflictingItems) {
  std::mt19937 random(1);
  const auto draw_request = [&] {
    Request request;
    const auto key_count = random() % 2 == 0 ? 4 : 200;
    for (auto count = random() % 100 == 0 ? 100 : random() % 4 + 1; count > 0; --count) {
      const std::string key = std::to_string(random() % key_count);
      const std::string field = std::array{"", "a", "ab", "b", "c"}[random() % 5];
      using enum OperationKind;
      const OperationKind kind = std::array{
          Get, Get, Get, Set, Set, GetPrefix, RequireExists, GetExpiry, DeleteRecord}[random() % 9];
      request.add_operation({kind, key, kind == GetExpiry || kind == DeleteRecord ? "" : field});
    }
    return request;
  };
  int test_count = 0;
  FootprintTable<std::uint64_t, CountedItem> table;
  std::map<std::uint64_t, Request> model;
  for (int step = 0; step < 20'000; ++step) {
    // The table grows and shrinks in turn, so that it builds and drops its index.
    const bool is_growing = step / 200 % 2 == 0;
    if (const std::uint64_t id = random() % 30; (random() % 10 == 0) == is_growing) {
      table.erase_item(id);
      model.erase(id);
    } else {
      table.insert_item(id, {model[id] = draw_request(), &test_count});
    }
    const Request request = draw_request();
    std::multiset<std::uint64_t> expected_ids;
    for (const auto& [id, other] : model) {
      if (has_conflict(request.get_operations(), other.get_operations())) {
        expected_ids.insert(id);
      }
    }
    std::multiset<std::uint64_t> ids;
    table.visit_conflicts(request.get_operations(), [&](std::uint64_t id, const CountedItem&) {
      ids.insert(id);
      return true;
    });
    ASSERT_EQ(ids, expected_ids) << "step=" << step;
    const std::uint64_t id = random() % 30;
    ASSERT_EQ(table.find_item(id) != nullptr, model.contains(id)) << "step=" << step;
  }
}

TEST(FootprintTest, LockTableFindsConflictsOfAdditionsWithoutTestingOtherAdditions) {
  using enum OperationKind;
  const Request addition = Request().add_to_field("key", "a", 1);
  const std::vector<std::pair<Operation, bool>> cases = {
      {{AddToField, "key", "a"}, false}, {{AddToField, "key", "b"}, false},
      {{Get, "key", "a"}, true},         {{Get, "key", "b"}, false},
      {{GetPrefix, "key", ""}, true},    {{GetPrefix, "key", "b"}, false},
      {{Set, "key", "b"}, true},         {{Increment, "key", "a"}, true},
      {{DeleteRecord, "key"}, true},     {{GetExpiry, "key"}, false},
      {{Set, "other", "a"}, false}};
  for (const auto& [operation, is_conflict] : cases) {
    const Request other = Request().add_operation(operation);
    for (const auto& [holder, request] : {std::pair(addition, other), std::pair(other, addition)}) {
      int test_count = 0;
      FootprintTable<std::uint64_t, CountedItem, ConflictRule::Locks> table;
      table.insert_item(1, {holder, &test_count});
      ASSERT_EQ(table.count_items("absent"), 0);  // The first search decodes the item.
      test_count = 0;
      EXPECT_EQ(table.find_conflict(request.get_operations()) != nullptr, is_conflict)
          << "kind=" << static_cast<int>(operation.kind) << " field=" << operation.field;
      EXPECT_TRUE(operation.kind != AddToField || test_count == 0);
    }
  }
  // Witnesses use this rule, since the order of a replay decides which addition overflows.
  EXPECT_TRUE(has_request_conflict(addition, addition));
}

TEST(FootprintTest, SmallTableDecodesNoItemBeforeASearch) {
  struct Item {
    [[nodiscard]] static std::string_view get_operations() { return "not a list of operations"; }
  };
  FootprintTable<std::uint64_t, Item> table;
  table.insert_item(1, {});
  table.insert_item(2, {});
  table.erase_item(1);
  EXPECT_EQ(table.find_item(1), nullptr);
  EXPECT_NE(table.find_item(2), nullptr);
}

TEST(FootprintTest, TableTestsNoSharedLockAndNoLockOfAnotherField) {
  const auto make_bid = [](std::uint64_t id) {
    return Request().require_exists("offer", "price").set_field("offer", std::to_string(id), "");
  };
  int test_count = 0;
  FootprintTable<std::uint64_t, CountedItem> table;
  for (std::uint64_t id = 0; id < 1000; ++id) {
    table.insert_item(id, {make_bid(id), &test_count});
  }
  test_count = 0;

  EXPECT_EQ(table.find_conflict(make_bid(1000).get_operations()), nullptr);
  EXPECT_EQ(test_count, 0);
}

TEST(FootprintTest, AppliesARuleWithAKeyPatternOnlyToThoseKeys) {
  const auto is_allowed = [](const Request& request) {
    const std::vector<std::string> patterns = {"player:*/coins", "bank/*/*"};
    return check_strong_only_fields(request.get_operations(), patterns).is_ok();
  };
  EXPECT_FALSE(is_allowed(Request().increment_field("player:1", "coins", 1)));
  EXPECT_FALSE(is_allowed(Request().delete_record("presence:1").delete_record("player:1")));
  EXPECT_FALSE(is_allowed(Request().set_field("bank/1", "", "1")));
  EXPECT_TRUE(is_allowed(Request().set_field("player:1", "position", "1")));
  EXPECT_TRUE(is_allowed(Request()
                             .delete_record("presence:1")
                             .set_field("presence:1", "coins", "1")
                             .set_expiry("presence:1", std::chrono::seconds(1))));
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
