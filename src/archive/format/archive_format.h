#pragma once

// The names and the indexes of an archive's objects, each of which is an ArchiveObject. See
// journal/operations/continuous-backup.md.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "archive/format/archive_object.h"
#include "common/types.h"
#include "shard/state/entry.h"
#include "wire/log_anchor.h"

namespace tandemkv {

inline constexpr std::string_view archive_identity_name = "identity";
inline constexpr std::string_view promotion_name = "promotion";
inline constexpr std::string_view fence_request_directory = "fences";
inline constexpr std::string_view fence_reply_directory = "fence-replies";
inline constexpr std::string_view manifest_directory = "manifests";
inline constexpr std::string_view renewal_directory = "renewals";
inline constexpr std::string_view segment_directory = "segments";
inline constexpr std::string_view base_directory = "bases";
inline constexpr std::string_view standby_base_directory = "standby-bases";
// Each store key in an archive has this in place of its replica's generation.
inline constexpr std::string_view archived_generation_prefix("\0\0\0\0\0\0", 6);

// Of archive_identity_name, whose checksum has ClusterId::None. The first archiver creates it.
// The directory of each base has a copy.
struct ArchiveIdentity {
  ClusterId cluster_id = ClusterId::None;
  std::string cluster_name;
  std::uint64_t archive_id = 0;  // Random. It tells the archives of one cluster apart.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.cluster_id, self.cluster_name, self.archive_id);
  }
};

// CB14: of promotion_name. It makes the archivers fence their cluster.
struct PromotionIndex {
  ClusterId standby_cluster_id = ClusterId::None;

  static void visit_fields(auto& self, auto& visit) { visit(self.standby_cluster_id); }
};

// How the shards are divided among the archivers.
struct Partitioning {
  std::uint64_t generation = 0;  // The number of earlier ones.
  std::uint32_t part_count = 0;

  auto operator<=>(const Partitioning&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.generation, self.part_count); }
};

// The segments of the processes with one value of --part N/COUNT.
struct SegmentStream {
  Partitioning partitioning;
  std::uint32_t part_number = 0;

  // A child stays in the part of its founding ancestor, so no split involves two processes.
  [[nodiscard]] bool has_founder(ShardId founder) const {
    return to_integer(founder) % partitioning.part_count + 1 == part_number;
  }
  auto operator<=>(const SegmentStream&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.partitioning, self.part_number); }
};

struct SegmentId {
  SegmentStream stream;
  std::uint64_t sequence = 0;  // From 1, without a gap. 0: there is no such segment.

  [[nodiscard]] bool is_set() const { return sequence != 0; }
  auto operator<=>(const SegmentId&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.stream, self.sequence); }
};

struct BaseId {
  ShardId shard{};
  LogIndex index = 0;       // Of the marker. 0: there is no such base.
  std::uint64_t nonce = 0;  // A cluster that is replaced by its copy repeats indexes (L3).

  auto operator<=>(const BaseId&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.index, self.nonce); }
};

// A complete base. After a split, the child has that of its parent.
struct BaseReference {
  BaseId id;
  SegmentId earlier_segment;         // It existed before the marker, so only later ones are needed.
  std::int64_t time_ms = 0;          // By the archiver's clock. It only schedules the next base.
  std::uint64_t renewal_number = 0;  // Of the last renewal that existed before the marker.

  [[nodiscard]] bool is_set() const { return id.index != 0; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.id, self.earlier_segment, self.time_ms, self.renewal_number);
  }
};

// Asks for new bases of all shards.
struct RenewalIndex {
  std::int64_t time_ms = 0;  // For an audit.

  static void visit_fields(auto& self, auto& visit) { visit(self.time_ms); }
};

// In the archive of a standby, which has no manifest yet. None will need an earlier base, or have a
// cut of an earlier segment.
struct StandbyBasesIndex {
  std::vector<SegmentId> segments;   // One of each stream.
  std::vector<BaseReference> bases;  // Of their chunks.

  static void visit_fields(auto& self, auto& visit) { visit(self.segments, self.bases); }
};

// A copy of a log entry that closes cuts.
struct ArchivedCut {
  LogIndex index = 0;
  CutDetail detail;

  static void visit_fields(auto& self, auto& visit) { visit(self.index, self.detail); }
};

// Consecutive committed entries of one shard. Without any, it only carries the shard's state.
struct SegmentChunk {
  ShardId shard{};
  ShardId founder{};  // The shard, or its ancestor that no split has created.
  HashRange hashes;   // As of the last Cut or Split entry. Full before the first.
  LogIndex first_index = 0;
  LogIndex next_index = 0;
  LogAnchor anchor;  // Of the entry before next_index.
  // The segments have every entry from here on, the earlier ones of a child under its ancestors.
  LogIndex gapless_index = 0;
  // Has the entry before first_index, or an empty chunk. Unset if first_index is gapless_index.
  SegmentId previous_segment;
  ShardId previous_shard{};
  BaseReference base;  // Its marker is from gapless_index on, and before first_index.
  std::vector<ArchivedCut> cuts;
  ObjectBlock runs;  // Encoded EntryRuns, whose entries keep their checksums (L4).

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.founder, self.hashes, self.first_index, self.next_index, self.anchor,
          self.gapless_index, self.previous_segment, self.previous_shard, self.base, self.cuts,
          self.runs);
  }
};

// Has a chunk for every shard of its part, so the last one tells a new process where to continue.
struct SegmentIndex {
  std::vector<SegmentChunk> chunks;  // In ascending order of their shards.
  std::vector<std::string> strong_only_fields;

  // Returns null if there is none.
  [[nodiscard]] const SegmentChunk* find_chunk(ShardId shard) const;
  static void visit_fields(auto& self, auto& visit) { visit(self.chunks, self.strong_only_fields); }
};

// Encoded StorePairs in key order.
struct PairBlock {
  std::string last_key;
  ObjectBlock pairs;

  static void visit_fields(auto& self, auto& visit) { visit(self.last_key, self.pairs); }
};

// One object of a base's cells.
struct BasePieceIndex {
  std::vector<PairBlock> items;

  static void visit_fields(auto& self, auto& visit) { visit(self.items); }
};

// One shard's state at a marker entry. It is created after all of its pieces.
struct BaseIndex {
  std::vector<std::string> last_keys;  // Of each piece.
  ObjectBlock transactions;            // An encoded TransactionsReply.

  static void visit_fields(auto& self, auto& visit) { visit(self.last_keys, self.transactions); }
};

// A restorable cut. The numbers of manifests have no gap, and their epochs never descend.
struct ManifestIndex {
  struct Shard {
    ShardId shard{};
    ArchivedCut cut;
    SegmentId segment;  // Has the entry of cut.
    BaseReference base;
    LogIndex gapless_index = 0;  // As in SegmentChunk.

    static void visit_fields(auto& self, auto& visit) {
      visit(self.shard, self.cut, self.segment, self.base, self.gapless_index);
    }
  };

  Epoch epoch = Epoch::None;
  std::vector<Shard> shards;  // In ascending order of their hashes.
  std::vector<std::string> strong_only_fields;
  Partitioning partitioning;  // Of the segments after the cut.
  // Rises at each manifest to which the entries since the previous one are incomplete.
  std::uint64_t gap_count = 0;

  // Of the entries of shards. Precondition: check_manifest has succeeded.
  [[nodiscard]] std::int64_t get_earliest_time_ms() const;
  [[nodiscard]] std::int64_t get_latest_time_ms() const;
  [[nodiscard]] bool is_time_precise() const;
  // The first and the last sequence among the segments of shards in stream, or else zeros.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> find_sequences(SegmentStream stream) const;
  [[nodiscard]] bool is_fenced() const;
  // Splits only divide ranges, so this is the shard of a later manifest's item, or its ancestor.
  [[nodiscard]] const Shard& get_source_shard(const Shard& later_item) const;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.epoch, self.shards, self.strong_only_fields, self.partitioning, self.gap_count);
  }
};

// Fails unless each shard's entry closes the manifest's epoch and follows its base, and the shards
// own every hash exactly once. Call it before writing a manifest, and after reading one.
Status check_manifest(const ManifestIndex& manifest);

// Of a manifest, renewal, fence request or segment. Names sort as their numbers do, and each
// subdirectory of directory has at most 4,096.
std::string make_numbered_name(std::string_view directory, std::uint64_t number);
// Parses the last component of such a name, or the start of that of a base's directory.
std::optional<std::uint64_t> parse_name_number(std::string_view component);
std::string make_stream_directory(SegmentStream stream);
// Parses the last component of such a directory.
std::optional<SegmentStream> parse_stream_directory(std::string_view component);
std::string make_segment_name(SegmentId id);
std::string make_base_directory(BaseId id);
std::string make_base_name(BaseId id);
std::string make_base_piece_name(BaseId id, std::size_t piece_number);

}  // namespace tandemkv
