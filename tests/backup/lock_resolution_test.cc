#include "backup/lock_resolution.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/record_exporter.h"
#include "data/additions.h"
#include "data/stored_outcome.h"
#include "store/store_keys.h"
#include "worker/frozen_shard.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr ShardId key_shard{0};
constexpr ShardId item_shard{1};
constexpr TransactionId key_part{key_shard, {{1, 1}, 1}};
constexpr TransactionId item_part{item_shard, {{2, 2}, 1}};

std::string encode_key_effects(std::string_view outcome) {
  const std::string cell_name = field_cell_tag + std::string(outcome_field);
  return encode_to_string(
      Effect{make_idempotency_record_key("order"), cell_name, bytes_value_tag + std::string("1")},
      Effect{"", cell_name, bytes_value_tag + std::string(outcome)});
}

// Only the key's part of a parallel transaction has voted.
std::map<ShardId, TransactionsReply> make_cut() {
  return {{key_shard,
           {.prepared_parts = {{key_part, encode_key_effects("own")}},
            .committed = {key_part},
            .part_lists = {{key_part, {item_part}, true}}}}};
}

// Returns a shard that has replayed item_part with outcome after the expiry of its client (D7).
TransactionsReply replay_part_of_expired_client(RequestKind kind, ErrorCode outcome) {
  const RequestId id = item_part.request;
  std::string operations;
  append_operation(operations, {OperationKind::DeleteRecord, "item"});
  const std::string request =
      encode_to_string(ClientRequest{.kind = kind, .operations = operations, .id = id});
  const bool is_prepare = kind == RequestKind::Prepare;
  FrozenShard frozen{item_shard};
  ControlState& state = frozen.control_state;
  state.apply_entry({.id = {id.client, id.sequence + 1}}, 1);
  state.apply_entry({.kind = EntryKind::UnreplayedRequest,
                     .detail = encode_to_string(UnreplayedRequest{request})},
                    2);
  state.apply_entry(
      {.kind = EntryKind::ExpireClients, .detail = encode_to_string(ClientExpiryDetail{1})}, 3);
  state.apply_entry(
      {.kind = is_prepare ? EntryKind::Prepare : EntryKind::StrongWrite,
       .id = id,
       .outcome = outcome,
       .detail = is_prepare ? encode_to_string(PrepareDetail{key_part, "", "", {key_part}})
                            : encode_to_string(StrongWriteDetail{.participants = {key_shard}})},
      4);
  EXPECT_NE(state.find_kept_result(id), nullptr);
  return frozen.get_transactions();
}

TEST(LockResolutionTest, TakesNoKeptFailureForASuccess) {
  for (const RequestKind kind : {RequestKind::StrongWrite, RequestKind::Prepare}) {
    for (const ErrorCode outcome : {ErrorCode::Ok, ErrorCode::ConditionFailed}) {
      std::map<ShardId, TransactionsReply> cut = make_cut();
      cut[item_shard] = replay_part_of_expired_client(kind, outcome);

      EXPECT_EQ(list_committed_effects(cut).empty(), outcome != ErrorCode::Ok);
    }
  }
}

TEST(LockResolutionTest, StoresKeptLeadingFailureUnderKeyAndAppliesNothingElse) {
  const std::string fingerprint = encode_to_string(std::uint64_t{7});
  const Effect deadline{{}, deadline_cell_name, "b9"};
  std::map<ShardId, TransactionsReply> cut = make_cut();
  cut[key_shard].prepared_parts[0].effects =
      encode_key_effects(fingerprint + "own") +
      encode_to_string(deadline, Effect{"player", "fitem", "bsword"});
  FrozenShard frozen{item_shard};
  frozen.control_state.apply_entry(
      {.kind = EntryKind::Prepare,
       .id = item_part.request,
       .outcome = ErrorCode::ConditionFailed,
       .detail = encode_to_string(PrepareDetail{
           .transaction = key_part, .other_parts = {key_part}, .shared_outcome = "failure"})},
      1);
  ASSERT_TRUE(decode_fields(encode_to_string(frozen.get_transactions()), cut[item_shard]));

  EXPECT_THAT(list_committed_effects(cut),
              ElementsAre(Pair(key_shard,
                               encode_to_string(Effect{make_idempotency_record_key("order"),
                                                       field_cell_tag + std::string(outcome_field),
                                                       bytes_value_tag + fingerprint + "failure"},
                                                deadline))));
}

TEST(LockResolutionTest, AbortsParallelTransactionThatLacksVote) {
  EXPECT_THAT(list_committed_effects(make_cut()), IsEmpty());
}

TEST(LockResolutionTest, CommitsUndecidedTransactionWithAllVotesAndStoresItsOutcome) {
  std::map<ShardId, TransactionsReply> cut = make_cut();
  cut[item_shard] = {.prepared_parts = {{key_part, "item effects"}},
                     .committed = {item_part},
                     .part_lists = {{key_part, {key_part}}},
                     .shared_outcomes = {{item_part, ", sword"}}};
  const std::string outcome = "own, sword";
  EXPECT_THAT(list_committed_effects(cut), ElementsAre(Pair(key_shard, encode_key_effects(outcome)),
                                                       Pair(item_shard, "item effects")));
}

TEST(LockResolutionTest, ExportsSumOfStoredValueAndAllCommittedAdditions) {
  std::vector<std::string> fields;
  RecordExporter exporter([&](const Operation& operation) {
    if (operation.kind == OperationKind::Set) {
      fields.push_back(fmt::format("{}.{}={}", operation.key, operation.field, operation.value));
    }
    return Status();
  });
  const Request additions = Request()
                                .add_to_field("bank", "coins", 1)
                                .add_to_field("bank", "coins", -20)
                                .add_to_field("bank", "bonds", 3)
                                .add_to_field("vault", "coins", 4);
  for (const Operation& addition : additions.get_operations()) {
    ByteBuffer effects;
    append_addition(effects, addition);
    exporter.add_effects(effects.get_view(), "");
  }
  std::string store_key;
  append_record_prefix(store_key, get_generation_prefix(item_shard, 0), "bank");

  ASSERT_TRUE(
      exporter.add_pairs(encode_to_string(StorePair{store_key + "fcoins", "b100"})).is_ok());
  ASSERT_TRUE(exporter.finish_shard().is_ok());

  EXPECT_THAT(fields, ElementsAre("bank.bonds=3", "bank.coins=81", "vault.coins=4"));
}

}  // namespace
}  // namespace tandemkv
