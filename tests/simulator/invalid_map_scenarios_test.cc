// Every node reads the stored cluster map, so none may store an invalid one, or stop at it.

#include "cluster/map_record.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class InvalidMapScenario : public ScenarioTest {
 protected:
  void start_with_map() {
    options_.has_admin_service = true;
    start_cluster();
    write_value("owner", "player");
    map_ = wait_for_leader().get_node().get_cluster_map();
  }
  [[nodiscard]] std::vector<Request> list_invalid_layouts() const {
    std::vector<Request> requests;
    for (const std::string& layout :
         {std::string("\xFF"),
          encode_to_string(map_.version + 1, Placement(), map_.evacuations, map_.moves)}) {
      requests.push_back(
          Request().set_field(map_key, "layout", layout).set_integer(map_key, "version", 100));
    }
    return requests;
  }
  Reply write_metadata(const Request& request) {
    const auto reply = std::make_shared<std::optional<Reply>>();
    SimulatedNode& node = wait_for_leader();
    node.get_process().post_event([&] {
      node.get_node().get_client().submit_metadata_request(
          ++session_, 1, request, [reply](Reply result) { *reply = std::move(result); });
    });
    return wait_for_reply(reply);
  }

  ClusterMap map_;
  SessionId session_ = SessionId{1} << 40;
};

TEST_F(InvalidMapScenario, NodesRefuseWriteThatWouldBlockLaterChanges) {
  start_with_map();
  ClusterMap next_map = map_;
  ++next_map.version;
  const Request change =
      Request()
          .set_field(map_key, "layout", encode_to_string(MapLayout{next_map}))
          .set_integer(map_key, "version", static_cast<std::int64_t>(next_map.version));
  std::vector<Request> requests = list_invalid_layouts();
  requests.insert(requests.end(),
                  {Request().set_integer(map_key, "version", 100), Request().delete_record(map_key),
                   Request().set_field(map_key, "command_count", "text"),
                   Request(change).set_integer(map_key, "version", 100),
                   Request(change).set_field(map_key, "full_nodes", "\xFF"),
                   Request(change).set_integer(map_key, "nodes_version", 100)});
  for (const Request& request : requests) {
    EXPECT_EQ(write_metadata(request).status.code, ErrorCode::InvalidArgument);
  }
  EXPECT_EQ(write_metadata(change).status.message, "");
}

TEST_F(InvalidMapScenario, NodesServeWithTheirLastMap) {
  start_with_map();
  // These writes skip the validation, as at a leader of release 0.4.0.
  SimulatedNode& leader = wait_for_leader(map_.get_metadata_shard());
  filter_messages<ClientRequest>(FilterAction::Drop, [&leader](const Envelope& envelope,
                                                               const ClientRequest& request) {
    if (request.kind != RequestKind::StrongWrite ||
        request.operations.find(map_key) == std::string_view::npos) {
      return false;
    }
    leader.get_process().post_event([&leader, connection = envelope.connection,
                                     bytes = encode_to_string(request)] {
      ClientRequest copy;
      Decoder{bytes}(copy);
      leader.find_replica(copy.shard)
          ->handle_request(connection, copy, bytes, decode_unchecked_operations(copy.operations));
    });
    return true;
  });
  for (const Request& request : list_invalid_layouts()) {
    ASSERT_EQ(write_metadata(request).status.message, "");
    run_for(5s);

    EXPECT_TRUE(wait_for_leader().get_node().get_cluster_map() == map_);
    EXPECT_EQ(read_value("owner"), "player");
  }
}

}  // namespace
}  // namespace tandemkv::simulator
