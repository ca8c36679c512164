#pragma once

#include <map>
#include <utility>

#include "node/node.h"

namespace tandemkv {

// Deletes the records with obsolete_record_prefix from the shards that a node leads. The store has
// a record only after a checkpoint, so it searches a shard again after each.
// It also claims the keys of version 1 idempotency records in the present format, since a request
// finds such a record only if it has the same first key.
class ObsoleteRecordRemover {
 public:
  // No callback of node may run after the destruction of this object.
  explicit ObsoleteRecordRemover(Node& node) : node_(node) {}

  void run_pending_work();

 private:
  void search_next_shard();
  void search_range(ShardId shard, const KeyRange& range);
  // Then searches rest, unless its begin is empty.
  void update_records(ShardId shard, std::string_view pairs, KeyRange rest);

  Node& node_;
  // The term and checkpoint index of each shard at its last search.
  std::map<ShardId, std::pair<Term, LogIndex>> searched_states_;
  std::map<ShardId, std::pair<Term, LogIndex>> converted_states_;
  Instant next_search_time_;                     // Instant::max() during a search.
  SessionId last_session_ = SessionId{1} << 63;  // Above those of the node's other requests.
};

}  // namespace tandemkv
