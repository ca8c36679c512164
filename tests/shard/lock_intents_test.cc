#include "shard/locks/lock_intents.h"

#include <gtest/gtest.h>

#include <array>

namespace tandemkv {
namespace {

const std::array write = {Operation{OperationKind::Set, "key"}};
const std::array read = {Operation{OperationKind::Get, "key"}};
const ClientRequest queued_prepare{.kind = RequestKind::Prepare, .waits_for_lock = true};
constexpr Instant now{std::chrono::seconds(1)};

TEST(LockIntentsTest, QueuedWriterBlocksReadOnlyPreparesOfRecordForShortTime) {
  const std::array other_read = {Operation{OperationKind::Get, "other"}};
  LockIntents intents;
  intents.add_waiter(queued_prepare, read, now);
  EXPECT_FALSE(intents.blocks_prepare(queued_prepare, read, now));

  intents.add_waiter(queued_prepare, write, now);
  EXPECT_TRUE(intents.blocks_prepare(queued_prepare, read, now));
  EXPECT_FALSE(intents.blocks_prepare(queued_prepare, write, now));
  EXPECT_FALSE(intents.blocks_prepare(queued_prepare, other_read, now));
  EXPECT_FALSE(intents.blocks_prepare(queued_prepare, read, now + std::chrono::seconds(1)));
}

TEST(LockIntentsTest, AnyWaiterBlocksParallelPreparesForShortTime) {
  const ClientRequest parallel_prepare{.kind = RequestKind::Prepare,
                                       .transactions = std::vector<TransactionId>(2)};
  LockIntents intents;
  intents.add_waiter({.kind = RequestKind::CausalRead}, read, now);
  EXPECT_TRUE(intents.blocks_prepare(parallel_prepare, write, now));
  EXPECT_FALSE(intents.blocks_prepare(parallel_prepare, write, now + std::chrono::seconds(1)));
}

}  // namespace
}  // namespace tandemkv
