#include "archive/standby/standby_applier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/catalog/manifest_search.h"
#include "archive/standby/cell_copying.h"
#include "store/store_keys.h"

namespace tandemkv {

Result<bool> StandbyApplier::run_step() {
  const auto start_time = std::chrono::steady_clock::now();
  Result<bool> has_advanced = advance_shards();
  // Without a new cut, no write would show that a promotion has taken over.
  if (!has_advanced.is_ok()) {
    read_time_ = {};
  } else if (*has_advanced || start_time > read_time_) {
    read_time_ = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  }
  return has_advanced.get_status().code == ErrorCode::Conflict ? false : has_advanced;
}

Result<bool> StandbyApplier::advance_shards() {
  using enum StandbyStage;
  Status status =
      std::chrono::steady_clock::now() < read_time_ ? Status() : standby_.read_shards(part_);
  if (status.is_ok() && !standby_.select_stages(Promoting).empty()) {
    is_finished_ = true;
    return false;
  }
  if (status.is_ok() && !standby_.select_stages(None, None).empty()) {
    status = claim_shards();
  }
  if (status = status.is_ok() ? manifests_.read_new_objects() : status; !status.is_ok()) {
    return status;
  }
  const Manifest& last = manifests_.get_last();
  if (last.number == 0) {
    report_progress_("waiting for the first cut of the archive");
    return false;
  }
  if (!standby_.select_stages(Claimed, Loading).empty()) {
    status = load_shards();
    return status.is_ok() ? Result(true) : status;
  }
  const StandbyShards::Selection shards = standby_.select_stages();
  const auto get_first_cursor = [&]() -> const StandbyCursor& {
    return (*std::ranges::min_element(
                shards, {},
                [](const StandbyShard* shard) { return shard->cursor.manifest_number; }))
        ->cursor;
  };
  const std::uint64_t first_number = get_first_cursor().manifest_number;
  const Result<Manifest> manifest =
      find_reachable_manifest(standby_.get_pool().get_catalog(), shards, last);
  const auto report_long_step = [&](std::string_view line) {
    constexpr std::uint64_t max_quiet_count = 30;
    if (manifest->number > first_number + max_quiet_count) {
      report_progress_(line);
    }
  };
  status = manifest.is_ok() ? apply_logs(standby_, shards, *manifest, report_long_step)
                            : manifest.get_status();
  if (!status.is_ok()) {
    return status;
  }
  if (cut_time_ms_.exchange(get_first_cursor().time_ms) == 0) {
    spdlog::info("the standby follows the archive, and has reached {}",
                 describe_manifest(*manifest));
  }
  if (manifest->number < last.number) {
    return make_error(ErrorCode::Unavailable,
                      "a gap of the archive follows {}; the standby can be promoted at that cut, "
                      "and must otherwise be created again",
                      describe_manifest(*manifest));
  }
  return manifest->number > first_number;
}

Status StandbyApplier::check_empty_shards(const StandbyShards::Selection& shards) {
  std::vector<ShardId> ids;
  for (const StandbyShard* shard : shards) {
    ids.push_back(shard->id);
  }
  return standby_.read_states(
      ids, [](ClusterReader& reader, ShardId id, const TransactionsReply& transactions) {
        const auto make_data_error = [id](std::string_view description) {
          return make_error(ErrorCode::InvalidArgument,
                            "a standby must start as an empty cluster, but shard {} has {}", id,
                            description);
        };
        if (!transactions.prepared_parts.empty()) {
          return make_data_error("a prepared transaction");
        }
        return reader.read_cells(0, id, "", [&](std::string_view pairs) {
          StorePair pair;
          Decoder{pairs}(pair);
          return pairs.empty() ? Status()
                               : make_data_error("key " + quote_bytes(get_record_key(pair.key)));
        });
      });
}

// A wrong --config must not stop a cluster that serves, even if this part of it is empty.
Status StandbyApplier::claim_shards() {
  using enum StandbyStage;
  const auto check_role = [](const StandbyShard* shard) {
    return shard->state.detail.role != ShardRole::Primary;
  };
  Status status = standby_.read_shards();
  if (status.is_ok() && (standby_.get_client().get_admin().find_cluster_id() ==
                             standby_.get_pool().get_catalog().get_identity().cluster_id ||
                         std::ranges::any_of(standby_.select_stages(None, None), check_role))) {
    return {ErrorCode::InvalidArgument,
            "the cluster is that of the archive, or is fenced; a standby must be a new cluster"};
  }
  status = status.is_ok() ? check_empty_shards(standby_.select_stages(None, None)) : status;
  // Another part may have loaded the cells that the check has found.
  if (status.code == ErrorCode::InvalidArgument) {
    const std::size_t open_count = standby_.select_stages(None, None).size();
    if (standby_.read_shards().is_ok() && standby_.select_stages(None, None).size() < open_count) {
      return {ErrorCode::Conflict};
    }
  }
  status = status.is_ok() ? standby_.read_shards(part_) : status;
  return status.is_ok() ? standby_.set_stage(standby_.select_stages(None, None), Claimed) : status;
}

Status StandbyApplier::load_shards() {
  using enum StandbyStage;
  if (const StandbyShards::Selection claimed = standby_.select_stages(Claimed, Claimed);
      !claimed.empty()) {
    // A client may have written before the claim. Or a process of the same part has loaded cells
    // since, and then a change of the cursor fails.
    if (Status status = check_empty_shards(claimed); !status.is_ok()) {
      const Status change_status = standby_.set_stage(claimed, Claimed);
      return change_status.is_ok() ? status : change_status;
    }
    return standby_.process_shards(claimed, [&](std::size_t job_index, StandbyShard& shard) {
      StandbyCursor cursor = move_cursor(shard.cursor, manifests_.get_last(), shard.hashes);
      cursor.stage = Loading;
      return shard.store_cursor(standby_.get_client(job_index), std::move(cursor));
    });
  }
  StandbyShards::Selection shards = standby_.select_stages(Loading, Loading);
  const std::uint64_t number = shards.front()->cursor.manifest_number;
  std::erase_if(shards,
                [&](const StandbyShard* shard) { return shard->cursor.manifest_number != number; });
  const Result<Manifest> manifest =
      read_retained_manifest(standby_.get_pool().get_catalog(), number);
  if (!manifest.is_ok()) {
    return manifest.get_status();
  }
  // A later cut would not delete what the interrupted load has written.
  if (manifest->number == 0) {
    return make_error(
        ErrorCode::InvalidArgument,
        "cut:{} was pruned before the standby had loaded it; create the standby again", number);
  }
  spdlog::info("loading {} shards as of {}", shards.size(), describe_manifest(*manifest));
  return load_cells(standby_, shards, *manifest, report_progress_);
}

}  // namespace tandemkv
