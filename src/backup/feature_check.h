#pragma once

#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/client.h"

namespace tandemkv {

// Tests whether shards support key scans and collections, which release 0.2.0 lacks, so that a
// command can fail before its first write. It changes no record, and tests each shard once.
class FeatureCheck {
 public:
  explicit FeatureCheck(Client& client);

  // Tests the shards that a scan of key_prefix visits.
  Status check_prefix(std::string_view key_prefix);
  // Tests the shards of the operations on collections.
  Status check_operations(std::span<const Operation> operations);

 private:
  Status check_shard(std::uint32_t shard);

  Client& client_;
  Session session_;
  const std::vector<std::string> fence_keys_;
  std::set<std::uint32_t> supporting_shards_;
};

}  // namespace tandemkv
