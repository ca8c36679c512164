#include "archive/standby/standby_promotion.h"

#include <algorithm>
#include <thread>

#include "archive/catalog/manifest_search.h"
#include "archive/catalog/sequence_follower.h"
#include "archive/standby/cell_copying.h"
#include "backup/strong_only_fields.h"
#include "common/cluster_id.h"

namespace tandemkv {
namespace {

// CB14. Only one standby can create the object.
Status request_fence(StandbyShards& standby) {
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

// The appliers still run meanwhile.
Status prepare_promotion(StandbyShards& standby, PromotionKind kind,
                         const ProgressHandler& report_progress) {
  Status status = find_final_manifest(standby, kind).get_status();
  status = status.is_ok() && kind != PromotionKind::Drill ? request_fence(standby) : status;
  SequenceFollower<ManifestIndex> manifests(standby.get_pool().get_catalog(), manifest_directory);
  for (; status.is_ok() && kind == PromotionKind::Switchover;
       std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    if (status = manifests.read_new_objects();
        status.is_ok() && manifests.get_last().index.is_fenced()) {
      return {};
    }
    report_progress("waiting for the archivers to fence the primary, and for the next cut");
  }
  return status;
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
  const Status status = first_shard.store_cursor(standby.get_client(), std::move(cursor));
  return status.is_ok() ? manifest : status;
}

Status attempt_promotion(StandbyShards& standby, PromotionKind kind, bool& is_prepared,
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
  if (!standby.select_stages(Following, Promoting).empty()) {
    if (!is_prepared && standby.select_stages().front()->cursor.final_number == 0) {
      status = prepare_promotion(standby, kind, report_progress);
      is_prepared = true;
    }
    status = status.is_ok()
                 ? standby.set_stage(standby.select_stages(Following, Following), Promoting)
                 : status;
    const Result<Manifest> manifest =
        status.is_ok() ? choose_final_manifest(standby, kind) : status;
    if (!manifest.is_ok()) {
      return manifest.get_status();
    }
    if (kind == PromotionKind::Switchover && !manifest->index.is_fenced()) {
      return make_error(ErrorCode::InvalidArgument,
                        "the promotion has chosen {}, at which the primary was not fenced; finish "
                        "it without --planned",
                        describe_manifest(*manifest));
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
  for (bool is_prepared = false;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    const Status status = attempt_promotion(standby, kind, is_prepared, report_progress);
    if (status.code != ErrorCode::Conflict) {
      return status.is_ok() ? Result(standby.select_stages().front()->cursor) : status;
    }
    report_progress(status.message);
  }
}

}  // namespace tandemkv
