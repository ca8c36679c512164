// D1: a sole replica cannot be rebuilt, so it removes the expired records that it can read.

#include "store/store_keys.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class DamagedExpiryScenario : public ScenarioTest {
 protected:
  static constexpr std::size_t record_count = 20;

  // Afterwards the records are only in the store, and expire in 8 s.
  void store_records() {
    options_.replica_count = 1;
    options_.settings.checkpoint_interval = 4s;
    start_cluster();
    Request request;
    for (std::size_t index = 0; index < record_count; ++index) {
      const std::string key = "offer:" + std::to_string(100 + index);
      request.set_field(key, "price", "30").set_expiry(key, 10s);
    }
    ASSERT_EQ(execute_request(open_session(), request).status.message, "");
    node_ = &wait_for_leader();
    prefix_ = node_->get_state(first_shard).get_cache().get_generation_prefix();
    node_->request_checkpoint();
    run_for(2s);
    node_->stop_process(Failure::ProcessCrash);
    node_->start_process();
  }

  std::uint64_t count_expiries_after_damage(const std::string& key) {
    node_->get_storage().damage_key(key);
    run_for(20s);
    EXPECT_EQ(node_->get_raft_state(first_shard).get_condition(), CellCondition::Unreadable);
    const std::uint64_t count = node_->get_counters().expired_records;
    node_->get_storage().clear_damage();
    return count;
  }

  SimulatedNode* node_ = nullptr;
  std::string prefix_;
};

TEST_F(DamagedExpiryScenario, RemovesRecordsBehindAnUnreadablePartOfTheIndex) {
  store_records();
  const std::string key = node_->get_storage().list_keys(prefix_ + expiry_section).at(4);
  EXPECT_EQ(count_expiries_after_damage(key), record_count - 5);
}

TEST_F(DamagedExpiryScenario, RemovesAllButAnUnreadableRecord) {
  store_records();
  const std::string key = node_->get_storage().list_keys(prefix_).at(0);
  EXPECT_EQ(count_expiries_after_damage(key), record_count - 1);
}

}  // namespace
}  // namespace tandemkv::simulator
