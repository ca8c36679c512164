#include "shard/write_intents.h"

#include <gtest/gtest.h>

#include <array>

namespace tandemkv {
namespace {

TEST(WriteIntentsTest, BlocksReadOnlyPreparesOfRecordForShortTime) {
  const std::array write = {Operation{OperationKind::Set, "key"}};
  const std::array read = {Operation{OperationKind::Get, "key"}};
  const std::array other_read = {Operation{OperationKind::Get, "other"}};
  const Instant now{std::chrono::seconds(1)};
  WriteIntents intents;
  intents.add_intents(read, now);
  EXPECT_FALSE(intents.blocks_prepare(read, now));

  intents.add_intents(write, now);
  EXPECT_TRUE(intents.blocks_prepare(read, now));
  EXPECT_FALSE(intents.blocks_prepare(write, now));
  EXPECT_FALSE(intents.blocks_prepare(other_read, now));
  EXPECT_FALSE(intents.blocks_prepare(read, now + std::chrono::seconds(1)));
}

}  // namespace
}  // namespace tandemkv
