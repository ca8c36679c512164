#include "shard/request/request_validation.h"

#include <gmock/gmock.h>

#include "common/keys.h"

namespace tandemkv {
namespace {

TEST(RequestValidationTest, RefusesStrongWriteThatWouldBeReplayedAsPrepare) {
  std::vector<Operation> operations;
  const ClientRequest request{.kind = RequestKind::StrongWrite, .transactions = {TransactionId{}}};
  EXPECT_THAT(validate_request(request, {}, ShardTable(1), operations).message,
              testing::HasSubstr("the transaction of a request"));
}

TEST(RequestValidationTest, AcceptsSuccessorOfHighestAcceptedCounterOneMillisecondLater) {
  constexpr std::int64_t wall_time_ms = 1'800'000'000'000;
  for (const auto make_request : {
           +[](std::uint64_t value) { return ClientRequest{.epoch = Epoch{value}}; },
           +[](std::uint64_t value) {
             return ClientRequest{.id = {{value, 1}, 1}};
           },
       }) {
    std::uint64_t highest = 0;
    for (int bit = 63; bit >= 0; --bit) {
      const std::uint64_t value = highest | std::uint64_t{1} << bit;
      highest = check_request_counters(make_request(value), wall_time_ms).is_ok() ? value : highest;
    }
    EXPECT_TRUE(check_request_counters(make_request(highest + 1), wall_time_ms + 1).is_ok());
    // Another node may have executed the request, so a wrong clock gives no final verdict.
    EXPECT_EQ(check_request_counters(make_request(highest), -1).code, ErrorCode::Overloaded);
    EXPECT_EQ(check_request_counters(make_request(UINT64_MAX), wall_time_ms).code,
              ErrorCode::InvalidArgument);
  }
}

TEST(RequestValidationTest, AcceptsOnlyDistinctOtherShardsAsParticipants) {
  const Request read = Request().get_field("key", "field");
  ClusterConfig config;
  config.shard_count = 4;
  const ShardId shard = get_key_shard("key", config.shard_count);
  const ShardId other{(to_integer(shard) + 1) % config.shard_count};
  std::vector<Operation> operations;
  const auto is_valid = [&](RequestKind kind, std::vector<ShardId> participants) {
    return validate_request({.kind = kind,
                             .shard = shard,
                             .operations = read.get_encoded_operations(),
                             .participants = std::move(participants)},
                            config, ShardTable(config.shard_count), operations)
        .is_ok();
  };
  for (const RequestKind kind : {RequestKind::StrongWrite, RequestKind::Witness}) {
    EXPECT_TRUE(is_valid(kind, {other}));
    EXPECT_FALSE(is_valid(kind, {other, other}));
    EXPECT_FALSE(is_valid(kind, {shard}));
    EXPECT_FALSE(is_valid(kind, {config.get_metadata_shard()}));
  }
}

TEST(RequestValidationTest, AcceptsMovedKeyAtParentAndChildAsParticipant) {
  const Request read = Request().get_field("key", "field");
  ClusterConfig config;
  config.shard_count = 2;
  ShardTable shards(config.shard_count);
  const ShardId parent = shards.get_key_shard("key");
  const ShardId other{1 - to_integer(parent)};
  const ShardId child = shards.add_split(get_key_hash("key")).value();
  std::vector<Operation> operations;
  const auto is_valid = [&](ShardId shard, std::vector<ShardId> participants) {
    return validate_request({.kind = RequestKind::StrongWrite,
                             .shard = shard,
                             .operations = read.get_encoded_operations(),
                             .participants = std::move(participants)},
                            config, shards, operations)
        .is_ok();
  };
  EXPECT_TRUE(is_valid(child, {parent, other}));
  EXPECT_TRUE(is_valid(parent, {child}));  // A retry must reach the stored result (R3).
  EXPECT_FALSE(is_valid(other, {}));
  EXPECT_FALSE(is_valid(child, {shards.get_metadata_shard()}));
  EXPECT_FALSE(is_valid(child, {get_successor(child)}));
}

TEST(RequestValidationTest, LimitsTheTransactionsOfARequest) {
  ClusterConfig config;
  config.shard_count = 1;
  std::vector<Operation> operations;
  for (const RequestKind kind :
       {RequestKind::ConfirmRelease, RequestKind::DiscardResults, RequestKind::Cancel}) {
    ClientRequest request{.kind = kind};
    request.transactions.resize(max_transaction_id_count);
    EXPECT_TRUE(
        validate_request(request, config, ShardTable(config.shard_count), operations).is_ok());
    request.transactions.emplace_back();
    EXPECT_FALSE(
        validate_request(request, config, ShardTable(config.shard_count), operations).is_ok());
  }
}

TEST(RequestValidationTest, ReaderRaisesEpochOnlyAsFarAsTokensStayValid) {
  constexpr std::int64_t wall_time_ms = 1'800'000'000'000;
  const Epoch limit = get_max_untrusted_epoch(wall_time_ms);
  const ClientRequest request{.epoch = get_successor(limit)};
  EXPECT_TRUE(check_request_counters({.epoch = limit}, wall_time_ms, Epoch{5}).is_ok());
  EXPECT_FALSE(check_request_counters(request, wall_time_ms, Epoch{5}).is_ok());
  EXPECT_TRUE(check_request_counters(request, wall_time_ms, request.epoch).is_ok());
}

}  // namespace
}  // namespace tandemkv
