#include "archive/standby/standby_shards.h"

#include "common/cluster_id.h"

namespace tandemkv {

Status StandbyShard::add_effect(RoleClient& client, const Effect& effect) {
  // A node applies one entry's effects in slices, but appends them at once.
  constexpr std::size_t batch_bytes = std::size_t{256} << 10;
  const std::scoped_lock lock(mutex);
  if (has_conflict ||
      (!effects.is_empty() && effects.get_size() + effect.value.size() > batch_bytes)) {
    if (Status status = send_effects(client, cursor); !status.is_ok()) {
      return status;
    }
  }
  const bool is_new_record = effect.key != last_key;
  encode_fields(effects, Effect{is_new_record ? effect.key : "", effect.cell_name, effect.value});
  if (is_new_record) {
    last_key = effect.key;
  }
  return {};
}

Status StandbyShard::store_cursor(RoleClient& client, StandbyCursor next_cursor) {
  const std::scoped_lock lock(mutex);
  return send_effects(client, std::move(next_cursor));
}

// After a failure the effects stay, so no later batch can pass them.
Status StandbyShard::send_effects(RoleClient& client, StandbyCursor next_cursor) {
  if (has_conflict) {
    return make_role_conflict(id);
  }
  const ShardRole role =
      next_cursor.stage == StandbyStage::Promoted ? ShardRole::Primary : ShardRole::Standby;
  Status status =
      client.change_role(id, state, {role, encode_new_cursor(next_cursor)}, effects.get_view());
  has_conflict = status.code == ErrorCode::Conflict;
  if (status.is_ok()) {
    cursor = std::move(next_cursor);
    effects.clear_contents();
    last_key.clear();
  }
  return status;
}

StandbyShards::StandbyShards(const AdminClient& admin, CatalogPool& pool) : pool_(pool) {
  while (clients_.size() < pool.get_job_count()) {
    clients_.emplace_back(admin);
  }
}

Status StandbyShards::read_shards(BackupPart part) {
  shards_.clear();
  const Result<ShardTable> table = get_client().fetch_shard_table();
  if (!table.is_ok()) {
    return table.get_status();
  }
  if (const std::uint32_t founding_count = to_integer(table->get_metadata_shard());
      part.count > founding_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "--part has COUNT={}, but the cluster was created with shard_count={}",
                      part.count, founding_count);
  }
  for (const ShardId id : table->list_data_shards()) {
    if (part.has_shard(table->get_founder(id))) {
      shards_.emplace_back().id = id;
    }
  }
  return process_shards(select_stages(), [&](std::size_t job_index, StandbyShard& shard) {
    Result<RoleState> state = get_client(job_index).read_role(*table, shard.id);
    return state.is_ok() ? adopt_state(shard, std::move(*state)) : state.get_status();
  });
}

Status StandbyShards::adopt_state(StandbyShard& shard, RoleState state) {
  const ArchiveIdentity& identity = pool_.get_catalog().get_identity();
  const std::optional<StandbyCursor> cursor = decode_standby_cursor(state.detail.cursor);
  if (!cursor) {
    return make_error(ErrorCode::InvalidArgument, "a later release has written to shard {}",
                      shard.id);
  }
  if (cursor->stage != StandbyStage::None && cursor->archive_id != identity.archive_id) {
    return make_error(ErrorCode::InvalidArgument,
                      "the cluster has followed another archive than this one of cluster {}; use "
                      "the earlier URL, or create a new standby",
                      format_cluster_id(identity.cluster_id));
  }
  shard.hashes = state.hashes;
  shard.state = std::move(state);
  shard.cursor = *cursor;
  shard.has_conflict = false;
  return {};
}

StandbyShards::Selection StandbyShards::select_stages(StandbyStage first_stage,
                                                      StandbyStage last_stage) {
  Selection selection;
  for (StandbyShard& shard : shards_) {
    if (shard.cursor.stage >= first_stage && shard.cursor.stage <= last_stage) {
      selection.push_back(&shard);
    }
  }
  return selection;
}

Status StandbyShards::process_shards(const Selection& shards, const ShardAction& action) {
  std::vector<Status> conflicts(pool_.get_job_count());
  Status status = pool_.process_items(shards.size(), [&](std::size_t job_index, std::size_t index) {
    Status result = action(job_index, *shards[index]);
    if (result.code == ErrorCode::Conflict) {
      conflicts[job_index] = std::exchange(result, {});
    }
    return result;
  });
  const auto conflict = std::ranges::find_if_not(conflicts, &Status::is_ok);
  return status.is_ok() && conflict != conflicts.end() ? *conflict : status;
}

// An applier writes to each shard every second, which a distant command can need to read them all.
Status StandbyShards::take_shards_from_appliers() {
  using enum StandbyStage;
  const auto take_shard = [&](std::size_t job_index, StandbyShard& shard) {
    Status status;
    while (status.is_ok() && shard.cursor.stage == Following) {
      StandbyCursor cursor = shard.cursor;
      cursor.stage = Promoting;
      status = shard.store_cursor(get_client(job_index), std::move(cursor));
      if (shard.has_conflict && shard.state.hashes == shard.hashes) {
        status = adopt_state(shard, shard.state);
      }
    }
    return status;
  };
  return process_shards(select_stages(Following, Following), take_shard);
}

Status StandbyShards::set_stage(const Selection& shards, StandbyStage stage) {
  return process_shards(shards, [&](std::size_t job_index, StandbyShard& shard) {
    StandbyCursor cursor = shard.cursor;
    cursor.stage = stage;
    cursor.archive_id = pool_.get_catalog(job_index).get_identity().archive_id;
    return shard.store_cursor(get_client(job_index), std::move(cursor));
  });
}

Status StandbyShards::read_states(
    const std::vector<ShardId>& shards,
    const std::function<Status(ClusterReader&, ShardId, const TransactionsReply&)>& handle_shard) {
  if (shards.empty()) {
    return {};
  }
  const std::unique_ptr<AdminClient> admin = get_client().get_admin().open_sibling();
  std::vector<std::unique_ptr<AdminClient>> job_clients;
  job_clients.push_back(admin->open_sibling());
  ClusterReader reader(*admin, std::move(job_clients));
  const Result<std::map<ShardId, TransactionsReply>> transactions = reader.open_markers(shards);
  Status status = transactions.get_status();
  for (std::size_t index = 0; index < shards.size() && status.is_ok(); ++index) {
    status = handle_shard(reader, shards[index], transactions->at(shards[index]));
  }
  return status;
}

std::vector<ShardId> list_shard_ids(const StandbyShards::Selection& shards) {
  std::vector<ShardId> ids;
  for (const StandbyShard* shard : shards) {
    ids.push_back(shard->id);
  }
  return ids;
}

}  // namespace tandemkv
