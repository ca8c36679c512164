#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>

namespace tandemkv {

// D4: decides which state hash is right, from those of a shard's replicas at one marker entry. A
// snapshot has the defects of its sender, so only intact replicas count as separate evidence.
class HashTally {
 public:
  void add_hash(std::uint64_t hash, bool is_intact) {
    for (Counts* counts : {&all_, &by_hash_[hash]}) {
      ++counts->total_count;
      counts->intact_count += is_intact ? 1 : 0;
    }
  }

  [[nodiscard]] bool has_difference() const { return by_hash_.size() > 1; }

  // Returns the hash of most intact replicas. With fewer than two of those, it takes
  // required_count hashes, and the majority of them must include any intact one.
  [[nodiscard]] std::optional<std::uint64_t> find_agreed_hash(std::size_t required_count) const {
    for (const auto& [hash, counts] : by_hash_) {
      if (all_.intact_count >= 2
              ? counts.intact_count > all_.intact_count / 2
              : counts.intact_count == all_.intact_count && all_.total_count >= required_count &&
                    counts.total_count > all_.total_count / 2) {
        return hash;
      }
    }
    return std::nullopt;
  }

 private:
  struct Counts {
    std::size_t total_count = 0;
    std::size_t intact_count = 0;
  };

  Counts all_;
  std::map<std::uint64_t, Counts> by_hash_;
};

}  // namespace tandemkv
