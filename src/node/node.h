#pragma once

#include <cstdint>
#include <memory>

#include "common/config.h"
#include "common/types.h"
#include "net/transport.h"
#include "storage/record_store.h"
#include "storage/wal.h"

namespace tandemkv {

struct NodeEnvironment {
  const Clock& clock;
  Transport& transport;
  Wal& wal;
  RecordStore& store;
  std::uint64_t random_seed = 0;  // Must differ at every start: it yields the boot id.
};

// All replicas of one process, without I/O or threads. The server and the simulator both run it.
// It is the handler of inbound connections. The environment must make no call after destruction.
class Node : public TransportHandler {
 public:
  // Recovers from the store and the WAL. Fails if they belong to another node, cluster or format.
  static Result<std::unique_ptr<Node>> open_node(ClusterConfig config, NodeId id,
                                                 NodeEnvironment environment);

  // Call after each batch of events, before output is sent. Returns the latest time for the next
  // call, which is the present if background work is waiting.
  Instant run_pending_work();

  // Starts a planned stop: transfers every leadership after draining its log.
  void begin_shutdown();
  [[nodiscard]] bool is_shutdown_complete() const;
};

}  // namespace tandemkv
