#include "archive/standby/standby_promotion.h"

#include <algorithm>
#include <thread>

#include "archive/catalog/manifest_search.h"
#include "archive/standby/cell_copying.h"
#include "archive/standby/complete_cut.h"
#include "archive/standby/fence_requests.h"
#include "backup/strong_only_fields.h"
#include "common/cluster_id.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using enum StandbyStage;

constexpr std::chrono::milliseconds promotion_poll_interval(100);

// Equal to that of a reply only if the same fence has lasted from the one to the other.
std::uint64_t compute_cut_digest(const ManifestIndex& manifest) {
  std::set<std::uint64_t> fence_ids;
  for (const ManifestIndex::Shard& item : manifest.shards) {
    fence_ids.insert(item.cut.detail.fence.fence_id);
  }
  return compute_fence_digest(fence_ids);
}

bool has_later_indexes(const ManifestIndex& manifest,
                       const std::vector<StandbyCursor::Source>& sources) {
  return std::ranges::all_of(manifest.shards, [&](const ManifestIndex::Shard& item) {
    return std::ranges::none_of(sources, [&](const StandbyCursor::Source& source) {
      return source.hashes.has_common_hash(item.cut.detail.hashes) &&
             source.index >= item.cut.index;
    });
  });
}

// CB13, CB14. Every command takes the same steps, and only the stored choice of a cut lets it skip
// any. It takes nothing about the primary from an earlier command.
//
//   prepare_promotion  Changes neither cluster. A cut is complete, and an archiver can fence.
//   fence_primary      From here on, the primary may refuse its clients.
//   choose_cut         Ends the appliers, and stores the cut with its fence. This is irrevocable.
//   finish_cut         Brings each shard to that cut.
//   confirm_fence      The fence exists now, and is the stored one. Only then do the shards serve.
class Promotion {
 public:
  Promotion(StandbyShards& standby, PromotionOptions options,
            const ProgressHandler& report_progress)
      : standby_(standby),
        catalog_(standby.get_pool().get_catalog()),
        kind_(options.kind),
        needs_confirmation_(options.kind != PromotionKind::Drill && !options.is_primary_down),
        report_progress_(report_progress),
        search_(standby, report_progress) {}

  // After Conflict, call it again.
  Status run_attempt() {
    Status status = read_shards();
    if (status.is_ok() && !is_cut_chosen() && !is_prepared_) {
      status = prepare_promotion();
      status = status.is_ok() ? fence_primary() : status;
      is_prepared_ = status.is_ok();
    }
    status = status.is_ok() ? claim_archive() : status;
    status = status.is_ok() ? choose_cut() : status;
    status = status.is_ok() ? finish_cut() : status;
    status = status.is_ok() ? confirm_fence() : status;
    return status.is_ok() ? standby_.set_stage(standby_.select_stages(Final, Final), Promoted)
                          : status;
  }

  const StandbyCursor& get_first_cursor() { return standby_.select_stages().front()->cursor; }

  // Adds the commands that end the state in which neither cluster serves.
  [[nodiscard]] Status add_remedy(Status error) const {
    if (is_claimed_) {
      error.message +=
          ". The archivers of this URL fence the primary. To complete the promotion, repeat "
          "`tandemkv standby promote`, if need be with --primary-is-down in place of --planned "
          "once the primary is down or fenced. To undo it, unless `tandemkv standby status` prints "
          "`primary` for the standby: stop those archivers, run `tandemkv standby unfence` on the "
          "primary, and archive to a new URL";
    }
    return error;
  }

 private:
  bool is_cut_chosen() { return get_first_cursor().final_number != 0; }

  Status read_shards() {
    const Status status = standby_.read_shards();
    return status.is_ok() ? check_cursors() : status;
  }

  // No command can add a guarantee to a cut that an earlier one has chosen.
  Status check_cursors() {
    if (const auto shards = standby_.select_stages(None, Loading); !shards.empty()) {
      return make_error(ErrorCode::InvalidArgument,
                        "shard {} has no cut of the archive; run `tandemkv standby follow` for "
                        "every part until it has",
                        shards.front()->id);
    }
    const StandbyCursor& cursor = get_first_cursor();
    if (!is_cut_chosen() || kind_ <= cursor.final_kind) {
      return {};
    }
    return cursor.final_kind == PromotionKind::Drill
               ? make_error(ErrorCode::InvalidArgument,
                            "a promotion with --drill has chosen cut:{}, and the cluster has not "
                            "followed since; only --drill can finish it, and a takeover needs a "
                            "new standby",
                            cursor.final_number)
               : make_error(ErrorCode::InvalidArgument,
                            "the promotion has chosen cut:{}, which may lack writes of the "
                            "primary; finish it without --planned",
                            cursor.final_number);
  }

  Status read_claim() {
    const auto promotion = catalog_.find_object<PromotionIndex>(std::string(promotion_name));
    if (const Status& error = promotion.get_status(); error.code == ErrorCode::IoError) {
      return make_error(error.code,
                        "{}; if it stays so, the archivers fence the primary, and only --drill can "
                        "promote this standby",
                        error.message);
    }
    if (!promotion.is_ok() || !*promotion) {
      return promotion.get_status();
    }
    const ClusterId cluster_id = (*promotion)->index.standby_cluster_id;
    is_claimed_ = cluster_id == standby_.get_client().get_admin().find_cluster_id();
    return is_claimed_ ? Status()
                       : make_error(ErrorCode::InvalidArgument,
                                    "cluster {} has already taken over from this archive; add "
                                    "--drill to promote a copy",
                                    format_cluster_id(cluster_id));
  }

  // Only one standby can create the object, which makes the archivers fence the primary.
  Status claim_archive() {
    if (kind_ == PromotionKind::Drill || is_claimed_) {
      return {};
    }
    const PromotionIndex promotion{standby_.get_client().get_admin().find_cluster_id()};
    is_claimed_ = true;  // A failed creation can take effect.
    const Status status =
        catalog_.create_object(std::string(promotion_name), promotion).get_status();
    return status.is_ok() ? read_claim() : status;
  }

  Result<FenceReplyIndex> request_reply() {
    const Result<Manifest> last = read_last_manifest(catalog_);
    const std::size_t shard_count = last.is_ok() ? last->index.shards.size() : 0;
    Result<FenceReplyIndex> reply =
        request_fence_reply(catalog_, 20s + shard_count * 20ms, report_progress_);
    if (reply.is_ok() && is_claimed_ && reply->fence_digest == 0) {
      reply = Status{ErrorCode::Unavailable, "the archiver has not found the object promotion"};
    }
    if (reply.is_ok()) {
      return reply;
    }
    return make_error(reply.get_status().code,
                      "the primary's fence cannot be confirmed: {}. If the primary is down, or "
                      "`tandemkv standby fence` has fenced it, promote with --primary-is-down",
                      reply.get_status().message);
  }

  // The last cut that the standby can reach. A switchover accepts only the last of the archive.
  Result<CompleteCut> find_final_cut() {
    Result<CompleteCut> cut = search_.find_last_cut();
    if (cut.is_ok() && kind_ == PromotionKind::Switchover && !cut->problem.is_ok()) {
      return make_error(ErrorCode::InvalidArgument,
                        "the standby cannot pass {}, so a promotion would lose writes: {}",
                        describe_manifest(cut->manifest), cut->problem.message);
    }
    return cut;
  }

  // The appliers still run meanwhile. A standby that cannot finish must not fence the primary.
  Status prepare_promotion() {
    Status status = kind_ == PromotionKind::Drill ? Status() : read_claim();
    status = status.is_ok() ? find_final_cut().get_status() : status;
    if (!status.is_ok() || !needs_confirmation_ || is_claimed_) {
      return status;
    }
    const Result<FenceReplyIndex> reply = request_reply();
    return reply.is_ok() && kind_ == PromotionKind::Switchover ? wait_until_current(*reply)
                                                               : reply.get_status();
  }

  // Keeps the primary serving while an archiver or an applier is down or behind.
  Status wait_until_current(const FenceReplyIndex& reply) {
    for (std::uint64_t number = 0;; std::this_thread::sleep_for(promotion_poll_interval)) {
      const Status status = read_shards();
      const Result<CompleteCut> cut = status.is_ok() ? find_final_cut() : status;
      if (!cut.is_ok()) {
        return cut.get_status();
      }
      if (number == 0 && !has_later_indexes(cut->manifest.index, reply.commit_indexes)) {
        report_progress_("waiting for a new cut, which needs `archive run` for every part");
        continue;
      }
      number = number == 0 ? cut->manifest.number : number;
      const auto is_behind = [&](const StandbyShard* shard) {
        return shard->cursor.manifest_number < number;
      };
      // The appliers have exited if another command has taken a shard from them.
      if (!standby_.select_stages(Promoting).empty() ||
          std::ranges::none_of(standby_.select_stages(), is_behind)) {
        return {};
      }
      report_progress_(fmt::format(
          "waiting for the standby to reach cut:{}, which needs `standby follow` for every part",
          number));
    }
  }

  // A cut of the fence has every write. A failover waits for one only while new cuts arrive.
  Status fence_primary() {
    if (Status status = claim_archive(); !status.is_ok() || !needs_confirmation_) {
      return status;
    }
    SequenceFollower<ManifestIndex> manifests(catalog_, manifest_directory);
    std::ignore = manifests.read_new_objects();  // find_final_cut reports what is unreadable.
    while (true) {
      const std::uint64_t start_number = manifests.get_last().number;
      const Result<FenceReplyIndex> reply = request_reply();
      if (!reply.is_ok()) {
        return reply.get_status();
      }
      fence_digest_ = reply->fence_digest;
      for (const auto deadline = std::chrono::steady_clock::now() + 5s;
           std::chrono::steady_clock::now() < deadline;
           std::this_thread::sleep_for(promotion_poll_interval)) {
        std::ignore = manifests.read_new_objects();
        if (compute_cut_digest(manifests.get_last().index) == fence_digest_) {
          return {};
        }
        report_progress_(
            "the primary is fenced; waiting for its next cut, which needs `archive run` for every "
            "part");
      }
      if (kind_ != PromotionKind::Switchover && manifests.get_last().number == start_number) {
        return {};
      }
    }
  }

  // The choice follows the last write of any applier. Of concurrent commands, the one that changes
  // the first shard decides.
  Status choose_cut() {
    Status status = standby_.take_shards_from_appliers();
    if (status = status.is_ok() ? check_cursors() : status; !status.is_ok() || is_cut_chosen()) {
      return status;
    }
    const Result<CompleteCut> cut = find_final_cut();
    if (!cut.is_ok()) {
      return cut.get_status();
    }
    if (kind_ == PromotionKind::Switchover &&
        compute_cut_digest(cut->manifest.index) != fence_digest_) {
      is_prepared_ = false;
      return {ErrorCode::Conflict, "the primary was unfenced meanwhile"};
    }
    StandbyCursor cursor = get_first_cursor();
    cursor.final_number = cut->manifest.number;
    cursor.final_kind = kind_;
    cursor.fence_digest = fence_digest_;
    // This command may not finish, and a repeat does not search again.
    if (!cut->problem.is_ok()) {
      fmt::print(stderr,
                 "warning: the promoted cluster lacks later writes, since the cuts from cut:{} to "
                 "cut:{} are incomplete: {}\n",
                 cut->manifest.number + 1, cut->last_number, cut->problem.message);
    } else if (needs_confirmation_ && compute_cut_digest(cut->manifest.index) != fence_digest_) {
      fmt::print(stderr,
                 "warning: the promoted cluster lacks the writes after {}, since no cut has "
                 "followed the fence; that needs `archive run` for every part\n",
                 describe_manifest(cut->manifest));
    }
    return standby_.select_stages().front()->store_cursor(standby_.get_client(), std::move(cursor));
  }

  Status finish_cut() {
    const StandbyShards::Selection shards = standby_.select_stages(Promoting, Promoting);
    if (shards.empty()) {
      return {};
    }
    const Result<Manifest> manifest = read_manifest(catalog_, get_first_cursor().final_number);
    Status status = manifest.is_ok() ? add_strong_only_fields(standby_.get_client().get_admin(),
                                                              manifest->index.strong_only_fields)
                                     : manifest.get_status();
    status = status.is_ok() ? apply_logs(standby_, shards, *manifest, report_progress_) : status;
    return status.is_ok() ? apply_committed_locks(standby_, shards, *manifest, report_progress_)
                          : status;
  }

  Status confirm_fence() {
    if (!needs_confirmation_) {
      return {};
    }
    const Result<FenceReplyIndex> reply = request_reply();
    // A cut that --primary-is-down has chosen has no fence.
    if (const StandbyCursor& cursor = get_first_cursor();
        reply.is_ok() && reply->fence_digest != cursor.fence_digest &&
        (cursor.fence_digest != 0 || kind_ == PromotionKind::Switchover)) {
      return make_error(ErrorCode::InvalidArgument,
                        "the primary was unfenced after cut:{}, which the promotion has chosen; "
                        "only --primary-is-down finishes it, without the later writes",
                        cursor.final_number);
    }
    return reply.get_status();
  }

  StandbyShards& standby_;
  ArchiveCatalog& catalog_;
  const PromotionKind kind_;
  const bool needs_confirmation_;
  const ProgressHandler& report_progress_;
  CompleteCutSearch search_;
  bool is_claimed_ = false;  // The archive has a promotion of this standby.
  bool is_prepared_ = false;
  std::uint64_t fence_digest_ = 0;  // Of the reply to fence_primary.
};

}  // namespace

Result<StandbyCursor> promote_standby(StandbyShards& standby, PromotionOptions options,
                                      const ProgressHandler& report_progress) {
  Promotion promotion(standby, options, report_progress);
  // The delay lets a concurrent command finish a long step.
  for (Duration max_delay = 20ms;; max_delay = std::min<Duration>(2 * max_delay, 5s)) {
    const Status status = promotion.run_attempt();
    if (status.code != ErrorCode::Conflict) {
      return status.is_ok() ? Result(promotion.get_first_cursor()) : promotion.add_remedy(status);
    }
    report_progress(status.message);
    std::this_thread::sleep_for(max_delay * (make_random_seed() % 100 + 1) / 100);
  }
}

}  // namespace tandemkv
