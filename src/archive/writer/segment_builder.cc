#include "archive/writer/segment_builder.h"

#include <algorithm>

#include "archive/format/logged_entries.h"

namespace tandemkv {

void SegmentBuilder::continue_segment(SegmentId segment, const SegmentIndex& index) {
  for (SegmentChunk chunk : index.chunks) {
    if (id_.stream.has_founder(chunk.founder)) {
      chunk.first_index = chunk.next_index;
      chunk.previous_segment = segment;
      chunk.previous_shard = chunk.shard;
      chunk.cuts.clear();
      chunk.runs = {};
      shards_[chunk.shard].chunk = chunk;
    }
  }
}

// The Split entry of a child that the parent's range already lacks precedes the archive, or is in a
// gap.
std::vector<ShardId> SegmentBuilder::list_missing_shards(const ShardTable& table) const {
  std::vector<ShardId> shards = table.list_data_shards();
  std::erase_if(shards, [&](ShardId shard) {
    if (shards_.contains(shard) || !id_.stream.has_founder(table.get_founder(shard))) {
      return true;
    }
    if (shard < metadata_shard_) {
      return false;
    }
    const auto parent = shards_.find(table.get_parent(shard));
    return parent == shards_.end() ||
           parent->second.chunk.hashes.last >= table.get_range(shard).first;
  });
  return shards;
}

void SegmentBuilder::add_shard(const ShardTable& table, ShardId shard, LogIndex next_index) {
  shards_[shard].chunk = {.shard = shard,
                          .founder = table.get_founder(shard),
                          .first_index = next_index,
                          .next_index = next_index,
                          .gapless_index = next_index};
  has_changes_ = true;
}

// A marker within the archived log is in that log even if the cluster is replaced afterwards (L3).
void SegmentBuilder::offer_base(const FinishedBase& base) {
  const auto shard = shards_.find(base.reference.id.shard);
  if (shard != shards_.end() && base.may_serve(shard->second.chunk) &&
      base.reference.id.index < shard->second.chunk.first_index) {
    shard->second.chunk.base = base.reference;
  }
}

void SegmentBuilder::skip_gap(ShardId shard, const HistoryGap& gap) {
  SegmentChunk& chunk = shards_.at(shard).chunk;
  chunk.first_index = chunk.next_index = chunk.gapless_index = gap.end_index;
  chunk.anchor = gap.anchor;
  chunk.previous_segment = {};
  chunk.base = {};
  has_changes_ = true;
}

Status SegmentBuilder::add_run(ShardId shard, const EntryRun& run) {
  PendingShard& pending = shards_.at(shard);
  SegmentChunk& chunk = pending.chunk;
  if (run.previous.index + 1 != chunk.next_index) {
    return make_error(ErrorCode::IoError,
                      "the log of shard {} continues at index={} instead of next_index={}", shard,
                      run.previous.index + 1, chunk.next_index);
  }
  encode_fields(pending.runs, run);
  run_bytes_ += run.entries.size();
  has_changes_ = true;
  return visit_checked_entries(shard, run, [&](Position position, const Entry& entry) {
    chunk.next_index = position.index + 1;
    chunk.anchor = {position, position.term == chunk.anchor.position.term
                                  ? chunk.anchor.leader_boot_id
                                  : BootId::None};
    if (entry.kind == EntryKind::Cut) {
      chunk.cuts.push_back({position.index, decode_trusted<CutDetail>(entry.detail)});
      chunk.hashes = chunk.cuts.back().detail.hashes;
    } else if (entry.kind == EntryKind::Split) {
      add_child(chunk, position, decode_trusted<SplitDetail>(entry.detail));
    }
    return Status();
  });
}

// CB11. The child's log continues from position, so the parent's base and entries serve it too.
void SegmentBuilder::add_child(SegmentChunk& parent, Position position, const SplitDetail& detail) {
  const ShardId child{to_integer(metadata_shard_) +
                      static_cast<std::uint32_t>(detail.split_hashes.size())};
  parent.hashes.last = detail.child_range.first - 1;
  shards_.try_emplace(child, PendingShard{{.shard = child,
                                           .founder = parent.founder,
                                           .hashes = detail.child_range,
                                           .first_index = position.index + 1,
                                           .next_index = position.index + 1,
                                           .anchor = parent.anchor,
                                           .gapless_index = parent.gapless_index,
                                           .previous_segment = id_,
                                           .previous_shard = parent.shard,
                                           .base = parent.base}});
}

void SegmentBuilder::complete_anchors(const std::vector<ChangeCursor>& cursors) {
  for (const ChangeCursor& cursor : cursors) {
    if (SegmentChunk& chunk = shards_.at(cursor.shard).chunk;
        chunk.next_index == cursor.next_index) {
      chunk.anchor = cursor.anchor;
    }
  }
}

std::vector<ChangeCursor> SegmentBuilder::list_cursors() const {
  std::vector<ChangeCursor> cursors;
  cursors.reserve(shards_.size());
  for (const auto& [shard, pending] : shards_) {
    cursors.push_back(
        {.shard = shard, .next_index = pending.chunk.next_index, .anchor = pending.chunk.anchor});
  }
  return cursors;
}

bool SegmentBuilder::has_cut_of_each_shard() const {
  return std::ranges::none_of(shards_,
                              [](const auto& item) { return item.second.chunk.cuts.empty(); });
}

SegmentIndex SegmentBuilder::make_index(std::string& blocks) const {
  SegmentIndex index;
  for (const auto& [shard, pending] : shards_) {
    index.chunks.push_back(pending.chunk);
    if (!pending.runs.is_empty()) {
      index.chunks.back().runs = append_block(blocks, pending.runs.get_view());
    }
  }
  return index;
}

}  // namespace tandemkv
