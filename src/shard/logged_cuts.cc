#include "shard/logged_cuts.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {

bool LoggedCuts::is_enabled() const {
  return environment_.settings.cut_interval > Duration::zero() &&
         environment_.shards.has_data_shard(raft_.get_shard());
}

// CB4. The log may lack complete writes before the replay has ended, and while it has deferred
// some. A handover needs a log that stops growing. A standby's cells are no consistent state.
bool LoggedCuts::can_close_cuts() const {
  return is_enabled() && leader_.is_serving() && !leader_.is_paused() &&
         executor_.get_latest().get_unreplayed().get_requests().empty() &&
         executor_.get_latest().get_role().role != ShardRole::Standby;
}

void LoggedCuts::propose_lead(Epoch served_epoch) {
  leader_.propose_epoch(Epoch{to_integer(served_epoch) + cut_epoch_lead});
}

// X11. A cut cannot wait for a clock quorum, since requests close it. So later cuts correct it.
TimeCorrection LoggedCuts::update_correction(std::int64_t cut_time_ms) {
  const TimeCorrection latest = environment_.cluster_clock.get_corrections().find_correction(
      std::exchange(last_cut_time_ms_, cut_time_ms));
  if (latest.end_ms != 0) {
    COVER_BRANCH("X11_cut_time_corrected");
    correction_ = latest;
  }
  return cut_time_ms - correction_.end_ms <= correction_repetition_ms &&
                 environment_.has_cluster_version(5)
             ? correction_
             : TimeCorrection();
}

void LoggedCuts::raise_served_epoch(Epoch epoch) {
  const Epoch previous_epoch = leader_.get_served_epoch();
  leader_.raise_served_epoch(epoch);
  if (epoch <= previous_epoch || !can_close_cuts()) {
    return;
  }
  COVER_BRANCH("CB3_cut_closed");
  const ControlState& latest = executor_.get_latest();
  // The cached time can precede the submission of a request that has run, and bounds round down.
  environment_.clock.refresh_time();
  const TimeBounds time = environment_.cluster_clock.get_bounds();
  const std::int64_t time_ms =
      time.is_precise ? time.latest_ms + 1 : environment_.cluster_clock.get_history_time_ms();
  const CutDetail detail{get_successor(previous_epoch),
                         epoch,
                         executor_.get_latest_hashes(),
                         time_ms,
                         time.is_precise,
                         latest.find_oldest_open_index(raft_.get_log().get_last_index() + 1),
                         latest.get_role().role == ShardRole::Fenced,
                         latest.get_role().fence,
                         update_correction(time_ms)};
  executor_.append_entry({.kind = EntryKind::Cut, .detail = encode_to_string(detail)});
  has_closed_cut_ = true;
  propose_lead(epoch);
}

// A term's first cut waits for no tick, so that frequent elections leave complete cuts (CB4).
Epoch LoggedCuts::choose_epoch(Epoch highest_epoch) {
  if (!can_close_cuts()) {
    return Epoch::None;
  }
  const std::uint64_t highest_served =
      std::max(to_integer(highest_epoch), cut_epoch_lead) - cut_epoch_lead;
  const Epoch epoch =
      std::max(Epoch{highest_served + 1},
               has_closed_cut_ ? Epoch::None : get_successor(leader_.get_served_epoch()));
  propose_lead(epoch);
  return std::min(epoch, leader_.get_confirmed_epoch());
}

}  // namespace tandemkv
