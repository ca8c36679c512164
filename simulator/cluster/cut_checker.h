#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "shard/state/entry.h"

namespace tandemkv::simulator {

// Returns a field value by which CutChecker knows a write, and the writes that it follows.
std::string make_traced_value(std::uint64_t number, const std::vector<std::uint64_t>& causes);
// Returns the number of the first traced value in bytes, or 0.
std::uint64_t find_traced_number(std::string_view bytes);

// Checks every complete logged cut (CB5): it has the causes of its traced writes, all votes of its
// decided transactions, and the vote of each lock whose transaction commits.
class CutChecker {
 public:
  // Call once for each committed entry, in any order.
  void add_entry(ShardId shard, LogIndex index, const Entry& entry);
  // Returns a description of a violation, or "".
  [[nodiscard]] std::string check_cuts() const;

  // The index of each shard's closing entry, by epoch.
  using Cut = std::map<ShardId, LogIndex>;
  [[nodiscard]] std::map<Epoch, Cut> list_complete_cuts() const;

 private:
  struct Location {
    ShardId shard{};
    LogIndex index = 0;
  };
  struct ClosingEntry {
    Location location;
    CutDetail detail;
  };
  struct TracedWrite {
    Location location;
    std::vector<std::uint64_t> causes;
  };
  struct Part {
    std::vector<TransactionId> deciding_parts;
    LogIndex decision_index = 0;
  };
  struct Dependency {
    Location cause;
    Location effect;
    std::string_view description;
  };

  void add_traced_write(Location location, std::string_view effects);
  [[nodiscard]] std::vector<Dependency> list_dependencies() const;

  std::vector<ClosingEntry> closing_entries_;
  std::map<std::uint64_t, TracedWrite> writes_;
  std::map<std::pair<ShardId, TransactionId>, Part> parts_;
  std::map<TransactionId, LogIndex> vote_indexes_;  // Of each successful request.
  std::map<TransactionId, LogIndex> discard_indexes_;
};

}  // namespace tandemkv::simulator
