#pragma once

#include <functional>
#include <vector>

#include "worker/checkpointer.h"
#include "worker/frozen_shard.h"

namespace tandemkv {

// Freezes a replica's state at the marker entries that a subscriber awaits.
class ShardFreezer final : public MarkerListener {
 public:
  using Filter = std::function<bool(ShardId, std::string_view label)>;
  using Handler = std::function<void(FrozenShard)>;

  ShardFreezer(RecordStore& store, ReplicaSet& replicas, Checkpointer& checkpointer)
      : store_(store), replicas_(replicas), checkpointer_(checkpointer) {}

  // A marker goes to the first subscriber whose filter accepts it.
  void add_subscriber(Filter filter, Handler handler) {
    subscribers_.emplace_back(std::move(filter), std::move(handler));
  }
  void handle_marker(ShardId shard, std::string_view label) override;

 private:
  RecordStore& store_;
  ReplicaSet& replicas_;
  Checkpointer& checkpointer_;
  std::vector<std::pair<Filter, Handler>> subscribers_;
};

}  // namespace tandemkv
