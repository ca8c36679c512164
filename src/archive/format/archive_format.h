#pragma once

// The names and the indexes of an archive's objects, each of which is an ArchiveObject. See
// journal/operations/continuous-backup.md.

#include <cstdint>
#include <string>
#include <vector>

#include "archive/format/archive_object.h"
#include "common/types.h"
#include "wire/log_anchor.h"

namespace tandemkv {

inline constexpr std::string_view archive_identity_name = "identity";

// Of archive_identity_name, whose checksum has ClusterId::None. The first archiver creates it.
struct ArchiveIdentity {
  ClusterId cluster_id = ClusterId::None;
  std::string cluster_name;

  static void visit_fields(auto& self, auto& visit) { visit(self.cluster_id, self.cluster_name); }
};

// The 32-bit hashes of the keys that a shard owns.
struct KeyHashRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.begin, self.end); }
};

// The processes with one value of --part N/COUNT share a sequence, which has no gap.
struct SegmentId {
  std::uint32_t part_number = 0;  // 0: there is no such segment.
  std::uint32_t part_count = 0;
  std::uint64_t sequence = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.part_number, self.part_count, self.sequence);
  }
};

// A copy of a log entry that closes cuts. Each of them has the shard's log before index.
struct ArchivedCut {
  LogIndex index = 0;
  Epoch first_epoch = Epoch::None;
  Epoch last_epoch = Epoch::None;
  KeyHashRange hashes;
  std::int64_t time_ms = 0;  // An upper bound of the cluster time, or a lower one if imprecise.
  bool is_time_precise = false;
  LogIndex oldest_open_index = 0;  // Of any lock or kept result at index, or else index.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.index, self.first_epoch, self.last_epoch, self.hashes, self.time_ms,
          self.is_time_precise, self.oldest_open_index);
  }
};

// Consecutive committed entries of one shard. Without any, it only carries the shard's cursor.
struct SegmentChunk {
  ShardId shard{};
  LogAnchor previous_anchor;  // Of the entry before the first.
  LogAnchor last_anchor;
  // Has the chunk that ends at previous_anchor, which is the parent's after a split. It is unset at
  // the start of the archive and after a gap.
  SegmentId previous_segment;
  ShardId previous_shard{};
  std::vector<ArchivedCut> cuts;
  ObjectBlock runs;  // Encoded EntryRuns, whose entries keep their checksums (L4).

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.previous_anchor, self.last_anchor, self.previous_segment,
          self.previous_shard, self.cuts, self.runs);
  }
};

// Has a chunk for every shard of its part, so the last one tells a new process where to continue.
struct SegmentIndex {
  std::vector<SegmentChunk> chunks;  // In ascending order of their shards.

  static void visit_fields(auto& self, auto& visit) { visit(self.chunks); }
};

// One object of a base's cells.
struct BasePieceIndex {
  struct Item {
    std::string last_key;  // Of the store, without the generation.
    ObjectBlock pairs;     // Encoded StorePairs in key order, without the generation.

    static void visit_fields(auto& self, auto& visit) { visit(self.last_key, self.pairs); }
  };

  std::vector<Item> items;

  static void visit_fields(auto& self, auto& visit) { visit(self.items); }
};

// One shard's state at a marker entry. It is created after all of its pieces.
struct BaseIndex {
  Position position;
  KeyHashRange hashes;
  std::int64_t time_ms = 0;
  std::vector<std::string> last_keys;  // Of each piece.
  ObjectBlock transactions;            // An encoded TransactionsReply.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.position, self.hashes, self.time_ms, self.last_keys, self.transactions);
  }
};

// A restorable cut. The numbers of manifests have no gap, and their epochs ascend.
struct ManifestIndex {
  struct Shard {
    ShardId shard{};
    ArchivedCut cut;
    SegmentId segment;  // Has the entry of cut.
    // A base from which the segments have no gap. After a split it can be an ancestor's.
    ShardId base_shard{};
    LogIndex base_index = 0;

    static void visit_fields(auto& self, auto& visit) {
      visit(self.shard, self.cut, self.segment, self.base_shard, self.base_index);
    }
  };

  Epoch epoch = Epoch::None;
  std::vector<Shard> shards;  // In ascending order of their hashes.
  std::vector<std::string> strong_only_fields;
  bool is_final = false;  // A standby is promoted at this cut, and no manifest may follow.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.epoch, self.shards, self.strong_only_fields, self.is_final);
  }
};

// Fails unless each shard's entry closes the manifest's epoch and follows its base, and the shards
// own every hash exactly once. Call it before writing a manifest, and after reading one.
Status check_manifest(const ManifestIndex& manifest);

// Names sort as their numbers do. A directory has at most 4,096 segments or manifests.
std::string make_segment_name(SegmentId id);
std::string make_manifest_name(std::uint64_t number);
std::string make_base_name(ShardId shard, LogIndex index);
std::string make_base_piece_name(ShardId shard, LogIndex index, std::size_t piece_number);

}  // namespace tandemkv
