#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/shard_table.h"
#include "tandemkv/client.h"

namespace tandemkv {

struct KeySelection {
  std::vector<std::string> keys;
  std::vector<std::string> key_prefixes;
};

std::int64_t draw_lease_id();

// Delays other clients' writes to the selected records (G4, K5), and notes their versions (G1, K3).
// The leaders may lose a lease, so only the versions are reliable.
class SelectionLease {
 public:
  static constexpr std::chrono::seconds max_duration{5};
  // If a command is killed, players wait for this long. Each further attempt adds as much.
  static constexpr std::chrono::milliseconds duration_step{1000};

  // client must have no I/O thread. It sends nothing yet.
  SelectionLease(Client& client, const KeySelection& selection);
  SelectionLease(const SelectionLease&) = delete;
  SelectionLease& operator=(const SelectionLease&) = delete;
  ~SelectionLease() { release_records(); }

  // Takes or renews the lease. Returns the conditions that no selected record is written from now
  // on. Two results are equal only if none was written in between.
  Result<Request> acquire_records(std::chrono::milliseconds duration);
  void release_records();
  [[nodiscard]] std::size_t get_condition_count() const { return condition_count_; }
  // A write whose first test of a version has this `integer` passes the lease.
  [[nodiscard]] std::int64_t get_id() const { return id_; }

 private:
  // One request to one shard.
  struct Batch {
    Session session;
    std::vector<Operation> reads;
    Request request{Consistency::Strong};
    Reply reply;
  };

  void make_batches();
  // Returns nothing if a shard has split since make_batches.
  Result<std::optional<Request>> read_versions(std::chrono::milliseconds duration);
  // Sends all batches at once. An empty duration_ms releases the lease.
  void exchange_requests(const std::string& duration_ms);

  Client& client_;
  const KeySelection selection_;
  const std::int64_t id_;
  ShardTable shards_;                    // Of the next three members.
  std::vector<std::string> shard_keys_;  // Each selects the shard with its index.
  std::vector<Batch> batches_;
  std::size_t condition_count_ = 0;
  bool is_acquired_ = false;
};

}  // namespace tandemkv
