#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "bench/backend.h"
#include "bench/peers/peer_connection.h"

namespace tandemkv::bench {

using PeerConnector = std::function<std::unique_ptr<PeerConnection>(
    TcpStreams&, const std::string& address, Consistency)>;

// Runs the set and get operations of requests on another store, one request per session at a time.
// Each client has one connection per shard and consistency, so that durable writes delay no other
// request. Requests have no timeout: a late reply counts with its latency.
std::unique_ptr<Backend> open_peer_backend(BackendOptions options,
                                           const std::vector<std::string>& shard_addresses,
                                           const PeerConnector& connect_peer);

}  // namespace tandemkv::bench
