#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "store/tables/store_directory.h"

namespace tandemkv {

// A directory as a process sees it, and the part of it that is durable.
struct SimulatedFiles {
  // A write, or without bytes a truncation to offset.
  struct Change {
    std::uint64_t offset = 0;
    std::string bytes;
  };
  struct Inode {
    std::string contents;
    std::string synced_contents;
    std::vector<Change> unsynced_changes;
  };
  using Entries = std::map<std::string, std::uint64_t>;

  // Keeps or reverts each unsynced entry, and keeps, tears or drops each unsynced change.
  void lose_power(std::mt19937_64& random);

  std::map<std::uint64_t, Inode> inodes;
  std::uint64_t inode_count = 0;
  Entries entries;
  Entries synced_entries;
  std::vector<std::string> unsynced_names;     // All in which entries and synced_entries differ.
  std::vector<std::uint64_t> unlinked_inodes;  // The next sync of the directory frees them.
};

struct SimulatedDirectoryOptions {
  // Called before each operation that changes the files. If it returns false, that finds the disk
  // full. A write is then torn, and a sync drops writes that remain visible, as Linux does.
  std::function<bool()> begin_change;
  DiskBudget disk_budget;
};

// files and random must outlive the result.
std::unique_ptr<StoreDirectory> make_simulated_directory(SimulatedFiles& files,
                                                         std::mt19937_64& random,
                                                         SimulatedDirectoryOptions options);

}  // namespace tandemkv
