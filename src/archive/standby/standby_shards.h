#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "archive/catalog/catalog_pool.h"
#include "archive/standby/role_client.h"
#include "archive/standby/standby_cursor.h"
#include "backup/backup_format.h"
#include "backup/cluster_reader.h"
#include "data/effects.h"

namespace tandemkv {

// One shard of a standby, as this process has last read or written it.
struct StandbyShard {
  // These two are thread-safe. The first sends a batch once that is full. After one Conflict, they
  // return that until the shard is read again.
  Status add_effect(RoleClient& client, const Effect& effect);
  // Sends the remaining effects together with next_cursor, whose stage decides the role.
  Status store_cursor(RoleClient& client, StandbyCursor next_cursor);

  ShardId id{};
  RoleState state;
  StandbyCursor cursor;  // That of state.
  HashRange hashes;      // That of state, which threads can read without the mutex.

  std::mutex mutex;
  bool has_conflict = false;  // Then state is the present one, and cursor is not.
  ByteBuffer effects;
  std::string last_key;  // Of effects.

 private:
  Status send_effects(RoleClient& client, StandbyCursor next_cursor);
};

// The shards of one part of a standby, with a thread for each catalog of a pool.
class StandbyShards {
 public:
  using Selection = std::vector<StandbyShard*>;
  using ShardAction = std::function<Status(std::size_t job_index, StandbyShard&)>;

  StandbyShards(const AdminClient& admin, CatalogPool& pool);

  [[nodiscard]] CatalogPool& get_pool() const { return pool_; }
  [[nodiscard]] RoleClient& get_client(std::size_t job_index = 0) { return clients_.at(job_index); }
  // Replaces all shards by the present ones. Fails if one has followed another cluster.
  Status read_shards(BackupPart part = {});
  // In ascending order of their ids.
  Selection select_stages(StandbyStage first_stage = StandbyStage::None,
                          StandbyStage last_stage = StandbyStage::Promoted);
  // A Conflict is returned last, and stops no other shard. So concurrent processes divide the
  // shards, where each would otherwise end the other's step.
  Status process_shards(const Selection& shards, const ShardAction& action);
  // Keeps the rest of each cursor.
  Status set_stage(const Selection& shards, StandbyStage stage);
  // From the stage Following to Promoting, also if appliers have written since read_shards.
  Status take_shards_from_appliers();

  // Passes a reader that holds the present states of shards, and their transactions. It causes a
  // checkpoint on every node.
  Status read_states(
      const std::vector<ShardId>& shards,
      const std::function<Status(ClusterReader&, ShardId, const TransactionsReply&)>& handle_shard);

 private:
  Status adopt_state(StandbyShard& shard, RoleState state);

  CatalogPool& pool_;
  std::vector<RoleClient> clients_;
  std::deque<StandbyShard> shards_;
};

std::vector<ShardId> list_shard_ids(const StandbyShards::Selection& shards);

}  // namespace tandemkv
