#include "archive/standby/standby_promotion.h"

#include <algorithm>
#include <thread>

#include "archive/catalog/manifest_search.h"
#include "archive/catalog/sequence_follower.h"
#include "archive/standby/cell_copying.h"
#include "archive/writer/archiver_state.h"
#include "backup/strong_only_fields.h"
#include "common/cluster_id.h"

namespace tandemkv {
namespace {

constexpr std::chrono::milliseconds promotion_poll_interval(100);

// CB14. Only one standby can create the object.
Status claim_archive(StandbyShards& standby) {
  ArchiveCatalog& catalog = standby.get_pool().get_catalog();
  const std::string name(promotion_name);
  const ClusterId cluster_id = standby.get_client().get_admin().find_cluster_id();
  const Status status = catalog.create_object(name, PromotionIndex{cluster_id}).get_status();
  const auto promotion = status.is_ok() ? catalog.read_object<PromotionIndex>(name) : status;
  if (promotion.is_ok() && promotion->index.standby_cluster_id != cluster_id) {
    return make_error(ErrorCode::InvalidArgument,
                      "cluster {} has already taken over from this archive; add --drill to promote "
                      "a copy",
                      format_cluster_id(promotion->index.standby_cluster_id));
  }
  return promotion.get_status();
}

Result<Manifest> find_final_manifest(StandbyShards& standby, PromotionKind kind) {
  ArchiveCatalog& catalog = standby.get_pool().get_catalog();
  const Result<Manifest> last = read_last_manifest(catalog);
  Result<Manifest> manifest =
      last.is_ok() ? find_reachable_manifest(catalog, standby.select_stages(), *last) : last;
  if (manifest.is_ok() && kind == PromotionKind::Switchover && manifest->number != last->number) {
    return make_error(ErrorCode::InvalidArgument,
                      "a gap of the archive follows {}, so a promotion would lose writes",
                      describe_manifest(*manifest));
  }
  return manifest;
}

// Returns the last cut, once that satisfies is_accepted.
Result<Manifest> wait_for_cut(StandbyShards& standby,
                              const std::function<bool(const Manifest&)>& is_accepted) {
  SequenceFollower<ManifestIndex> manifests(standby.get_pool().get_catalog(), manifest_directory);
  for (;; std::this_thread::sleep_for(promotion_poll_interval)) {
    if (Status status = manifests.read_new_objects(); !status.is_ok()) {
      return status;
    }
    if (is_accepted(manifests.get_last())) {
      return manifests.get_last();
    }
  }
}

// Keeps the primary serving while an archiver or an applier is down or behind. A wrong clock can
// only change the time of the fence.
Status wait_until_current(StandbyShards& standby, std::uint64_t earlier_number,
                          const ProgressHandler& report_progress) {
  using enum StandbyStage;
  const std::int64_t start_time_ms = read_unix_time_ms();
  const Result<Manifest> recent = wait_for_cut(standby, [&](const Manifest& manifest) {
    report_progress(
        fmt::format("waiting for a cut after {}, which needs `archive run` for every part",
                    format_archive_time(start_time_ms)));
    return manifest.number > earlier_number &&
           manifest.index.get_earliest_time_ms() > start_time_ms;
  });
  const auto is_behind = [&](const StandbyShard* shard) {
    return shard->cursor.manifest_number < recent->number;
  };
  Status status = recent.get_status();
  // The appliers have exited if an earlier command has taken a shard from them.
  while (status.is_ok() && standby.select_stages(Promoting).empty() &&
         std::ranges::any_of(standby.select_stages(), is_behind)) {
    report_progress(fmt::format(
        "waiting for the standby to reach cut:{}, which needs `standby follow` for every part",
        recent->number));
    std::this_thread::sleep_for(promotion_poll_interval);
    status = standby.read_shards();
    status = status.is_ok() ? find_final_manifest(standby, PromotionKind::Switchover).get_status()
                            : status;
  }
  return status;
}

// CB14. Returns a cut that follows a fence from after the call. An earlier fence proves nothing,
// since the primary may have been unfenced.
Result<Manifest> fence_primary(StandbyShards& standby, const ProgressHandler& report_progress) {
  ArchiveCatalog& catalog = standby.get_pool().get_catalog();
  Status status = claim_archive(standby);
  const Result<std::uint64_t> last_number =
      status.is_ok() ? catalog.find_last_number(fence_request_directory) : status;
  if (!last_number.is_ok()) {
    return last_number.get_status();
  }
  const FenceLabel request{.archive_id = catalog.get_identity().archive_id,
                           .request_number = *last_number + 1};
  // A request that another command has created since the listing serves as well.
  status = catalog
               .create_object(make_numbered_name(fence_request_directory, request.request_number),
                              FenceRequestIndex{read_unix_time_ms()})
               .get_status();
  const auto has_applied_request = [&](const Manifest& last) {
    report_progress("waiting for the archivers to fence the primary, and for the next cut");
    return last.number != 0 && std::ranges::all_of(last.index.shards, [&](const auto& item) {
             return item.cut.detail.fence.has_applied_request(request);
           });
  };
  return status.is_ok() ? wait_for_cut(standby, has_applied_request) : status;
}

// CB14. A cut that an earlier command has chosen lacks no write only if its fence has lasted.
Status check_fence_continuity(StandbyShards& standby, const Manifest& recent) {
  const std::uint64_t number = standby.select_stages().front()->cursor.final_number;
  if (number == 0 || number >= recent.number) {
    return {};
  }
  const Result<Manifest> chosen =
      select_manifest(standby.get_pool().get_catalog(), {.manifest_number = number});
  const auto has_other_fence = [&](const ManifestIndex::Shard& item) {
    return item.cut.detail.fence.fence_id !=
           chosen->index.get_source_shard(item).cut.detail.fence.fence_id;
  };
  if (chosen.is_ok() && std::ranges::any_of(recent.index.shards, has_other_fence)) {
    return make_error(ErrorCode::InvalidArgument,
                      "the primary was unfenced after cut:{}, which an earlier promotion has "
                      "chosen; a switchover needs a new archive and a new standby",
                      number);
  }
  return chosen.get_status();
}

// Returns the last cut, if the standby can reach it.
Result<Manifest> check_final_manifest(StandbyShards& standby, PromotionKind kind,
                                      const ProgressHandler& report_progress) {
  Result<Manifest> manifest = find_final_manifest(standby, kind);
  const Status status = manifest.is_ok() ? check_pending_logs(standby, standby.select_stages(),
                                                              *manifest, report_progress)
                                         : Status();
  if (!status.is_ok()) {
    return make_error(status.code, "the standby cannot reach {}: {}", describe_manifest(*manifest),
                      status.message);
  }
  return manifest;
}

// The appliers still run meanwhile. A standby that cannot finish must not fence the primary.
// For a switchover, it returns the cut of fence_primary.
Result<Manifest> prepare_promotion(StandbyShards& standby, PromotionKind kind,
                                   const ProgressHandler& report_progress) {
  const bool is_cut_chosen = standby.select_stages().front()->cursor.final_number != 0;
  if (is_cut_chosen && kind != PromotionKind::Switchover) {
    return Manifest();
  }
  Result<Manifest> manifest = is_cut_chosen ? read_last_manifest(standby.get_pool().get_catalog())
                                            : check_final_manifest(standby, kind, report_progress);
  if (!manifest.is_ok() || kind == PromotionKind::Drill) {
    return manifest;
  }
  if (kind == PromotionKind::Failover) {
    const Status status = claim_archive(standby);
    return status.is_ok() ? manifest : status;
  }
  const Status status = wait_until_current(standby, manifest->number, report_progress);
  return status.is_ok() ? fence_primary(standby, report_progress) : status;
}

// No command can add a guarantee to a cut that an earlier one has chosen.
Status check_final_kind(const StandbyCursor& cursor, PromotionKind kind) {
  if (cursor.final_number == 0 || kind <= cursor.final_kind) {
    return {};
  }
  return cursor.final_kind == PromotionKind::Drill
             ? make_error(ErrorCode::InvalidArgument,
                          "a promotion with --drill has chosen cut:{}, and the cluster has not "
                          "followed since; only --drill can finish it, and a takeover needs a new "
                          "standby",
                          cursor.final_number)
             : make_error(ErrorCode::InvalidArgument,
                          "the promotion has chosen cut:{}, which may lack writes of the primary; "
                          "finish it without --planned",
                          cursor.final_number);
}

// The choice follows the last write of any applier, so no shard has an effect from after that cut.
// Of concurrent commands, the one that changes the first shard decides.
Result<Manifest> choose_final_manifest(StandbyShards& standby, PromotionKind kind) {
  StandbyShard& first_shard = *standby.select_stages().front();
  if (const std::uint64_t number = first_shard.cursor.final_number; number != 0) {
    return select_manifest(standby.get_pool().get_catalog(), {.manifest_number = number});
  }
  Result<Manifest> manifest = find_final_manifest(standby, kind);
  if (!manifest.is_ok()) {
    return manifest;
  }
  StandbyCursor cursor = first_shard.cursor;
  cursor.final_number = manifest->number;
  cursor.final_kind = manifest->index.is_fenced() ? kind : std::min(kind, PromotionKind::Failover);
  const Status status = first_shard.store_cursor(standby.get_client(), std::move(cursor));
  return status.is_ok() ? manifest : status;
}

Status attempt_promotion(StandbyShards& standby, PromotionKind kind,
                         std::optional<Manifest>& prepared_cut,
                         const ProgressHandler& report_progress) {
  using enum StandbyStage;
  Status status = standby.read_shards();
  if (!status.is_ok()) {
    return status;
  }
  if (const auto shards = standby.select_stages(None, Loading); !shards.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "shard {} has no cut of the archive; run `tandemkv standby follow` for every "
                      "part until it has",
                      shards.front()->id);
  }
  const auto get_first_cursor = [&]() -> const StandbyCursor& {
    return standby.select_stages().front()->cursor;
  };
  status = check_final_kind(get_first_cursor(), kind);
  if (status.is_ok() && !prepared_cut) {
    Result<Manifest> manifest = prepare_promotion(standby, kind, report_progress);
    if (!manifest.is_ok()) {
      return manifest.get_status();
    }
    prepared_cut = std::move(*manifest);
    status = check_final_kind(get_first_cursor(), kind);
  }
  if (status.is_ok() && kind == PromotionKind::Switchover) {
    status = check_fence_continuity(standby, *prepared_cut);
  }
  if (!standby.select_stages(Following, Promoting).empty()) {
    status = status.is_ok()
                 ? standby.set_stage(standby.select_stages(Following, Following), Promoting)
                 : status;
    const Result<Manifest> manifest =
        status.is_ok() ? choose_final_manifest(standby, kind) : status;
    status = manifest.is_ok() ? check_final_kind(get_first_cursor(), kind) : manifest.get_status();
    if (!status.is_ok()) {
      return status;
    }
    const StandbyShards::Selection shards = standby.select_stages(Promoting, Promoting);
    status = add_strong_only_fields(standby.get_client().get_admin(),
                                    manifest->index.strong_only_fields);
    status = status.is_ok() ? apply_logs(standby, shards, *manifest, report_progress) : status;
    status = status.is_ok() ? apply_committed_locks(standby, shards, *manifest, report_progress)
                            : status;
  }
  // No shard serves before all have their records.
  return status.is_ok() ? standby.set_stage(standby.select_stages(Final, Final), Promoted) : status;
}

}  // namespace

Result<StandbyCursor> promote_standby(StandbyShards& standby, PromotionKind kind,
                                      const ProgressHandler& report_progress) {
  for (std::optional<Manifest> prepared_cut;;
       std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    const Status status = attempt_promotion(standby, kind, prepared_cut, report_progress);
    if (status.code != ErrorCode::Conflict) {
      return status.is_ok() ? Result(standby.select_stages().front()->cursor) : status;
    }
    report_progress(status.message);
  }
}

}  // namespace tandemkv
