#include "shard/state/entry_buffer.h"

#include <gtest/gtest.h>

namespace tandemkv {
namespace {

TEST(EntryBufferTest, CountsChunkOnceWhenResultDeletionsSeparateItsEntries) {
  std::size_t log_bytes = 0;
  Log log(log_bytes);
  CacheAccount account;
  EntryBuffer buffer(account);
  for (LogIndex index = 1; index <= 1000; ++index) {
    log.append_entry(Term{1}, std::string(400, 'x'));
    buffer.append_run(log.share_run(index, index));
    buffer.append_effects("deletion");
  }

  EXPECT_GT(account.buffer_bytes, log_bytes);
  EXPECT_LT(account.buffer_bytes, 2 * log_bytes);
}

}  // namespace
}  // namespace tandemkv
