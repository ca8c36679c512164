#pragma once

#include <map>
#include <optional>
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
  // I6: true once this node has claimed all keys of a shard that the map lists as unconverted.
  [[nodiscard]] bool is_shard_converted(ShardId shard) const;

 private:
  // The search of an unconverted shard, in one term of its leader.
  struct Conversion {
    Term term = Term::None;
    std::optional<LogIndex> last_index;  // No later entry writes a version 1 record.
    KeyRange remaining_range;
    bool is_complete = false;
  };

  // Returns the range to search, or null until the store has all version 1 records.
  const KeyRange* prepare_conversion(const Replica& replica);
  // Continues with rest, or with the next shard if its begin is empty.
  void continue_search(ShardId shard, const KeyRange& rest);
  void abandon_search(ShardId shard);
  void search_next_shard();
  void search_range(ShardId shard, const KeyRange& range);
  // Then searches rest, unless its begin is empty.
  void update_records(ShardId shard, std::string_view pairs, KeyRange rest);

  Node& node_;
  // The term and checkpoint index of each shard at its last search.
  std::map<ShardId, std::pair<Term, LogIndex>> searched_states_;
  std::map<ShardId, std::pair<Term, LogIndex>> converted_states_;
  std::map<ShardId, Conversion> conversions_;
  bool is_converting_ = false;  // The running search belongs to an item of conversions_.
  Instant next_search_time_;    // Instant::max() during a search.
  SessionId last_session_ = SessionId{1} << 63;  // Above those of the node's other requests.
};

}  // namespace tandemkv
