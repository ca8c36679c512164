#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "tandemkv/client.h"

namespace tandemkv {

// Delays other clients' writes to the records with some key prefixes (K5), and notes the versions
// of those prefixes (K3). The leaders may lose a lease, so only the versions are reliable.
class KeyPrefixLease {
 public:
  // client must have no I/O thread. It sends nothing yet.
  KeyPrefixLease(Client& client, const std::vector<std::string>& key_prefixes);
  KeyPrefixLease(const KeyPrefixLease&) = delete;
  KeyPrefixLease& operator=(const KeyPrefixLease&) = delete;
  ~KeyPrefixLease();

  // Takes or renews the lease, for at most 5 s. Returns the conditions that no such record is
  // written from now on.
  Result<Request> acquire_prefixes(std::chrono::milliseconds duration);
  [[nodiscard]] std::size_t get_condition_count() const { return condition_count_; }

 private:
  struct Shard {
    Session session;
    std::string key;  // Selects the shard.
    std::vector<std::string> key_prefixes;
    Request request{Consistency::Strong};
    Reply reply;
  };

  // Sends to all shards at once. An empty duration_ms releases the lease.
  void exchange_requests(const std::string& duration_ms);

  Client& client_;
  const std::int64_t id_;
  std::vector<Shard> shards_;  // Those that can have such a record.
  std::size_t condition_count_ = 0;
  bool is_acquired_ = false;
};

}  // namespace tandemkv
