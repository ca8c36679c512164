#pragma once

#include <functional>

#include "cluster/map_change.h"
#include "node/node.h"

namespace tandemkv {

// Reads and changes the cluster map in the metadata shard. The record has the node list apart from
// the rest, and a read returns only the parts that are newer than the local map.
class MapStore {
 public:
  using Callback = std::function<void(const Status&)>;

  explicit MapStore(Node& node) : node_(node) {}

  // Both give a newer map to the node before they call callback.
  void refresh_map(Consistency consistency, Callback callback);
  // Applies changes to the latest map by compare-and-set. Fails with Conflict if another change
  // comes first in each of attempt_count attempts.
  void change_map(std::vector<MapChange> changes, int attempt_count, Callback callback);

 private:
  void write_changes(const std::vector<MapChange>& changes, const Callback& callback);
  void submit_request(Request request, ReplyCallback callback);

  Node& node_;
  SessionId last_session_ = 0;
};

}  // namespace tandemkv
