// Every node reads the stored cluster map, so an invalid one must stop none.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using InvalidMapScenario = ScenarioTest;

TEST_F(InvalidMapScenario, NodesServeWithTheirLastMap) {
  options_.has_admin_service = true;
  start_cluster();
  write_value("owner", "player");
  Node& node = wait_for_leader().get_node();
  const ClusterMap map = node.get_cluster_map();
  SessionId session = SessionId{1} << 40;
  for (const std::string& layout :
       {std::string("\xFF"),
        encode_to_string(map.version + 1, Placement(), map.evacuations, map.moves)}) {
    const auto reply = std::make_shared<std::optional<Reply>>();
    wait_for_leader().get_process().post_event([&] {
      node.get_client().submit_metadata_request(
          ++session, 1,
          Request()
              .set_field("cluster_map/1", "layout", layout)
              .set_integer("cluster_map/1", "version", 100),
          [reply](Reply result) { *reply = std::move(result); });
    });
    ASSERT_EQ(wait_for_reply(reply).status.message, "");
    run_for(5s);

    EXPECT_TRUE(node.get_cluster_map() == map);
    EXPECT_EQ(read_value("owner"), "player");
  }
}

}  // namespace
}  // namespace tandemkv::simulator
