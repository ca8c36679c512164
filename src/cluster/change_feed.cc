#include "cluster/change_feed.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "wire/codec.h"

namespace tandemkv {

ChangeFeed::ChangeFeed(ChangeFilter filter, const std::vector<ChangeCursor>& cursors,
                       bool follows_log, WriteHandler handle_write, GapHandler handle_gap)
    : filter_(std::move(filter)),
      follows_log_(follows_log),
      handle_write_(std::move(handle_write)),
      handle_gap_(std::move(handle_gap)) {
  for (const ChangeCursor& cursor : cursors) {
    shards_[cursor.shard].cursor = cursor;
  }
}

ChangeFeed::ChangeFeed(const std::vector<ChangeCursor>& cursors, std::int64_t start_time_ms,
                       RunHandler handle_run, GapHandler handle_gap)
    : ChangeFeed({.start_time_ms = start_time_ms, .reads_entries = true}, cursors,
                 /*follows_log=*/true, {}, std::move(handle_gap)) {
  handle_run_ = std::move(handle_run);
}

void ChangeFeed::set_cursor(ShardFeed& shard, ChangeCursor cursor) {
  // The gap of a search by time says nothing about a search by index.
  const bool is_time_resolved = shard.cursor.next_index == 0 && cursor.next_index != 0;
  std::erase_if(shard.gaps, [&](const auto& item) {
    return is_time_resolved || item.second.end_index <= cursor.next_index;
  });
  shard.is_final_pass &= cursor.next_index == shard.cursor.next_index;
  // Y5. A later leader has replaced entries, so its replay may put a complete write beyond the end.
  if (cursor.anchor.position.term > shard.leader_term) {
    shard.last_index = UINT64_MAX;
    shard.contact_index = 0;
  }
  shard.cursor = std::move(cursor);
}

NodeId ChangeFeed::choose_source(ShardFeed& shard, const std::vector<NodeId>& replicas) {
  const auto is_untried = [&](NodeId node) {
    return node != NodeId::None && !shard.gaps.contains(node) &&
           !shard.exhausted_nodes.contains(node);
  };
  if (is_untried(shard.leader)) {
    return shard.leader;
  }
  if (const auto replica = std::ranges::find_if(replicas, is_untried); replica != replicas.end()) {
    return *replica;
  }
  // Y3. An answer from before the majority's may be outdated: that replica may have been down or in
  // a conflict, while the others were rebuilt from it.
  const bool has_majority = shard.gaps.size() > replicas.size() / 2;
  const bool was_final_pass = std::exchange(shard.is_final_pass, has_majority);
  shard.exhausted_nodes.clear();
  if (std::exchange(shard.has_withheld_answer, false) || !has_majority) {
    shard.is_unavailable = true;
    return replicas.front();
  }
  if (!was_final_pass) {
    return choose_source(shard, replicas);
  }
  COVER_BRANCH("Y3_gap_reported");
  auto [node, gap] = *std::ranges::min_element(
      shard.gaps, {}, [](const auto& item) { return item.second.end_index; });
  // Another replica may have supplied its first entries, and with them a split.
  gap.first_index = std::max(gap.first_index, shard.cursor.next_index);
  if (gap.end_time_ms == 0 || gap.end_time_ms >= filter_.start_time_ms) {
    handle_gap_(shard.cursor.shard, gap);
  }
  set_cursor(shard,
             {.shard = shard.cursor.shard, .next_index = gap.end_index, .anchor = gap.anchor});
  return node;
}

// A child's id exceeds its parent's, so the loop also visits those that it adds.
void ChangeFeed::add_children() {
  for (auto& [id, shard] : shards_) {
    while (!shard.children.empty() && shard.children.begin()->first < shard.cursor.next_index) {
      COVER_BRANCH("SP8_history_continues_at_child");
      const ChangeCursor cursor = shard.children.extract(shard.children.begin()).mapped();
      shards_.try_emplace(cursor.shard, ShardFeed{cursor});
    }
  }
}

std::map<NodeId, ChangeQuery> ChangeFeed::make_queries(
    const std::vector<std::vector<NodeId>>& placement) {
  has_progress_ = false;
  add_children();
  std::map<NodeId, ChangeQuery> queries;
  for (auto& [id, shard] : shards_) {
    if (shard.cursor.next_index <= shard.last_index && !replaced_shard_) {
      // A child that placement lacks starts on the nodes of its parent.
      ShardId placed_id = id;
      while (to_integer(placed_id) >= placement.size() && parents_.contains(placed_id)) {
        placed_id = parents_.at(placed_id);
      }
      // The map of a lagging node can lack the child of a stored cursor.
      shard.source = choose_source(shard, to_integer(placed_id) < placement.size()
                                              ? placement[to_integer(placed_id)]
                                              : placement.front());
      shard.cursor.confirmed_term = shard.leader_term;
      queries.try_emplace(shard.source, ChangeQuery{filter_})
          .first->second.cursors.push_back(shard.cursor);
    }
  }
  return queries;
}

// Y5. The log of a later term can have a replayed write at a later index.
void ChangeFeed::update_last_index(ShardFeed& shard, const ShardProgress& progress,
                                   const std::vector<LeaderProgress>& leaders) const {
  const auto item = std::ranges::find(leaders, progress.cursor.shard, &LeaderProgress::shard);
  const LeaderProgress leader = item == leaders.end() ? LeaderProgress() : *item;
  if (std::exchange(shard.leader_term, leader.term) != leader.term) {
    shard.contact_index = follows_log_ ? 0 : progress.last_index;
    shard.last_index = UINT64_MAX;
  }
  if (!follows_log_ &&
      (leader.first_lock_index == 0 || leader.first_lock_index > shard.contact_index)) {
    shard.last_index = std::min(shard.last_index, progress.last_index);
  }
}

void ChangeFeed::advance_shard(ShardFeed& shard, const ShardProgress& progress) {
  const NodeId node = std::exchange(shard.source, NodeId::None);
  const bool has_more = progress.cursor.next_index <= progress.commit_index;
  has_progress_ |= has_more && !shard.gaps.contains(node);
  shard.leader = progress.leader;
  if (progress.leader == node) {
    if (progress.gap.end_index == 0) {
      shard.is_unavailable = false;
      shard.exhausted_nodes.clear();
    }
  } else if (!has_more) {
    shard.exhausted_nodes.insert(node);
  }
  // Y3: another replica may find the start time beyond the gap.
  if (const bool has_write = std::exchange(shard.has_round_write, false);
      has_write || shard.cursor.next_index != 0 || progress.gap.end_index == 0) {
    set_cursor(shard, progress.cursor);
  }
  if (progress.gap.end_index != 0) {
    shard.gaps[node] = progress.gap;
  }
}

void ChangeFeed::handle_reply(NodeId node, std::string_view body) {
  ChangePage page;
  Decoder decoder(body);
  decoder(page);
  if (decoder.is_ok()) {
    const auto deliver_items = [&](auto item, const auto& handle_item) {
      for (Decoder items(page.writes); !items.is_at_end();) {
        items(item);
        CHECK_INVARIANT(items.is_ok(), "node {} has sent a malformed write", node);
        shards_.at(item.shard).has_round_write = true;
        handle_item(item);
      }
    };
    if (filter_.reads_entries) {
      deliver_items(LoggedRun(), handle_run_);
    } else {
      deliver_items(LoggedWrite(), handle_write_);
    }
    for (const auto& [parent, child, index] : page.children) {
      if (ShardFeed& shard = shards_.at(parent); parents_.emplace(child, parent).second) {
        shard.children[index] = {child, shard.cursor.next_index == 0 ? 0 : index + 1};
      }
    }
    for (const ShardProgress& progress : page.shards) {
      ShardFeed& shard = shards_.at(progress.cursor.shard);
      if (progress.leader == node) {
        update_last_index(shard, progress, page.leaders);
      }
      advance_shard(shard, progress);
    }
    for (const ShardId id : page.withheld_shards) {
      shards_.at(id).has_withheld_answer = true;
    }
    if (!page.replaced_shards.empty()) {
      replaced_shard_ = page.replaced_shards.front();
    }
  }
  exhaust_node(node, /*is_withholding=*/false);
}

// A node with too many queries is reachable, and may have the entries.
void ChangeFeed::handle_error(NodeId node, ErrorCode code) {
  exhaust_node(node, /*is_withholding=*/code == ErrorCode::Overloaded);
}

void ChangeFeed::exhaust_node(NodeId node, bool is_withholding) {
  for (auto& [id, shard] : shards_) {
    if (shard.source == node) {
      shard.has_withheld_answer |= is_withholding;
      shard.exhausted_nodes.insert(std::exchange(shard.source, NodeId::None));
    }
  }
}

std::optional<ShardId> ChangeFeed::find_unavailable_shard() const {
  for (const auto& [id, shard] : shards_) {
    if (shard.is_unavailable && shard.cursor.next_index <= shard.last_index) {
      return id;
    }
  }
  return std::nullopt;
}

std::optional<ShardId> ChangeFeed::find_undecided_shard() const {
  for (const auto& [id, shard] : shards_) {
    if (shard.contact_index != 0 && shard.last_index == UINT64_MAX) {
      return id;
    }
  }
  return std::nullopt;
}

std::vector<ChangeCursor> ChangeFeed::list_cursors() const {
  std::vector<ChangeCursor> cursors;
  cursors.reserve(shards_.size());
  for (const auto& [id, shard] : shards_) {
    cursors.push_back(
        {.shard = id, .next_index = shard.cursor.next_index, .anchor = shard.cursor.anchor});
  }
  return cursors;
}

}  // namespace tandemkv
