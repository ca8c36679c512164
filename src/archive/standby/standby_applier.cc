#include "archive/standby/standby_applier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/catalog/manifest_search.h"
#include "archive/standby/cell_copying.h"
#include "archive/standby/complete_cut.h"
#include "store/store_keys.h"

namespace tandemkv {

Result<bool> StandbyApplier::run_step() {
  const auto start_time = std::chrono::steady_clock::now();
  Result<bool> has_advanced = advance_shards();
  // Without a new cut, no write would show that a promotion has taken over.
  if (!has_advanced.is_ok()) {
    record_conflicts();
    read_time_ = {};
  } else if ((*has_advanced && contested_shards_.empty()) || start_time > read_time_) {
    read_time_ = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  }
  return has_advanced.get_status().code == ErrorCode::Conflict ? false : has_advanced;
}

void StandbyApplier::record_conflicts() {
  for (const StandbyShard* shard : standby_.select_stages()) {
    // A split changes the hashes.
    if (shard->has_conflict && shard->state.hashes == shard->hashes) {
      ContestedShard& contested = contested_shards_[shard->id];
      contested.nonce = 0;
      contested.quiet_interval =
          std::min<Duration>(2 * contested.quiet_interval, std::chrono::minutes(1));
    }
  }
}

StandbyShards::Selection StandbyApplier::select_uncontested_shards(StandbyStage stage) {
  const auto time = std::chrono::steady_clock::now();
  StandbyShards::Selection shards = standby_.select_stages(stage, stage);
  std::erase_if(shards, [&](const StandbyShard* shard) {
    const auto item = contested_shards_.find(shard->id);
    if (item == contested_shards_.end()) {
      return false;
    }
    ContestedShard& contested = item->second;
    if (std::exchange(contested.nonce, shard->cursor.nonce) != shard->cursor.nonce) {
      contested.resume_time = time + contested.quiet_interval;
    }
    // Only a new read shows that the cursor has not changed.
    return time < contested.resume_time || time < read_time_;
  });
  return shards;
}

Result<bool> StandbyApplier::advance_shards() {
  using enum StandbyStage;
  Status status =
      std::chrono::steady_clock::now() < read_time_ ? Status() : standby_.read_shards(part_);
  const bool is_loading = !standby_.select_stages(None, Loading).empty();
  if (status.is_ok() && !is_loading && !standby_.select_stages(Promoting).empty()) {
    return handle_promotion();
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
    return load_shards();
  }
  Result<bool> has_advanced = apply_next_cuts();
  if (has_advanced.is_ok() || has_advanced.get_status().code == ErrorCode::Conflict) {
    return has_advanced;
  }
  const Result<StandbyShards::Selection> shards = select_shards_to_reload();
  if (!shards.is_ok()) {
    return shards.get_status();
  }
  return shards->empty() ? has_advanced : start_reload(*shards, has_advanced.get_status().message);
}

// CB13: a promotion can take some shards while others are reloaded. It can then choose no cut.
Result<bool> StandbyApplier::handle_promotion() {
  using enum StandbyStage;
  if (const Status status = all_parts_.read_shards(); !status.is_ok()) {
    return status;
  }
  std::uint64_t gap_count = 0;
  for (const StandbyShard* shard : all_parts_.select_stages()) {
    gap_count = std::max(gap_count, shard->cursor.gap_count);
  }
  StandbyShards::Selection shards = standby_.select_stages(Following, Promoting);
  std::erase_if(shards,
                [&](const StandbyShard* shard) { return shard->cursor.gap_count >= gap_count; });
  if (!shards.empty()) {
    return start_reload(shards, "other shards have passed a gap, so no cut can be promoted");
  }
  is_finished_ = all_parts_.select_stages(None, Loading).empty();
  return false;
}

// Those behind a gap or a pruning. Unasked, it gives up only a state that cannot be promoted.
Result<StandbyShards::Selection> StandbyApplier::select_shards_to_reload() {
  const Result<std::uint64_t> first_number =
      standby_.get_pool().get_catalog().find_first_number(manifest_directory);
  if (!first_number.is_ok()) {
    return first_number.get_status();
  }
  StandbyShards::Selection shards;
  bool has_gap = false;
  for (StandbyShard* shard : standby_.select_stages()) {
    const bool precedes_gap = shard->cursor.gap_count < manifests_.get_last().index.gap_count;
    has_gap |= precedes_gap;
    if (precedes_gap || shard->cursor.manifest_number < *first_number) {
      shards.push_back(shard);
    }
  }
  if (!shards.empty() && !(has_gap && reloads_after_gap_)) {
    if (const Status status = all_parts_.read_shards(); !status.is_ok()) {
      return status;
    }
    if (CompleteCutSearch(all_parts_, report_progress_).find_last_cut().get_status().code !=
        ErrorCode::IoError) {
      shards.clear();
    }
  }
  return shards;
}

Result<bool> StandbyApplier::start_reload(const StandbyShards::Selection& shards,
                                          std::string_view cause) {
  spdlog::warn("deleting the records of {} shards, to load them again: {}", shards.size(), cause);
  cut_time_ms_ = 0;
  const Status status =
      standby_.process_shards(shards, [&](std::size_t job_index, StandbyShard& shard) {
        return shard.store_cursor(standby_.get_client(job_index),
                                  {.stage = StandbyStage::Claimed,
                                   .archive_id = shard.cursor.archive_id,
                                   .target_number = shard.cursor.manifest_number});
      });
  return status.is_ok() ? Result(true) : status;
}

// No cut could be promoted once this part had passed one at which another must stop. So it reads
// the indexes of all segments from cut first_number to manifest, whichever shards they have.
Status StandbyApplier::check_all_segments(std::uint64_t first_number, const Manifest& manifest) {
  CatalogPool& pool = standby_.get_pool();
  const auto get_last_sequences = [](const Manifest& cut) {
    std::map<SegmentStream, std::uint64_t> sequences;
    for (const ManifestIndex::Shard& item : cut.index.shards) {
      sequences[item.segment.stream] =
          std::max(sequences[item.segment.stream], item.segment.sequence);
    }
    return sequences;
  };
  if (checked_sequences_.empty()) {
    const Result<Manifest> first = read_manifest(pool.get_catalog(), first_number);
    checked_sequences_ = get_last_sequences(first.is_ok() ? *first : manifest);
  }
  std::map<SegmentStream, std::uint64_t> sequences = get_last_sequences(manifest);
  std::vector<SegmentId> segments;
  for (const auto& [stream, last_sequence] : sequences) {
    for (SegmentId id{stream, checked_sequences_[stream]}; id.sequence++ < last_sequence;) {
      segments.push_back(id);
    }
  }
  Status status = pool.process_items(segments.size(), [&](std::size_t job, std::size_t index) {
    return pool.get_catalog(job)
        .read_object<SegmentIndex>(make_segment_name(segments[index]))
        .get_status();
  });
  // After an error, the next call starts at the shards' cut again, which a reload may have changed.
  checked_sequences_ = status.is_ok() ? std::move(sequences) : decltype(sequences)();
  return status;
}

Result<bool> StandbyApplier::apply_next_cuts() {
  const auto get_first_cursor = [](const StandbyShards::Selection& shards) -> const StandbyCursor& {
    return (*std::ranges::min_element(
                shards, {},
                [](const StandbyShard* shard) { return shard->cursor.manifest_number; }))
        ->cursor;
  };
  ArchiveCatalog& catalog = standby_.get_pool().get_catalog();
  const Manifest& last = manifests_.get_last();
  const Result<Manifest> reachable =
      find_reachable_manifest(catalog, standby_.select_stages(), last);
  if (!reachable.is_ok()) {
    return reachable.get_status();
  }
  const StandbyShards::Selection shards = select_uncontested_shards(StandbyStage::Following);
  const std::uint64_t first_number =
      shards.empty() ? reachable->number : get_first_cursor(shards).manifest_number;
  if (first_number < reachable->number) {
    for (StandbyShard* shard : shards) {
      // An applier of release 0.4.0 has stored no target.
      if (shard->cursor.target_number == 0) {
        shard->cursor.target_number = reachable->number;
      }
    }
    const std::uint64_t cut_count = std::min(step_cut_count_, reachable->number - first_number);
    const Result<Manifest> next = first_number + cut_count < reachable->number
                                      ? read_manifest(catalog, first_number + cut_count)
                                      : reachable;
    const auto report_long_step = [&](std::string_view line) {
      if (constexpr std::uint64_t max_quiet_count = 30;
          reachable->number > first_number + max_quiet_count) {
        report_progress_(
            fmt::format("from cut:{} to cut:{}: {}", first_number, reachable->number, line));
      }
    };
    // No later cut needs a manifest that is pruned or damaged.
    const Manifest& manifest = next.is_ok() ? *next : *reachable;
    const Status status = part_.count > 1 ? check_all_segments(first_number, manifest) : Status();
    const Result<std::size_t> byte_count =
        status.is_ok() ? check_and_apply_logs(standby_, shards, manifest, report_long_step)
                       : status;
    if (!byte_count.is_ok()) {
      return byte_count.get_status();
    }
    step_cut_count_ = std::clamp<std::uint64_t>(
        cut_count * (max_buffered_effect_bytes / 2) / (*byte_count + 1), 1, 1024);
    for (const StandbyShard* shard : shards) {
      contested_shards_.erase(shard->id);
    }
  }
  const StandbyCursor& first_cursor = get_first_cursor(standby_.select_stages());
  if (cut_time_ms_.exchange(first_cursor.time_ms) == 0) {
    spdlog::info("the standby follows the archive, and has reached {} (cut:{})",
                 format_archive_time(first_cursor.time_ms), first_cursor.manifest_number);
  }
  // A cursor is later if the archive has lost its last cuts before the gap.
  if (first_number >= reachable->number && reachable->number < last.number) {
    return make_error(ErrorCode::Unavailable,
                      "a gap of the archive follows {}; the standby can be promoted at that cut, "
                      "and follows again after `standby follow --reload-after-gap`",
                      describe_manifest(*reachable));
  }
  return first_number < reachable->number;
}

Status StandbyApplier::check_empty_shards(const StandbyShards::Selection& shards) {
  return standby_.read_states(list_shard_ids(shards), [](ClusterReader& reader, ShardId id,
                                                         const TransactionsReply& transactions) {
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

Result<bool> StandbyApplier::load_shards() {
  using enum StandbyStage;
  if (StandbyShards::Selection claimed = select_uncontested_shards(Claimed); !claimed.empty()) {
    const auto is_new = [](const StandbyShard* shard) { return shard->cursor.target_number == 0; };
    if (!std::ranges::all_of(claimed, is_new)) {
      std::erase_if(claimed, is_new);
      const Status status = delete_cells(standby_, claimed);
      return status.is_ok() ? Result(true) : status;
    }
    // A client may have written before the claim. Or a process of the same part has loaded cells
    // since, and then a change of the cursor fails.
    if (Status status = check_empty_shards(claimed); !status.is_ok()) {
      const Status change_status = standby_.set_stage(claimed, Claimed);
      return change_status.is_ok() ? status : change_status;
    }
    const Status status =
        standby_.process_shards(claimed, [&](std::size_t job_index, StandbyShard& shard) {
          StandbyCursor cursor = move_cursor(shard.cursor, manifests_.get_last(), shard.hashes);
          cursor.stage = Loading;
          return shard.store_cursor(standby_.get_client(job_index), std::move(cursor));
        });
    return status.is_ok() ? Result(true) : status;
  }
  StandbyShards::Selection shards = select_uncontested_shards(Loading);
  if (shards.empty()) {
    return false;
  }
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
    return start_reload(shards, fmt::format("cut:{} was pruned during its load", number));
  }
  spdlog::info("loading {} shards as of {}", shards.size(), describe_manifest(*manifest));
  const Status status = load_cells(standby_, shards, *manifest, report_progress_);
  return status.is_ok() ? Result(true) : status;
}

}  // namespace tandemkv
