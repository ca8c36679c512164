#pragma once

#include <map>
#include <string>
#include <vector>

#include "archive/format/archive_format.h"
#include "cluster/change_query.h"
#include "common/shard_table.h"

namespace tandemkv {

// A base that no segment names yet.
struct FinishedBase {
  BaseReference reference;
  LogIndex earlier_next_index = 0;  // Of the shard's chunk in reference.earlier_segment.

  // False if a gap or a later base has made it useless for the shard of chunk.
  [[nodiscard]] bool may_serve(const SegmentChunk& chunk) const {
    return earlier_next_index >= chunk.gapless_index && reference.id.index > chunk.base.id.index;
  }
};

// CB7: collects the entries of one segment. It does no I/O.
class SegmentBuilder {
 public:
  SegmentBuilder(SegmentStream stream, ShardId metadata_shard, std::uint64_t sequence)
      : id_{stream, sequence}, metadata_shard_(metadata_shard) {}

  [[nodiscard]] SegmentId get_id() const { return id_; }
  // Continues the logs of the stream's shards in an earlier segment.
  void continue_segment(SegmentId segment, const SegmentIndex& index);
  // Returns the shards of the stream whose logs will not start at the Split entry of a parent.
  [[nodiscard]] std::vector<ShardId> list_missing_shards(const ShardTable& table) const;
  void add_shard(const ShardTable& table, ShardId shard, LogIndex next_index);
  // These two precede the shard's first run. The first has no effect while the base cannot serve.
  void offer_base(const FinishedBase& base);
  void skip_gap(ShardId shard, const HistoryGap& gap);

  // After an error, the segment must be discarded.
  Status add_run(ShardId shard, const EntryRun& run);
  // Takes the boot ids (L3), which the first run of a term lacks.
  void complete_anchors(const std::vector<ChangeCursor>& cursors);

  [[nodiscard]] std::vector<ChangeCursor> list_cursors() const;
  [[nodiscard]] std::size_t get_shard_count() const { return shards_.size(); }
  [[nodiscard]] std::size_t get_run_bytes() const { return run_bytes_; }
  [[nodiscard]] bool has_changes() const { return has_changes_; }
  [[nodiscard]] bool has_cut_of_each_shard() const;
  // Appends the segment's blocks to blocks.
  [[nodiscard]] SegmentIndex make_index(std::string& blocks) const;

 private:
  struct PendingShard {
    SegmentChunk chunk;
    ByteBuffer runs;
  };

  void add_child(SegmentChunk& parent, Position position, const SplitDetail& detail);

  SegmentId id_;
  ShardId metadata_shard_;
  std::map<ShardId, PendingShard> shards_;
  std::size_t run_bytes_ = 0;
  bool has_changes_ = false;
};

}  // namespace tandemkv
