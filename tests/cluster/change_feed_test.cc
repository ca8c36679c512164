#include "cluster/change_feed.h"

#include <gmock/gmock.h>

#include <array>
#include <string>

#include "wire/codec.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;

// What a replica answers to a query for the entry at disputed_index.
enum class Answer : std::uint8_t { Unreachable, Overloaded, Withheld, Gap, Write };

constexpr LogIndex disputed_index = 5;
constexpr int replica_count = 3;
constexpr int max_event_round = 8;

// A replica gives first_answer before event_round, and last_answer from then on.
struct ReplicaTimeline {
  Answer first_answer = Answer::Withheld;
  int event_round = 0;
  Answer last_answer = Answer::Gap;
};
using Timelines = std::array<ReplicaTimeline, replica_count>;

std::string make_page(ChangeCursor cursor, Answer answer, NodeId leader) {
  ChangePage page;
  ByteBuffer writes;
  ShardProgress progress{std::move(cursor), {}, leader, disputed_index, disputed_index};
  if (answer == Answer::Withheld) {
    page.withheld_shards.push_back(progress.cursor.shard);
    return encode_to_string(page);
  }
  if (progress.cursor.next_index == disputed_index && answer == Answer::Gap) {
    progress.gap = {disputed_index, disputed_index + 1};
  } else if (progress.cursor.next_index == disputed_index) {
    encode_fields(writes, LoggedWrite{.index = progress.cursor.next_index++, .key = "item"});
  }
  page.shards.push_back(std::move(progress));
  page.writes = writes.get_view();
  return encode_to_string(page);
}

// Follows one shard for well beyond the last event. Returns "write" or "gap" for each line.
std::vector<std::string> follow_shard(const Timelines& timelines, NodeId leader) {
  std::vector<std::string> lines;
  ChangeFeed feed(
      {}, {{ShardId{0}, disputed_index}}, /*follows_log=*/true,
      [&](const LoggedWrite& /*write*/) { lines.emplace_back("write"); },
      [&](ShardId /*shard*/, const HistoryGap& /*gap*/) { lines.emplace_back("gap"); });
  for (int round = 0; round < 3 * max_event_round; ++round) {
    for (const auto& [node, query] : feed.make_queries({{NodeId{1}, NodeId{2}, NodeId{3}}})) {
      const ReplicaTimeline& timeline = timelines.at(to_integer(node) - 1);
      const Answer answer =
          round < timeline.event_round ? timeline.first_answer : timeline.last_answer;
      if (answer == Answer::Unreachable || answer == Answer::Overloaded) {
        feed.handle_error(
            node, answer == Answer::Overloaded ? ErrorCode::Overloaded : ErrorCode::Unavailable);
      } else {
        feed.handle_reply(node, make_page(query.cursors.at(0), answer, leader));
      }
    }
  }
  return lines;
}

// Two replicas withhold the entry until they are rebuilt, and then report a gap. The third changes
// from first_answer to last_answer. Visits each choice of that replica, of the leader, and of the
// rounds of the three events for which is_possible(event_round, last_rebuild_round) is true.
void expect_line_in_every_order(Answer first_answer, Answer last_answer,
                                const std::string& expected_line, auto is_possible) {
  constexpr int round_count = max_event_round + 1;
  for (int rounds = 0; rounds < round_count * round_count * round_count; ++rounds) {
    const int event_round = rounds % round_count;
    const int first_rebuild_round = rounds / round_count % round_count;
    const int second_rebuild_round = rounds / round_count / round_count;
    if (!is_possible(event_round, std::max(first_rebuild_round, second_rebuild_round))) {
      continue;
    }
    for (int index = 0; index < replica_count; ++index) {
      Timelines timelines;
      timelines.at(index) = {first_answer, event_round, last_answer};
      timelines.at((index + 1) % replica_count).event_round = first_rebuild_round;
      timelines.at((index + 2) % replica_count).event_round = second_rebuild_round;
      for (const NodeId leader : {NodeId::None, NodeId{1}, NodeId{2}, NodeId{3}}) {
        ASSERT_THAT(follow_shard(timelines, leader), ElementsAre(expected_line))
            << fmt::format("index={} leader={} event_round={} rebuild_rounds={},{}", index, leader,
                           event_round, first_rebuild_round, second_rebuild_round);
      }
    }
  }
}

bool accept_every_order(int /*event_round*/, int /*last_rebuild_round*/) { return true; }

TEST(ChangeFeedTest, ReportsNoGapWhileReplicaWithholdsEntry) {
  expect_line_in_every_order(Answer::Withheld, Answer::Write, "write", accept_every_order);
}

TEST(ChangeFeedTest, ReportsNoGapWhileReplicaRefusesQueries) {
  expect_line_in_every_order(Answer::Overloaded, Answer::Write, "write", accept_every_order);
}

TEST(ChangeFeedTest, ReportsNoGapIfReplicaHasReturnedBeforeLastRebuild) {
  expect_line_in_every_order(
      Answer::Unreachable, Answer::Write, "write",
      [](int event_round, int last_rebuild_round) { return event_round <= last_rebuild_round; });
}

TEST(ChangeFeedTest, ReportsGapIfNoReachableReplicaHasEntry) {
  expect_line_in_every_order(Answer::Withheld, Answer::Unreachable, "gap", accept_every_order);
  expect_line_in_every_order(Answer::Withheld, Answer::Gap, "gap", accept_every_order);
}

TEST(ChangeFeedTest, GapOmitsEntriesThatAnotherReplicaHasSupplied) {
  std::vector<LogIndex> first_indexes;
  ChangeFeed feed(
      {}, {{ShardId{0}, 1}}, /*follows_log=*/true, [](const LoggedWrite& /*write*/) {},
      [&](ShardId /*shard*/, const HistoryGap& gap) { first_indexes.push_back(gap.first_index); });
  for (int round = 0; round < 3 * max_event_round; ++round) {
    for (const auto& [node, query] : feed.make_queries({{NodeId{1}, NodeId{2}, NodeId{3}}})) {
      ShardProgress progress{.cursor = query.cursors.at(0), .commit_index = 20};
      if (LogIndex& index = progress.cursor.next_index; index < 10) {
        index = node == NodeId{1} ? index : disputed_index;
        progress.gap = {index, node == NodeId{1} ? 10U : 11U};
      }
      feed.handle_reply(node, encode_to_string(ChangePage{{progress}}));
    }
  }
  EXPECT_THAT(first_indexes, ElementsAre(disputed_index));
}

}  // namespace
}  // namespace tandemkv
