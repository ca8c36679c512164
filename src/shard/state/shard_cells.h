#pragma once

#include <memory>
#include <string_view>
#include <utility>

#include "data/effect_queue.h"
#include "data/pending_versions.h"
#include "raft/election.h"
#include "shard/shard_environment.h"
#include "shard/state/entry_buffer.h"

namespace tandemkv {

// A1: the position of a replica in the order of leaders that the placement gives.
enum class LeaderRank : std::uint8_t { Preferred, Successor, Other };

// The cells of one replica that the store lacks, and their way into it (A1 to A3).
//
// From the oldest value of a cell to the newest, they are in the store, the cache, the queue and
// the buffer. A leader's buffer is empty.
class ShardCells final : public CandidateState {
 public:
  ShardCells(const ShardEnvironment& environment, ShardId shard);

  // A replica that is not ready to lead may replace the cache in write_back_records.
  [[nodiscard]] CellCache& get_cache() const { return *cache_; }
  // True if add_effects leaves the cache alone.
  [[nodiscard]] bool is_deferring() const;
  void set_rank(LeaderRank rank) { rank_ = rank; }
  // H11: until end_time, the replica keeps a cache in place of the placement's successor.
  void act_as_substitute(Instant end_time) {
    is_substitute_ = true;
    substitution_end_time_ = end_time;
  }
  // A leader's versions know the cells of its entries. They are null at a follower.
  void set_versions(PendingVersions* versions) { versions_ = versions; }
  [[nodiscard]] const PendingVersions* get_versions() const { return versions_; }
  // Discards all cells, and continues with those of another generation of the store.
  void reset_cells(std::string generation_prefix);

  // effects belong to the entry at index, which the log keeps until get_queue() lacks it. storage
  // holds effects that are not in the log.
  void add_effects(LogIndex index, std::string_view effects,
                   std::unique_ptr<ByteBuffer> storage = nullptr);
  // Takes the place of add_effects for the entries of run. Precondition: is_deferring().
  void defer_entries(SharedRun run);
  [[nodiscard]] bool has_deferred_entries() const { return !buffer_.is_empty(); }
  [[nodiscard]] const EffectQueue& get_queue() const { return queue_; }
  // Moves effects to the cache, and schedules the shard if more remain. Returns the work.
  std::size_t apply_slice(std::size_t max_work);
  void finish_queued_effects() { queue_.apply_slice(*cache_, SIZE_MAX); }

  bool prepare_to_lead() override;
  [[nodiscard]] bool is_ready_to_lead() const;
  [[nodiscard]] bool is_leader_or_candidate() const { return is_candidate_; }
  // Call once per tick. is_following: another node is known to lead.
  void run_timers(bool is_following);

  // As the functions of CellCache, for the buffer too. Precondition of the first two: the queue is
  // empty.
  void begin_write_back();
  void begin_freeze();
  [[nodiscard]] bool is_freezing() const { return is_freezing_; }
  bool write_back_records(ByteBuffer& pairs, DeferredPairs& deferred_pairs,
                          std::size_t max_record_count);
  [[nodiscard]] bool has_entries_in_open_batch() const {
    return buffer_store_batch_ == environment_.cache_account.open_store_batch;
  }
  // An estimate of the bytes that write_back_records has yet to append.
  [[nodiscard]] std::size_t estimate_selected_bytes() const;
  // A3: true if the replica cannot lead before write_back_records has returned true.
  [[nodiscard]] bool is_awaiting_write_back() const {
    return needs_cache() && buffer_.has_selection();
  }

  // This replica's part of CacheAccount::replay_bytes.
  [[nodiscard]] std::int64_t get_replay_bytes() const {
    return replay_bytes_ + cache_->get_replay_bytes();
  }
  // Call when the checkpoint of the last begin_write_back has stored the replica's metadata.
  void release_replay_bytes() { add_replay_bytes(-std::exchange(captured_replay_bytes_, 0)); }

 private:
  [[nodiscard]] bool needs_cache() const {
    return rank_ == LeaderRank::Preferred || (rank_ == LeaderRank::Successor && has_followed_) ||
           is_candidate_ || is_substitute_;
  }
  [[nodiscard]] bool can_apply_buffer() const;
  void replace_cache(std::string generation_prefix);
  void select_buffer();
  void add_replay_bytes(std::int64_t byte_count);
  void reserve_entry_replay();

  const ShardEnvironment& environment_;
  const ShardId shard_;
  std::unique_ptr<CellCache> cache_;
  PendingVersions* versions_ = nullptr;
  EffectQueue queue_;
  EntryBuffer buffer_;
  // What the entries since the last begin_write_back would take in the buffer.
  std::int64_t entry_replay_bytes_ = 0;
  std::int64_t captured_replay_bytes_ = 0;  // What precedes that call, until it is released.
  std::int64_t replay_bytes_ = 0;           // Without what cache_ has added, so it may be negative.
  // The last batch with effects of the buffer. Until it is durable, a load could miss them.
  StoreBatchNumber buffer_store_batch_ = 0;
  Instant candidacy_end_time_;
  Instant substitution_end_time_;
  LeaderRank rank_ = LeaderRank::Other;
  bool is_substitute_ = false;
  bool has_followed_ = false;       // Until then a successor defers, which shortens a restart.
  bool is_candidate_ = false;       // Since prepare_to_lead, and while the replica leads.
  bool is_cache_outdated_ = false;  // The selected effects will reach the store without it.
  bool is_freezing_ = false;
};

}  // namespace tandemkv
