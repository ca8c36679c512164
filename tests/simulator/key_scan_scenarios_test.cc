// The candidates of a key scan (K1), and their test (K2).

#include <gmock/gmock.h>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::ElementsAre;
using testing::HasSubstr;

class KeyScanScenario : public ScenarioTest {
 protected:
  KeyScanScenario() { options_.shard_count = 2; }

  void start_session() {
    start_cluster();
    session_ = open_session();
    session_.id = session_.client->open_unrecorded_session();
  }
  [[nodiscard]] TestSession open_other_session() const {
    return {session_.client, session_.client->open_unrecorded_session()};
  }
  void write_records(const Request& request) {
    ASSERT_EQ(execute_request(open_other_session(), request).status.message, "");
  }
  void store_records() {
    run_for(100ms);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.request_checkpoint();
    }
    run_for(500ms);
  }
  // Sorted.
  std::vector<std::string> scan_keys(std::string_view key_prefix, std::int64_t limit = 1000) {
    std::vector<std::string> keys;
    for (std::optional<std::string> cursor = ""; cursor; ++page_count_) {
      const Reply reply =
          execute_request(session_, Request().scan_keys(key_prefix, *cursor, limit));
      const OperationResult& result = reply.results.at(0);
      EXPECT_LE(std::ssize(result.elements), limit);
      keys.insert(keys.end(), result.elements.begin(), result.elements.end());
      cursor = result.value;
    }
    std::ranges::sort(keys);
    return keys;
  }

  TestSession session_;
  int page_count_ = 0;
};

TEST_F(KeyScanScenario, MergesTheStoreWithTheCache) {
  options_.settings.slice_cell_count = 3;
  start_session();
  Request creation;
  Request change;
  std::vector<std::string> expected;
  for (int index = 100; index < 200; ++index) {
    const std::string key = fmt::format("k{}{}", '\0', index);
    (index % 3 == 0 ? change : creation).append_element(key, "list", std::string(300, 'v'), 2);
    if (index % 5 == 0) {
      change.delete_record(key);
    } else if (index % 7 == 1 && index % 3 != 0) {
      creation.set_expiry(key, 1s);
    } else {
      expected.push_back(key);
    }
  }
  write_records(creation.set_field("j", "f", "1").set_field("l", "f", "1"));
  store_records();
  run_for(1s);
  write_records(change);
  for (const int limit : {1, 7, 1000}) {
    EXPECT_EQ(scan_keys("k", limit), expected) << limit;
  }
  wait_for_leader().stop_process(Failure::ProcessCrash);
  wait_for_leader();
  EXPECT_EQ(scan_keys("k", 7), expected);
}

TEST_F(KeyScanScenario, ListsAKeyThatFollowsTheFirstScan) {
  start_session();
  EXPECT_THAT(scan_keys("k"), ElementsAre());
  write_records(Request().set_field("k1", "f", "1"));
  EXPECT_THAT(scan_keys("k"), ElementsAre("k1"));
}

TEST_F(KeyScanScenario, WaitsForTheLockOfAnEvictedRecord) {
  options_.settings.cache_bytes = 1024;
  options_.settings.lock_timeout = 10s;
  start_session();
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  Request transaction;
  for (int index = 0; index < 20; ++index) {
    transaction.set_field(fmt::format("k{}", index), "f", "1");
  }
  write_records(transaction);
  store_records();
  const PendingReply reply = submit_request(session_, Request().scan_keys("k").set_timeout(60s));
  run_for(100ms);
  EXPECT_FALSE(reply->has_value());
  get_network().remove_filter(filter);
  wait_until(
      "the scan ends", [&] { return reply->has_value(); }, 60s);
  EXPECT_EQ(scan_keys("k").size(), 20);
}

TEST_F(KeyScanScenario, VisitsOneShardForATagAndHidesIdempotencyKeys) {
  start_session();
  write_records(Request().set_field("k{1}a", "f", "1").set_idempotency_key("order"));
  EXPECT_THAT(scan_keys("k{1}"), ElementsAre("k{1}a"));
  EXPECT_EQ(page_count_, 1);
  EXPECT_THAT(scan_keys("i"), ElementsAre());
  EXPECT_THAT(scan_keys("idempotency:v2:"), ElementsAre("idempotency:v2:order"));
}

TEST_F(KeyScanScenario, NamesTheCauseOfAnInvalidRequest) {
  start_session();
  const auto get_error = [&](const Request& request) {
    return execute_request(session_, request).status.message;
  };
  EXPECT_THAT(get_error(Request().scan_keys("k", "17")), HasSubstr("cursor=\"17\""));
  EXPECT_THAT(get_error(Request().scan_keys("k", "", 0)), HasSubstr("limit=0"));
  EXPECT_THAT(get_error(Request().scan_keys("k").get_record("k")), HasSubstr("only operation"));
  EXPECT_THAT(get_error(Request().scan_keys("k").set_idempotency_key("a")),
              HasSubstr("idempotency key"));
}

}  // namespace
}  // namespace tandemkv::simulator
