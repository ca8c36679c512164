#include "backup/lock_resolution.h"

#include "data/stored_outcome.h"

namespace tandemkv {

// A transaction commits exactly if each deciding part has a kept success in the cut: a shard
// discards that only after an abort, or after the lock's shard has committed the decision.
std::vector<std::pair<ShardId, std::string>> list_committed_effects(
    const std::map<ShardId, TransactionsReply>& cut) {
  std::map<TransactionId, std::string_view> kept_results;
  std::map<TransactionId, std::string_view> kept_failures;
  for (const auto& [shard, reply] : cut) {
    for (const TransactionId& part : reply.committed) {
      kept_results.try_emplace(part);
    }
    for (const TransactionsReply::SharedOutcome& shared : reply.shared_outcomes) {
      kept_results[shared.part] = shared.outcome;
    }
    for (const TransactionsReply::SharedOutcome& shared : reply.shared_failures) {
      kept_failures[shared.part] = shared.outcome;
    }
  }
  std::vector<std::pair<ShardId, std::string>> committed_effects;
  for (const auto& [shard, reply] : cut) {
    std::map<TransactionId, TransactionsReply::PartList> lists;
    for (const TransactionsReply::PartList& list : reply.part_lists) {
      lists[list.transaction] = list;
    }
    for (const auto& [transaction, effects] : reply.prepared_parts) {
      const TransactionsReply::PartList& list =
          lists.insert({transaction, {.deciding_parts = {transaction}}}).first->second;
      std::string outcomes;
      std::size_t success_count = 0;
      for (const TransactionId& part : list.deciding_parts) {
        if (const auto kept = kept_results.find(part); kept != kept_results.end()) {
          ++success_count;
          outcomes += list.collects_outcomes ? kept->second : "";
        } else if (list.collects_outcomes && kept_failures.contains(part)) {
          // The client may have reported the failure as stored under the key (I7).
          committed_effects.emplace_back(shard,
                                         make_failure_effects(effects, kept_failures.at(part)));
        }
      }
      if (success_count == list.deciding_parts.size()) {
        add_part_outcomes(committed_effects.emplace_back(shard, effects).second, outcomes);
      }
    }
  }
  return committed_effects;
}

}  // namespace tandemkv
