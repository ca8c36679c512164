#include "backup/lock_resolution.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/record_exporter.h"
#include "data/additions.h"
#include "data/stored_outcome.h"
#include "store/store_keys.h"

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
