#pragma once

#include <cstdint>
#include <functional>
#include <optional>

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
  //
  // An operator's change has the command_count that its command has read. It increments that count,
  // even if it changes nothing, and fails with Conflict if another one has done so first. So a
  // request that its command has abandoned cannot take effect after a later command.
  void change_map(std::vector<MapChange> changes, int attempt_count, Callback callback,
                  std::optional<std::int64_t> command_count = {});
  void read_command_count(std::function<void(const Result<std::int64_t>&)> callback);
  // Sends request to the metadata shard.
  void submit_request(Request request, ReplyCallback callback);

 private:
  void write_changes(const std::vector<MapChange>& changes, const Callback& callback,
                     std::optional<std::int64_t> command_count);

  Node& node_;
  SessionId last_session_ = 0;
};

}  // namespace tandemkv
