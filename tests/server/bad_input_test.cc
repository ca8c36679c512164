#include <random>

#include "tests/server/raw_connection.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;

class BadInputTest : public testing::Test {
 protected:
  BadInputTest() {
    EXPECT_TRUE(session.execute_request(Request().set_field("key", "field", "original")).is_ok());
  }

  void TearDown() override {
    ASSERT_TRUE(cluster.is_running(NodeId{1}));
    const Reply reply = session.execute_request(Request().get_record("key"));
    ASSERT_EQ(reply.status.message, "");
    EXPECT_THAT(reply.results[0].fields,
                testing::ElementsAre(Field{.name = "field", .value = "original"}));
  }

  // Returns a write that the node would execute if operations were valid. It views operations.
  ClientRequest make_write(RawConnection& connection, const std::string& operations) {
    connection.send_message(connection.make_hello());
    connection.send_message(ShardLookup{});
    ShardInfo info;
    EXPECT_TRUE(connection.receive_message(info));
    return {.kind = RequestKind::StrongWrite,
            .term = info.term,
            .timeout_ms = 10000,
            .operations = operations,
            .id = {{info.client_floor.creation_time_us + 1, ++client_count}, 1}};
  }

  TestCluster cluster{{.node_count = 1, .shard_count = 1}};
  Client client = cluster.open_client();
  Session session = client.open_session();
  std::uint64_t client_count = 0;
};

TEST_F(BadInputTest, ClosesAConnectionThatDoesNotStartWithHello) {
  for (const std::string& bytes :
       {std::string("GET / HTTP/1.1\r\n\r\n"), std::string("*1\r\n$4\r\nPING\r\n"), make_frame(""),
        make_frame("\x05\x01"), std::string(4, '\xff')}) {
    RawConnection connection(cluster);
    connection.send_bytes(bytes);
    EXPECT_TRUE(connection.wait_until_closed()) << testing::PrintToString(bytes);
  }
}

TEST_F(BadInputTest, NamesBothVersionsWhenItRefusesAHello) {
  RawConnection connection(cluster);
  Hello hello = connection.make_hello();
  hello.version = 9999;
  connection.send_message(hello);
  Refusal refusal;
  ASSERT_TRUE(connection.receive_message(refusal));
  EXPECT_THAT(refusal.message, HasSubstr("9999"));
  EXPECT_THAT(refusal.message, HasSubstr(fmt::format("version {}", wire_version)));
}

TEST_F(BadInputTest, ClosesAConnectionAtAMalformedOrOversizedFrame) {
  const std::string oversized_header =
      make_frame(std::string(max_client_frame_bytes + 1, 'x')).substr(0, frame_header_bytes);
  for (const std::string& bytes :
       {make_frame(""), make_frame("\xee"), make_frame("\x05\x04"), oversized_header}) {
    RawConnection connection(cluster);
    connection.send_message(connection.make_hello());
    connection.send_bytes(bytes);
    EXPECT_TRUE(connection.wait_until_closed()) << testing::PrintToString(bytes);
  }
}

TEST_F(BadInputTest, AppliesNoPartOfARequestWithAnInvalidOperation) {
  const auto encode_after_valid_write = [](const Operation& operation) {
    return Request()
        .set_field("key", "field", "partial")
        .add_operation(operation)
        .get_encoded_operations();
  };
  const auto send_write = [&](const std::string& operations) {
    RawConnection connection(cluster);
    connection.send_message(make_write(connection, operations));
    ClientReply reply;
    EXPECT_TRUE(connection.receive_message(reply));
    return reply.kind;
  };
  const std::string excess(max_value_bytes + 1, 'x');
  const std::string_view long_key(excess.data(), max_key_bytes + 1);
  const std::string_view long_field(excess.data(), max_field_bytes + 1);
  const std::string valid = encode_after_valid_write({OperationKind::Set, "key", "other", "value"});
  for (const std::string& operations :
       {encode_after_valid_write({OperationKind::Set, long_key, "other", "value"}),
        encode_after_valid_write({OperationKind::Set, "key", long_field, "value"}),
        encode_after_valid_write({OperationKind::Set, "key", "other", excess}),
        encode_after_valid_write({OperationKind{99}, "key", "other"}),
        valid.substr(0, valid.size() - 2)}) {
    EXPECT_EQ(send_write(operations), ReplyKind::Invalid);
  }
  EXPECT_EQ(send_write(Request().set_field("control", "field", "").get_encoded_operations()),
            ReplyKind::Committed);
}

TEST_F(BadInputTest, RefusesCountersThatLeaveNoRoomForOtherClients) {
  const std::string operations = Request().set_field("key", "field", "").get_encoded_operations();
  const auto expect_refusal = [&](const char* name, const auto& change_request) {
    RawConnection connection(cluster);
    ClientRequest request = make_write(connection, operations);
    change_request(request);
    connection.send_message(request);
    ClientReply reply;
    ASSERT_TRUE(connection.receive_message(reply));
    EXPECT_EQ(reply.kind, ReplyKind::Invalid) << name;
    EXPECT_THAT(std::string(reply.result), HasSubstr(name));
  };
  for (const std::uint64_t value : {UINT64_MAX, std::uint64_t{1} << 62}) {
    expect_refusal("epoch", [&](auto& request) { request.epoch = Epoch{value >> 14}; });
    expect_refusal("client id", [&](auto& request) { request.id.client.creation_time_us = value; });
    expect_refusal("client id", [&](auto& request) {
      request.kind = RequestKind::Prepare;
      request.transactions = {{.request = {{value, 1}, 1}}};
    });
  }
  expect_refusal("sequence", [](auto& request) { request.id.sequence = UINT64_MAX; });
  expect_refusal("watermark", [](auto& request) { request.watermark = UINT64_MAX; });
}

TEST_F(BadInputTest, SurvivesTruncatedAndRandomlyChangedRequests) {
  const std::string operations = Request()
                                     .increment_field("other record", "count", 1)
                                     .append_element("other record", "list", "element", 3)
                                     .get_encoded_operations();
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    RawConnection connection(cluster);
    ByteBuffer frame;
    append_frame(frame, make_write(connection, operations));
    frame.get_data()[random() % frame.get_size()] = static_cast<char>(random());
    connection.send_bytes(frame.get_view().substr(0, round % 4 == 0 ? round % 50 : 1000));
    connection.finish_sending();
  }
}

TEST(LargeValueTest, LargestValueSurvivesACrashOfAllNodes) {
  TestCluster cluster;
  std::string value(max_value_bytes, '\0');
  std::generate(value.begin(), value.end(), std::mt19937(1));
  Client client = cluster.open_client();
  Session session = client.open_session();
  ASSERT_EQ(session.execute_request(Request().set_field("key", "save", value)).status.message, "");
  EXPECT_EQ(session.execute_request(Request().set_field("key", "save", value + "x")).status.code,
            ErrorCode::InvalidArgument);
  cluster.kill_all_nodes();
  cluster.start_all_nodes();
  const Reply reply = session.execute_request(Request().get_field("key", "save"));
  ASSERT_EQ(reply.status.message, "");
  EXPECT_TRUE(reply.results[0].value == value);
}

}  // namespace
}  // namespace tandemkv
