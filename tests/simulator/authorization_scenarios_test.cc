// What each role can change with requests that no client library sends.

#include "shard/request/request_authorization.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

constexpr Rights reader_rights{.is_client = false, .is_operator = false, .is_peer = false};
constexpr Rights client_rights{.is_operator = false, .is_peer = false, .is_reader = false};
constexpr Rights operator_rights{.is_peer = false};

std::vector<RequestKind> list_request_kinds() {
  std::vector<RequestKind> kinds;
  for (int kind = 1; kind <= to_integer(RequestKind::ReadTime); ++kind) {
    kinds.push_back(static_cast<RequestKind>(kind));
  }
  return kinds;
}

std::vector<Operation> list_operations(std::string_view key) {
  std::vector<Operation> operations;
  for (int number = 0; number <= UINT8_MAX; ++number) {
    const auto kind = static_cast<OperationKind>(number);
    if (get_traits(kind).role != OperationTraits::Role::Unknown) {
      operations.push_back({kind, key, "coins", "7", 1});
      operations.push_back({kind, key, "new", "7", 1});
    }
  }
  return operations;
}

class AuthorizationScenario : public ScenarioTest, public testing::WithParamInterface<Rights> {
 protected:
  void start_with_connection() {
    options_.shard_count = 2;
    start_cluster();
    const TestSession session = open_session();
    session_ = {session.client, session.client->open_unrecorded_session()};
    const FilterId filter = filter_messages<ClientRequest>(
        FilterAction::Drop, [this](const Envelope& envelope, const ClientRequest& request) {
          if (request.kind == RequestKind::StrongWrite && request.shard == first_shard) {
            connection_ = envelope.connection;
            last_request_ = {.tag = UINT64_MAX,
                             .term = request.term,
                             .epoch = request.epoch,
                             .timeout_ms = 1000,
                             .id = {{request.id.client.creation_time_us, 1}}};
          }
          return false;
        });
    reset_record();
    get_network().remove_filter(filter);
  }
  void reset_record() {
    ASSERT_TRUE(execute_request(session_, Request().delete_record(get_key()).set_integer(
                                              get_key(), "coins", 100))
                    .is_ok());
  }
  std::vector<OperationResult> read_record() {
    return execute_request(session_, Request().get_record(get_key()).get_expiry(get_key())).results;
  }
  void send_request(const ClientRequest& request) {
    SimulatedNode& leader = wait_for_leader();
    leader.get_process().post_event([this, &leader, bytes = encode_to_string(request)] {
      EXPECT_TRUE(leader.get_node().get_worker().add_request(connection_, GetParam(), bytes));
    });
    run_for(1ms);
  }
  // A prepare is followed by its decision.
  void send_operations(RequestKind kind, const Request& operations) {
    last_request_.watermark = ++last_request_.id.sequence;
    ClientRequest request = last_request_;
    request.kind = kind;
    request.operations = operations.get_encoded_operations();
    if (kind >= RequestKind::Prepare) {
      request.transactions = {{second_shard, request.id}};
    }
    send_request(request);
    if (kind == RequestKind::Prepare) {
      request.kind = RequestKind::CommitTransaction;
      send_request(request);
    }
  }

  TestSession session_;
  ConnectionId connection_ = ConnectionId::None;
  ClientRequest last_request_;
};

TEST_P(AuthorizationScenario, OnlyWritesOfWritersChangeRecord) {
  start_with_connection();
  const std::vector<OperationResult> initial_results = read_record();
  const std::string key = get_key();
  int change_count = 0;
  for (const RequestKind kind : list_request_kinds()) {
    // A writer's witness record would be replayed at an arbitrary later time.
    if (kind == RequestKind::Witness && GetParam().is_client) {
      continue;
    }
    for (const Operation& operation : list_operations(key)) {
      for (const bool has_preview : {false, true}) {
        Request request;
        if (has_preview) {
          request.add_operation({OperationKind::Preview, key});
        }
        send_operations(kind, request.add_operation(operation));
        if (read_record() != initial_results) {
          EXPECT_TRUE(GetParam().is_client && !has_preview && operation.is_mutation() &&
                      (kind == RequestKind::CausalWrite || kind == RequestKind::StrongWrite ||
                       kind == RequestKind::Prepare))
              << fmt::format("kind={} operation={} has_preview={}", kind, operation.kind,
                             has_preview);
          ++change_count;
          reset_record();
        }
      }
    }
  }
  EXPECT_EQ(change_count > 0, GetParam().is_client);
}

INSTANTIATE_TEST_SUITE_P(Roles, AuthorizationScenario,
                         testing::Values(reader_rights, client_rights, operator_rights, Rights{}));

// Unlike the scenario, this needs no valid arguments, so it also covers the operations on ranges.
TEST(AuthorizationTest, RefusesEveryMutationOfReaderOutsidePreviewedRead) {
  const ClusterConfig config;
  for (const RequestKind kind : list_request_kinds()) {
    const bool is_read = kind == RequestKind::CausalRead || kind == RequestKind::StrongRead;
    for (const Operation& operation : list_operations("key")) {
      const std::vector<Operation> preview{{OperationKind::Preview, "key"}, operation};
      const auto is_permitted = [&](Operations operations, Rights rights) {
        return authorize_request({.kind = kind}, operations, rights, config).is_ok();
      };
      EXPECT_TRUE(is_permitted({&operation, 1}, client_rights));
      if (has_operations(kind) && operation.is_mutation()) {
        EXPECT_FALSE(is_permitted({&operation, 1}, reader_rights));
        EXPECT_EQ(is_permitted(preview, reader_rights), is_read);
      }
    }
  }
}

TEST(AuthorizationTest, OnlyNodesWriteToMetadataShard) {
  const ClusterConfig config;
  const Operation write{OperationKind::Set, "key"};
  const auto is_permitted = [&](RequestKind kind, Operations operations, Rights rights) {
    return authorize_request({.kind = kind, .shard = config.get_metadata_shard()}, operations,
                             rights, config)
        .is_ok();
  };
  EXPECT_FALSE(is_permitted(RequestKind::StrongRead, {}, reader_rights));
  EXPECT_FALSE(is_permitted(RequestKind::StrongRead, {}, client_rights));
  EXPECT_TRUE(is_permitted(RequestKind::StrongRead, {}, operator_rights));
  EXPECT_FALSE(is_permitted(RequestKind::StrongWrite, {&write, 1}, operator_rights));
  EXPECT_TRUE(is_permitted(RequestKind::StrongWrite, {&write, 1}, Rights{}));
}

}  // namespace
}  // namespace tandemkv::simulator
