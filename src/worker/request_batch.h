#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/byte_buffer.h"
#include "net/transport.h"
#include "store/prefetcher.h"
#include "worker/replica_set.h"

namespace tandemkv {

struct DecodedRequest {
  ConnectionId connection = ConnectionId::None;
  ClientRequest request;
  std::string_view encoded_request;
  bool is_from_reader = false;
  Status status;                      // Of its validation.
  std::vector<Operation> operations;  // If it is valid and of a kind that has any.
};

// Collects the client requests of one loop iteration, over all connections, and prefetches their
// cells together before they run in their order of arrival.
class RequestBatch {
 public:
  RequestBatch(const ShardEnvironment& environment, const ClusterConfig& config,
               const ReplicaSet& replicas);

  // Returns false, and adds nothing, if the request is malformed or its shard does not exist.
  bool add_request(ConnectionId connection, Rights rights, std::string_view encoded_request);
  void run_requests();

 private:
  void prefetch_state(std::span<const DecodedRequest> items);
  void add_targets(const RecordTable& table, Operations operations);
  void prefetch_elements();
  void run_request(const DecodedRequest& item);
  void sample_key(const DecodedRequest& item);

  const ShardEnvironment& environment_;
  const ClusterConfig& config_;
  const ReplicaSet& replicas_;
  std::array<DecodedRequest, Prefetcher::capacity> requests_;
  std::size_t request_count_ = 0;
  std::size_t operation_count_ = 0;
  ByteBuffer bytes_;  // Never grows, so views into it stay valid.
  Prefetcher prefetcher_;
  std::vector<std::pair<const Operation*, std::size_t>> list_operations_;  // With their targets.
  std::vector<const Cell*> elements_;
};

}  // namespace tandemkv
