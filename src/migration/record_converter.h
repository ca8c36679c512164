#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string_view>

#include "node/node.h"

namespace tandemkv {

// Converts the records that the gateways of earlier releases have written. It claims the keys of
// version 1 idempotency records in the present format (I6), and deletes the records with
// obsolete_record_prefix. A process searches each shard that it leads once.
class RecordConverter {
 public:
  // No callback of node may run after the destruction of this object.
  explicit RecordConverter(Node& node) : node_(node) {}

  void run_pending_work();
  [[nodiscard]] bool is_shard_converted(ShardId shard) const;

 private:
  // The search of a shard, in one term of its leader.
  struct Conversion {
    Term term = Term::None;
    std::optional<LogIndex> last_index;  // No later entry writes an old record.
    std::deque<KeyRange> remaining_ranges;
  };

  // Returns false until the store has all old records of the shard.
  bool prepare_conversion(const Replica& replica);
  void search_next_shard();
  void search_next_range(ShardId shard);
  void convert_records(ShardId shard, const ScanResult& result);
  // next_key is empty at the end of the range.
  void continue_search(ShardId shard, const std::string& next_key);
  void delay_search();

  Node& node_;
  std::map<ShardId, Conversion> conversions_;
  Instant next_search_time_;                     // Instant::max() during a search.
  SessionId last_session_ = SessionId{1} << 63;  // Above those of the node's other requests.
};

}  // namespace tandemkv
