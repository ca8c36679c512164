#include "archive/reader/cut_locks.h"

#include <map>

#include "archive/reader/base_reader.h"
#include "archive/reader/log_replay.h"
#include "backup/lock_resolution.h"
#include "worker/frozen_shard.h"

namespace tandemkv {
namespace {

// The locks and kept results of a shard, from a point in its log on.
struct OpenTransactions {
  void apply_entry(const Entry& entry, LogIndex index) {
    ControlState& state = later.control_state;
    const auto erase_earlier_lock = [&](const TransactionId& transaction) {
      std::erase_if(earlier.prepared_parts,
                    [&](const auto& part) { return part.transaction == transaction; });
    };
    if (entry.kind == EntryKind::Decision) {
      const TransactionId transaction = decode_trusted<DecisionDetail>(entry.detail).transaction;
      erase_earlier_lock(transaction);
      if (state.get_locks().find_item(transaction) == nullptr) {
        return;
      }
    } else if (entry.kind == EntryKind::Prepare && entry.outcome == ErrorCode::Ok) {
      erase_earlier_lock(decode_trusted<PrepareDetail>(entry.detail).transaction);
    } else if (entry.kind != EntryKind::Prepare && entry.kind != EntryKind::StrongWrite &&
               entry.kind != EntryKind::Cancel && entry.kind != EntryKind::DiscardResults) {
      return;
    }
    state.apply_entry(entry, index);
  }

  // Of the base, without the locks that have ended. A result that the shard has discarded since is
  // still true, and an abort follows only the failure of some part (T4).
  TransactionsReply earlier;
  FrozenShard later;  // Only its shard and its control state are set.
};

}  // namespace

Result<std::vector<std::vector<std::string>>> resolve_cut_locks(
    CatalogPool& pool, const ManifestIndex& manifest, const ProgressHandler& report_progress) {
  const std::size_t shard_count = manifest.shards.size();
  std::vector<OpenTransactions> shards(shard_count);
  std::vector<LogSpan> spans(shard_count);
  Status status = pool.process_items(shard_count, [&](std::size_t job_index, std::size_t index) {
    const auto& [shard, cut, segment, base, gapless_index] = manifest.shards[index];
    shards[index].later.shard = shard;
    spans[index] = {shard, segment, std::max(cut.detail.oldest_open_index, base.id.index),
                    cut.index};
    // No lock or result moves to a child, so only a shard's own base can be reached.
    if (cut.detail.oldest_open_index > base.id.index) {
      return Status();
    }
    Result<TransactionsReply> reply = read_base_transactions(pool.get_catalog(job_index), base.id);
    if (reply.is_ok()) {
      shards[index].earlier = std::move(*reply);
    }
    return reply.get_status();
  });
  const auto apply_entry = [&](const ReplayedEntry& replayed) {
    shards[replayed.span_index].apply_entry(replayed.entry, replayed.index);
    return Status();
  };
  if (status = status.is_ok() ? replay_logs(pool, spans, apply_entry, report_progress) : status;
      !status.is_ok()) {
    return status;
  }
  // The keys only label the effects: each result names its shard itself.
  std::map<ShardId, TransactionsReply> replies;
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    replies[ShardId{2 * index}] = std::move(shards[index].earlier);
    replies[ShardId{2 * index + 1}] = shards[index].later.get_transactions();
  }
  std::vector<std::vector<std::string>> effects(shard_count);
  for (auto& [label, lock_effects] : list_committed_effects(replies)) {
    effects[to_integer(label) / 2].push_back(std::move(lock_effects));
  }
  return effects;
}

}  // namespace tandemkv
