#include "shard/shard_info_sender.h"

#include <algorithm>

namespace tandemkv {
namespace {

TermLeaders list_recent_leaders(const RaftState& replica) {
  constexpr std::ptrdiff_t max_logged_count = 8;
  const TermLeaders& logged = replica.get_logged_leaders();
  TermLeaders leaders(logged.end() - std::min(std::ssize(logged), max_logged_count), logged.end());
  if (replica.get_leader_node() != NodeId::None &&
      (leaders.empty() || leaders.back().term < replica.get_term())) {
    leaders.push_back({replica.get_term(), replica.get_leader_boot_id()});
  }
  return leaders;
}

std::string_view get_advice(const RaftState& replica) {
  if (replica.get_leader_node() != NodeId::None ||
      (replica.get_trust() != Trust::Unverified &&
       !replica.get_hard_state().is_exclusion_revocable)) {
    return {};
  }
  return "has restarted on a disk that may be an old copy; if no other voter can verify it, see "
         "`tandemkv status` and `tandemkv shard vouch`";
}

}  // namespace

void ShardInfoSender::send_placement(ConnectionId connection, ShardId shard,
                                     bool has_splits) const {
  const bool is_known = shards_.has_shard(shard) || to_integer(shard) < map_.placement.size();
  send_info(connection, {.shard = shard},
            is_known ? map_.get_placement(shard, shards_) : std::vector<NodeId>(), has_splits);
}

void ShardInfoSender::send_replica_info(ConnectionId connection, const RaftState& replica,
                                        ClientId client_floor, bool has_splits,
                                        std::uint32_t watcher_count) const {
  const ShardId shard = replica.get_shard();
  if (replica.is_inactive()) {
    send_placement(connection, shard, has_splits);
    return;
  }
  const View& view = replica.get_last_view();
  const TermLeaders& logged_leaders = replica.get_logged_leaders();
  const auto leaderless_ms = static_cast<std::uint32_t>(
      std::min<Duration::rep>(replica.get_leaderless_time().count() / 1000, UINT32_MAX));
  send_info(connection,
            {.shard = shard,
             .term = replica.get_term(),
             .leader = replica.get_leader_node(),
             .view = view.position,
             .client_floor = client_floor,
             .leaderless_ms = leaderless_ms,
             .recent_leaders = list_recent_leaders(replica),
             .advice = get_advice(replica),
             .logged_term = logged_leaders.empty() ? Term::None : logged_leaders.back().term,
             .watcher_count = watcher_count},
            view.position.is_set() ? view.get_voters() : map_.get_placement(shard, shards_),
            has_splits);
}

void ShardInfoSender::send_info(ConnectionId connection, ShardInfo info,
                                const std::vector<NodeId>& voters, bool has_splits) const {
  const TimeBounds time = cluster_clock_.get_bounds();
  info.time_ms = time.is_precise ? time.latest_ms : 0;
  info.client_expiry_us = config_.settings.get_min_client_retention().count();
  info.has_strong_only_fields = !config_.strong_only_fields.empty();
  if (info.advice.empty() && cluster_clock_.needs_confirmation()) {
    info.advice =
        "answers no request that depends on the time until NTP or `tandemkv clock confirm` has "
        "confirmed its clock";
  }
  info.cluster_id = map_.cluster_id;
  info.cluster_version = map_.cluster_version;
  if (has_splits) {
    info.split_hashes = shards_.get_split_hashes();
  }
  for (const NodeId voter : voters) {
    info.voters.push_back({voter, addresses_.get_address(voter)});
  }
  transport_.send_message(connection, info);
}

}  // namespace tandemkv
