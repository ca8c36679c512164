#pragma once

#include <memory>
#include <string_view>

#include "data/effect_buffer.h"
#include "data/effect_queue.h"
#include "raft/election.h"
#include "shard/shard_environment.h"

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
  // Discards all cells, and continues with those of another generation of the store.
  void reset_cells(std::uint32_t generation);

  // effects belong to the entry at index, which the log keeps until get_queue() lacks it. storage
  // holds effects that are not in the log.
  void add_effects(LogIndex index, std::string_view effects,
                   std::unique_ptr<ByteBuffer> storage = nullptr);
  [[nodiscard]] const EffectQueue& get_queue() const { return queue_; }
  // Moves effects to the cache, and schedules the shard if more remain. Returns the work.
  std::size_t apply_slice(std::size_t max_work);
  void finish_queued_effects() { queue_.apply_slice(*cache_, SIZE_MAX); }

  bool prepare_to_lead() override;
  [[nodiscard]] bool is_ready_to_lead() const;
  // Call once per tick. is_following: another node is known to lead.
  void run_timers(bool is_following);

  // As the functions of CellCache, for the buffer too. Precondition of the first two: the queue is
  // empty.
  void begin_write_back();
  void begin_freeze();
  [[nodiscard]] bool is_freezing() const { return is_freezing_; }
  bool write_back_records(ByteBuffer& pairs, std::size_t max_record_count);

 private:
  [[nodiscard]] bool needs_cache() const {
    return rank_ == LeaderRank::Preferred || (rank_ == LeaderRank::Successor && has_followed_) ||
           is_candidate_;
  }
  [[nodiscard]] bool can_apply_buffer() const;
  void replace_cache(std::string generation_prefix);
  void select_buffer();

  const ShardEnvironment& environment_;
  const ShardId shard_;
  std::unique_ptr<CellCache> cache_;
  EffectQueue queue_;
  EffectBuffer buffer_;
  // The effects since the last checkpoint that a recovery would not defer with today's placement.
  std::size_t cached_effect_bytes_ = 0;
  // The last batch with effects of the buffer. Until it is durable, a load could miss them.
  StoreBatchNumber buffer_store_batch_ = 0;
  Instant candidacy_end_time_;
  LeaderRank rank_ = LeaderRank::Other;
  bool has_followed_ = false;       // Until then a successor defers, which shortens a restart.
  bool is_candidate_ = false;       // Since prepare_to_lead, and while the replica leads.
  bool is_cache_outdated_ = false;  // The selected effects will reach the store without it.
  bool is_freezing_ = false;
};

}  // namespace tandemkv
