#include "raft/append_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tandemkv {
namespace {

using testing::ElementsAre;

std::vector<LogIndex> take_indexes(AppendStream& stream, StreamReply reply) {
  std::vector<AppendReply> replies;
  stream.take_replies(reply, replies);
  std::vector<LogIndex> indexes;
  indexes.reserve(replies.size());
  for (const AppendReply& confirmed : replies) {
    indexes.push_back(confirmed.index);
  }
  return indexes;
}

TEST(AppendStreamTest, ConfirmsOnlyTheNamedAppendsAndEachOnce) {
  AppendStream stream(0);
  const std::uint64_t first = stream.add_append({}, 10);
  for (const LogIndex index : {11, 12, 13}) {
    stream.add_append({}, index);
  }
  EXPECT_THAT(take_indexes(stream, {first + 1, 2}), ElementsAre(11, 12));
  EXPECT_THAT(take_indexes(stream, {first + 1, 2}), ElementsAre());
  EXPECT_THAT(take_indexes(stream, {first + 3, 1}), ElementsAre(13));
}

TEST(AppendStreamTest, IgnoresRepliesToAnEarlierConnectionOrProcess) {
  AppendStream stream(1 << 20);
  const std::uint64_t old_sequence = stream.add_append({}, 1);
  stream.discard_replies();
  const std::uint64_t sequence = stream.add_append({}, 2);
  EXPECT_THAT(take_indexes(stream, {old_sequence, 1}), ElementsAre());
  for (const std::uint64_t other_bits : {1 << 19, 1 << 21}) {
    EXPECT_THAT(take_indexes(stream, {AppendStream(other_bits).add_append({}, 1), 1}),
                ElementsAre());
  }
  EXPECT_THAT(take_indexes(stream, {sequence, 1}), ElementsAre(2));
}

TEST(AppendStreamTest, AsksForSeparateRepliesWhileFull) {
  AppendStream stream(0);
  const std::uint64_t first = stream.add_append({}, 1);
  for (std::size_t count = 1; count < AppendStream::max_reply_count; ++count) {
    ASSERT_NE(stream.add_append({}, 1), 0);
  }
  EXPECT_EQ(stream.add_append({}, 1), 0);
  take_indexes(stream, {first, 1});
  EXPECT_NE(stream.add_append({}, 1), 0);
}

}  // namespace
}  // namespace tandemkv
