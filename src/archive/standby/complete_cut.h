#pragma once

#include "archive/standby/standby_shards.h"

namespace tandemkv {

// Needs no other object. It is an error if that one is absent.
Result<Manifest> read_manifest(ArchiveCatalog& catalog, std::uint64_t number);

// A cut to which all shards of a standby can be brought: no gap precedes it, no shard has an effect
// from after it, and every object that its entries and its locks need has been read.
struct CompleteCut {
  Manifest manifest;
  std::uint64_t last_number = 0;  // Of the archive's manifests.
  Status problem;                 // What makes the later cuts incomplete, if there are any.
};

// CB13. It reads no entry twice. Not thread-safe.
class CompleteCutSearch {
 public:
  CompleteCutSearch(StandbyShards& standby, const ProgressHandler& report_progress);

  // For the shards as standby has last read them.
  Result<CompleteCut> find_last_cut();

 private:
  Result<CompleteCut> search_archive();
  Status read_entries(std::uint64_t first_number, CompleteCut& cut);

  StandbyShards& standby_;
  const ProgressHandler report_progress_;
  std::chrono::steady_clock::time_point start_time_;  // Of the last search.
  Manifest readable_;     // The entries from the shards' cuts to this one have been read.
  bool has_gap_ = false;  // It is the problem of the last search.
};

}  // namespace tandemkv
