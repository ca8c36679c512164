#include "archive/writer/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/standby/fence_requests.h"
#include "archive/writer/archive_pruning.h"
#include "archive/writer/base_archiver.h"
#include "archive/writer/log_archiver.h"
#include "archive/writer/manifest_writer.h"
#include "archive/writer/standby_base_writer.h"
#include "archive/writer/store_auditor.h"
#include "backup/cluster_reader.h"
#include "cluster/admin/settings_client.h"
#include "runtime/random_seed.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

Status check_archived_cluster(const AdminClient& admin, const ClusterMap& map, BackupPart part) {
  if (const std::uint32_t founding_count = to_integer(map.get_metadata_shard());
      part.count > founding_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "--part has COUNT={}, but the cluster was created with shard_count={}",
                      part.count, founding_count);
  }
  return check_replica_count(admin, map);
}

Status enable_cuts(AdminClient& admin, const ClusterMap& map) {
  ClusterConfig config;
  apply_stored_settings(map.settings, config);
  if (config.settings.cut_interval != Duration::zero()) {
    return {};
  }
  spdlog::info("setting cut_interval=1s in the cluster");
  return set_stored_settings(admin, {"settings.cut_interval=1s"}).get_status();
}

}  // namespace

Status Archiver::start_threads(AdminClient& admin) {
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (Status status =
          map.is_ok() ? check_archived_cluster(admin, *map, options_.part) : map.get_status();
      !status.is_ok()) {
    return status;
  }
  Result<ArchiveCatalog> root = ArchiveCatalog::open_for_cluster(
      options_.url, {map->cluster_id, admin.get_config().name, make_random_seed()});
  const Result<Partitioning> partitioning =
      root.is_ok() ? find_partitioning(*root, options_.part.count) : root.get_status();
  if (Status status = partitioning.is_ok() ? enable_cuts(admin, *map) : partitioning.get_status();
      !status.is_ok()) {
    // CB14: a promotion can pass the damaged manifest that stops this process.
    RoleClient client(admin);
    if (const Status fence_status =
            root.is_ok() ? FenceResponder(client, *root).fence_after_promotion() : Status();
        !fence_status.is_ok()) {
      spdlog::error("cannot fence the cluster after a promotion: {}", fence_status.message);
    }
    return status;
  }
  const SegmentStream stream{*partitioning, options_.part.number};
  if (const Status status = check_erasure(root->get_store()); !status.is_ok()) {
    spdlog::warn("{}", status.message);
  }
  const auto uploader = std::make_shared<SegmentUploader>(root->open_sibling(), stream, state_);
  tasks_.start_thread([this, uploader] {
    tasks_.repeat_step("archive the log", 0ms, [&]() -> Result<bool> {
      const Status status = uploader->run_step();
      return status.is_ok() ? Result(true) : status;
    });
  });
  tasks_.start_thread([this, stream, uploader, client = admin.open_sibling(),
                       catalog = root->open_sibling()]() mutable {
    LogArchiver archiver(*client, catalog, stream, *uploader, state_);
    tasks_.repeat_step("read the log", 100ms, [&] { return archiver.run_step(); });
  });
  tasks_.start_thread([this, stream, catalog = root->open_sibling()]() mutable {
    StoreAuditor auditor(catalog, stream, state_);
    tasks_.repeat_step("list the needed objects", 2s, [&]() -> Result<bool> {
      const Status status = auditor.run_step();
      return status.is_ok() ? Result(false) : status;
    });
  });
  tasks_.start_thread([this, stream, client = admin.open_sibling(),
                       pool = CatalogPool(*root, options_.job_count)]() mutable {
    BaseArchiver archiver(*client, pool, stream, options_.base_interval, state_);
    tasks_.repeat_step("take a base", 500ms, [&] {
      client->poll_connections();  // It may have to prove a new certificate.
      return archiver.run_step(tasks_.get_stop_token());
    });
  });
  tasks_.start_thread(
      [this, stream, pool = CatalogPool(*root, std::min(options_.part.count, 32U))]() mutable {
        ManifestWriter writer(pool, stream, state_);
        tasks_.repeat_step("advance the manifests", stream.part_number == 1 ? 100ms : 500ms,
                           [&] { return writer.run_step(); });
      });
  tasks_.start_thread(
      [this, client = RoleClient(admin, 1s), catalog = root->open_sibling()]() mutable {
        FenceResponder responder(client, catalog);
        tasks_.repeat_step("test for a promotion", FenceResponder::step_interval,
                           [&]() -> Result<bool> {
                             const Status status = responder.run_step();
                             return status.is_ok() ? Result(false) : status;
                           });
      });
  if (stream.part_number == 1) {
    tasks_.start_thread(
        [this, stream, client = RoleClient(admin, 1s), catalog = root->open_sibling()]() mutable {
          StandbyBaseWriter writer(client, catalog, stream.partitioning, state_);
          tasks_.repeat_step("list the bases of a standby", 1s, [&]() -> Result<bool> {
            const Status status = writer.run_step();
            return status.is_ok() ? Result(false) : status;
          });
        });
    tasks_.start_thread([this, pool = CatalogPool(*root, options_.job_count)]() mutable {
      tasks_.repeat_step(
          "prune the archive", std::clamp<Duration>(options_.retention / 10, 1s, 10min),
          [&]() -> Result<bool> {
            const Result<std::uint64_t> count = prune_archive(pool, options_.retention);
            return count.is_ok() ? Result(false) : count.get_status();
          });
    });
  }
  spdlog::info("archiving part {} of {}", options_.part.number, options_.part.count);
  return {};
}

void Archiver::add_metrics(MetricList& list) const {
  const auto get_age_seconds = [](std::int64_t time_ms) {
    return to_seconds(std::chrono::milliseconds(read_unix_time_ms() - time_ms));
  };
  list.add_gauge("archive_recovery_point_seconds",
                 "Age of the last restorable cut, or of the process before the first.",
                 get_age_seconds(state_.recovery_time_ms));
  list.add_gauge("archive_last_cut", "Number of the last restorable cut, or 0.",
                 state_.manifest_number.load());
  list.add_gauge("archive_shards_without_base", "Shards of this part that await a base.",
                 state_.shards_without_base.load());
  list.add_gauge("archive_oldest_base_seconds", "Age of this part's oldest current base.",
                 get_age_seconds(state_.oldest_base_time_ms));
  list.add_gauge("archive_base_interval_seconds", "The option --base-interval.",
                 to_seconds(options_.base_interval));
  list.add_counter("archive_log_bytes_total", "Archived log entries, before compression.",
                   state_.log_bytes.load());
  list.add_counter("archive_segment_bytes_total", "Archived log entries, after compression.",
                   state_.segment_bytes.load());
  list.add_counter("archive_base_bytes_total", "Archived cells, after compression.",
                   state_.base_bytes.load());
  list.add_counter("archive_gaps_total", "Ranges of entries that no replica retained any more.",
                   state_.gap_count.load());
  list.add_counter("archive_errors_total", "Failed steps, which are repeated, and lost objects.",
                   tasks_.get_error_count() + state_.loss_count);
}

}  // namespace tandemkv
