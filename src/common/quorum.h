#pragma once

#include <cstddef>
#include <cstdint>

namespace tandemkv {

// How far a replica's disk can be trusted (V1, V3).
enum class Trust : std::uint8_t { Excluded = 0, Unverified = 1, Verified = 2 };

// The replicas, the leader included, that must accept a witness record (S3).
constexpr std::size_t get_superquorum(std::size_t replica_count) {
  const std::size_t fault_count = replica_count / 2;
  return fault_count + (fault_count + 1) / 2 + 1;
}

// The voters that must hold a witness record for it to be replayed (F2).
constexpr std::size_t get_replay_threshold(std::size_t replica_count) {
  return replica_count - get_superquorum(replica_count) + 1;
}

// Counts distinct voters toward a quorum (V2) for a vote, a commit, an epoch or a probe.
class QuorumCounter {
 public:
  void add_voter(Trust trust) {
    intact_count_ += trust != Trust::Excluded ? 1 : 0;
    verified_count_ += trust == Trust::Verified ? 1 : 0;
  }

  [[nodiscard]] bool has_quorum(std::size_t voter_count) const {
    const std::size_t majority = voter_count / 2 + 1;
    // Any minority of the unverified disks may be old. With one voter missing, they and that voter
    // could be all of an earlier quorum. An excluded voter is missing too: it may have been the
    // only one to know that the others are no longer the voters. A sole voter has no other
    // that could show its disk to be old.
    return verified_count_ >= majority || (intact_count_ == voter_count && voter_count > 1);
  }

 private:
  std::size_t intact_count_ = 0;
  std::size_t verified_count_ = 0;
};

}  // namespace tandemkv
