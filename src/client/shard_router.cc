#include "client/shard_router.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/instrumentation.h"

namespace tandemkv {
namespace {

using std::chrono::milliseconds;

// Lookups begin when a connected leader has not replied for this long, and its node has sent
// nothing.
constexpr Duration node_silence_timeout = milliseconds(100);
// They also begin after this long without a reply, although the node sends other frames.
constexpr Duration shard_silence_timeout = milliseconds(500);
constexpr Duration min_lookup_interval = milliseconds(20);
constexpr Duration max_lookup_interval = milliseconds(250);
// H8. It bounds the delay if the watched replica fails silently together with the leader.
constexpr Duration watched_lookup_interval = milliseconds(1000);
// During an election, the clients of a replica then send it about 500 lookups per second.
constexpr Duration lookup_interval_per_watcher = milliseconds(2);
// H9. The fallback node may have an outdated cluster map, so another one follows it.
constexpr Duration fallback_duration = milliseconds(5000);
constexpr Duration idle_link_timeout = milliseconds(5000);

bool has_connected_leader(const ShardRoute& route) {
  return route.leader != nullptr && route.leader->connection != ConnectionId::None &&
         route.leader->failure_count == 0;
}

// The interval grows with the outage. A connected leader is more often slow than silent, and then
// lookups add to the overload, so they are rarer.
Duration get_lookup_interval(const ShardRoute& route, Instant now) {
  const Duration outage = now - route.progress_time;
  return std::clamp(
      has_connected_leader(route) ? std::max(outage / 8, 3 * min_lookup_interval) : outage / 32,
      min_lookup_interval, max_lookup_interval);
}

// H9. A ShardInfo is the first answer on each connection, and the only way in which a node stops
// being a voter. An application that is connected only to its shards' voters needs no timer.
bool may_leave_idle_link(const ShardRoute& route, const NodeLink& sender, const ShardInfo& info) {
  const bool is_from_used_voter =
      route.is_used && info.view.is_set() && info.view >= route.view &&
      std::ranges::count(info.voters, sender.node, &NodeAddress::node) != 0;
  return (!sender.is_ready && !is_from_used_voter) ||
         (route.view.is_set() && info.view > route.view);
}

absl::InlinedVector<NodeLink*, 8> list_replicas(const ShardRoute& route) {
  absl::InlinedVector<NodeLink*, 8> replicas(route.placement.begin(), route.placement.end());
  for (NodeLink* voter : route.voters) {
    if (std::find(replicas.begin(), replicas.end(), voter) == replicas.end()) {
      replicas.push_back(voter);
    }
  }
  return replicas;
}

}  // namespace

ShardRouter::ShardRouter(ClientContext& context, NodeLinks& links, RouteListener& listener,
                         const std::vector<std::vector<NodeId>>& placement)
    : context_(context), links_(links), listener_(listener) {
  CHECK_INVARIANT(placement.size() >= context.shards.get_id_count(),
                  "placement has {} shards; expected at least {}", placement.size(),
                  context.shards.get_id_count());
  add_routes(placement);
  idle_timer_.callback = [this] { close_idle_links(); };
}

void ShardRouter::add_routes(const std::vector<std::vector<NodeId>>& placement) {
  while (routes_.size() < context_.shards.get_id_count()) {
    const ShardId shard{static_cast<std::uint32_t>(routes_.size())};
    ShardRoute& route = routes_.emplace_back();
    route.lookup_timer.callback = [this, shard] { check_route(shard); };
    if (to_integer(shard) < placement.size()) {
      for (const NodeId node : placement[to_integer(shard)]) {
        route.placement.push_back(&links_.add_node(node, {}));
      }
    } else {
      // The parent's leader campaigns first (SP7), and gets the first lookup.
      const ShardRoute& parent = get_route(context_.shards.get_parent(shard));
      route.placement = parent.get_likely_voters();
      std::rotate(route.placement.begin(), std::ranges::find(route.placement, parent.leader),
                  route.placement.end());
    }
  }
}

std::optional<Duration> ShardRouter::get_cluster_time() const {
  if (!cluster_time_offset_) {
    return std::nullopt;
  }
  return context_.get_time().time_since_epoch() + *cluster_time_offset_;
}

// A node repeats its advice at least once in the longest wait of a request.
std::string_view ShardRouter::get_advice(ShardId shard) const {
  const ShardRoute& route = get_route(shard);
  const bool is_recent = context_.get_time() - route.advice_time <=
                         std::chrono::milliseconds(max_leader_wait_ms) + node_silence_timeout;
  return is_recent ? route.advice : std::string_view();
}

std::string ShardRouter::describe_outage(ShardId shard) const {
  const ShardRoute& route = get_route(shard);
  if (route.has_ready_leader()) {
    return fmt::format("node {}, the leader of shard {}, did not complete it{}", route.leader->node,
                       shard, get_advice(shard));
  }
  std::string description = fmt::format("shard {} has no reachable leader", shard);
  for (const NodeLink* replica : list_replicas(route)) {
    if (!replica->last_error.is_ok()) {
      return fmt::format("{} ({}){}", description, replica->last_error.message, get_advice(shard));
    }
  }
  return description.append(get_advice(shard));
}

Duration ShardRouter::get_outage(ShardId shard) const {
  const ShardRoute& route = get_route(shard);
  return context_.is_in_node
             ? Duration(0)
             : route.outage_detector.get_outage(route.get_likely_voters(), context_.get_time());
}

void ShardRouter::confirm_outage(ShardId shard) {
  ShardRoute& route = routes_[to_integer(shard)];
  if (NodeLink* const replica = route.outage_detector.find_reporter();
      replica != nullptr && !std::exchange(route.is_confirming_outage, true)) {
    links_.send_lookup(*replica, shard);
  }
}

void ShardRouter::report_outage(ShardId shard) {
  const Duration outage = get_outage(shard);
  if (outage < get_max_outage({})) {
    return;
  }
  COVER_BRANCH("H6_outage_reported");
  if (get_route(shard).leader != nullptr) {
    forget_leader(shard);
  }
  listener_.handle_shard_outage(shard, outage,
                                make_error(ErrorCode::Unavailable, "for {} ms, {}",
                                           outage.count() / 1000, describe_outage(shard)));
}

void ShardRouter::report_silence(ShardId shard) {
  const ShardRoute& route = get_route(shard);
  const Instant now = context_.get_time();
  if (route.leader != nullptr && route.leader->is_silent(now) && !context_.is_in_node) {
    reachability_reporter_.report_leader(*route.leader, shard, route.get_likely_voters());
  }
  // If the network drops the packets to every replica, no other event shows the outage.
  if (route.outage_detector.find_reporter() == nullptr &&
      std::ranges::any_of(route.get_likely_voters(), [&](const NodeLink* voter) {
        return voter->unanswered_time <= now - node_silence_timeout;
      })) {
    report_outage(shard);
  }
}

// H10: a node that has returned or joined is soon given leaderships. Its handshakes then precede
// them, and it can delay them until it has caught up.
void ShardRouter::connect_future_leaders(ShardId shard) {
  // Half of the default time for which a node that has crashed gets no leadership.
  constexpr Duration link_check_interval = std::chrono::seconds(5);
  ShardRoute& route = routes_[to_integer(shard)];
  route.next_connect_time = context_.get_time() + max_lookup_interval;
  for (NodeLink* const voter : route.voters) {
    if (voter->connection == ConnectionId::None &&
        (voter->failure_count > 0 || std::ranges::count(route.placement, voter) == 0 ||
         voter == route.placement.front())) {
      links_.connect_link(*voter, shard);
    } else if (voter->is_ready && voter == route.placement.front() && voter != route.leader &&
               context_.get_time() >= voter->frame_time + link_check_interval &&
               voter->unanswered_time == Instant::max()) {
      // Nothing ends an idle connection when its machine loses power, or over UDP its node crashes.
      links_.send_lookup(*voter, shard);
    }
  }
}

void ShardRouter::add_call(ShardId shard) {
  ShardRoute& route = routes_[to_integer(shard)];
  if (context_.get_time() >= route.next_connect_time && route.has_ready_leader() &&
      !context_.is_in_node) {
    connect_future_leaders(shard);
  }
  if (route.call_count++ != 0) {
    return;
  }
  route.is_used = true;
  route.progress_time = context_.get_time();
  if (!route.has_ready_leader()) {
    context_.timers.schedule_now(route.lookup_timer);
  } else if (!route.lookup_timer.is_linked()) {
    context_.timers.schedule_at(route.lookup_timer, route.progress_time + node_silence_timeout);
  }
}

void ShardRouter::handle_shard_info(NodeLink& sender, const ShardInfo& info) {
  ShardRoute& route = routes_[to_integer(info.shard)];
  if (context_.is_in_node || may_leave_idle_link(route, sender, info)) {
    schedule_idle_check();
  }
  if (!context_.is_in_node &&
      (contradicts_leader(info, {route.term, route.leader_boot_id}) ||
       omits_logged_term(info, route.logged_term) ||
       route.rollback_detector.add_report(sender.node, info, route.view, context_.get_time()))) {
    context_.rollback_error = make_rollback_error(fmt::format(
        "shard {} is in term {}, and lacks the leader or the view that it had in term {}",
        info.shard, info.term, route.term));
    route.leader = nullptr;
    listener_.handle_leader_loss(info.shard);
    report_refusal(info.shard);
    return;
  }
  route.logged_term = std::max(route.logged_term, info.logged_term);
  if (!info.recent_leaders.empty() && info.logged_term >= route.leader_history.logged_term) {
    route.leader_history = {info.recent_leaders, info.logged_term};
  }
  update_watch(route, sender, info);
  if (!info.advice.empty()) [[unlikely]] {
    route.advice = fmt::format("; node {} {}", sender.node, info.advice);
    route.advice_time = context_.get_time();
  } else if (info.leader == sender.node) {
    route.advice.clear();
  }
  route.client_floor = std::max(route.client_floor, info.client_floor);
  if (info.time_ms > 0) {
    cluster_time_offset_ =
        std::chrono::milliseconds(info.time_ms) - context_.get_time().time_since_epoch();
  }
  std::vector<NodeLink*> voters;
  for (const NodeAddress& voter : info.voters) {
    voters.push_back(&links_.add_node(voter.node, voter.address));
  }
  if (info.view > route.view) {
    route.view = info.view;
    route.voters = std::move(voters);
  } else if (!info.view.is_set() && !voters.empty()) {
    route.placement = std::move(voters);
    // The leader's replica has moved away, so the next lookup goes to the preferred leader.
    route.lookup_count = &sender == route.leader ? 0 : route.lookup_count;
  }
  route.is_confirming_outage = false;
  if (info.leader == NodeId::None) {
    if (const Instant now = context_.get_time();
        std::ranges::count(route.get_likely_voters(), &sender) != 0) {
      route.outage_detector.add_report(sender, now - milliseconds(info.leaderless_ms), now);
      report_outage(info.shard);
    }
    return;
  }
  route.outage_detector.clear_reports();
  const bool is_new_leader =
      info.term > route.term || (info.term == route.term && route.leader == nullptr);
  if (!is_new_leader) {
    return;
  }
  // A cluster that was replaced by an earlier copy has a shorter log, and must still fence this
  // client.
  if (std::exchange(route.term, info.term) != info.term) {
    route.commit_index = 0;
  }
  route.leader_boot_id = find_leader_boot_id(info.recent_leaders, info.term);
  route.leader = &links_.add_node(info.leader, {});
  listener_.handle_leader_loss(info.shard);
  if (route.leader->is_ready) {
    listener_.handle_leader_ready(info.shard);
  } else if (route.call_count != 0) {
    links_.connect_link(*route.leader, info.shard);
  }
}

// N6. A leader serves only after its TermLeader entry has committed.
void ShardRouter::record_served_term(ShardId shard) {
  ShardRoute& route = routes_[to_integer(shard)];
  if (route.leader_boot_id != BootId::None) {
    route.logged_term = std::max(route.logged_term, route.term);
    context_.served_term = {shard, route.term, route.leader_boot_id};
  }
}

std::optional<bool> ShardRouter::verify_term(const ServedTerm& served) {
  // SP8: any lookup returns the splits that the table lacks.
  const ShardId shard = context_.shards.has_shard(served.shard) ? served.shard : ShardId{};
  const ShardRoute& route = get_route(shard);
  const std::optional<bool> is_present =
      shard == served.shard ? route.leader_history.has_term(served) : std::nullopt;
  if (!is_present.has_value() && context_.get_time() >= route.next_lookup_time) {
    send_next_lookup(shard);
  } else if (is_present.value_or(false) && !context_.served_term.is_set()) {
    context_.served_term = served;
  }
  return is_present;
}

void ShardRouter::observe_reply(NodeLink& sender, const ClientReply& reply) {
  ShardRoute& route = routes_[to_integer(reply.shard)];
  const Instant now = context_.get_time();
  if (reply.term == route.term) {
    if (route.commit_index == 0 && reply.commit_index != 0) [[unlikely]] {
      record_served_term(reply.shard);
    }
    route.commit_index = std::max(route.commit_index, reply.commit_index);
  }
  if (reply.client_expiry_seconds != 0) {
    sender.client_expiry = std::chrono::seconds(reply.client_expiry_seconds);
    sender.client_expiry_time = now;
  }
  if (&sender == route.leader) {
    route.progress_time = now;
    // The refusal of a DiscardResults, for which no call waits.
    if (reply.kind == ReplyKind::NotLeader && route.call_count == 0) {
      route.leader = nullptr;
    }
  }
  // The sender can describe its view at once, but it may not know the leader of its term yet.
  const bool is_lookup_due = now >= route.next_lookup_time || route.watched_replica != nullptr;
  // A lookup at a node that has erased its replica would only delay the next one.
  const bool has_no_replica = reply.kind == ReplyKind::NotLeader && !reply.view.is_set();
  if ((reply.term > route.term && is_lookup_due && !has_no_replica) ||
      (reply.view > route.view && (is_lookup_due || route.lookup_target == nullptr))) {
    COVER_BRANCH("client_refreshes_stale_route");
    send_lookup(reply.shard, sender);
  } else if (&sender == route.leader && reply.view.is_set() && reply.view < route.view &&
             now >= route.next_lookup_time) {
    send_next_lookup(reply.shard);  // N6.
  }
}

// H8. A few clients poll during an election, which soonest finds a replica that takes part in it.
// Thousands would keep the replicas from finishing it, and their answers would come so late that
// the client has already asked another replica.
void ShardRouter::update_watch(ShardRoute& route, NodeLink& sender, const ShardInfo& info) {
  const bool confirms_leader =
      route.leader != nullptr && route.leader->node == info.leader && route.term == info.term;
  const bool is_crowded = info.watcher_count >= ShardInfo::large_watcher_count;
  const bool is_awaited = route.lookup_target == &sender;
  if (is_awaited) {
    route.lookup_target = nullptr;
  }
  // A connection's first lookup starts no watch.
  if (confirms_leader && &sender != route.leader && sender.is_ready && (is_awaited || is_crowded)) {
    COVER_BRANCH("H8_leader_watched");
    route.watched_replica = &sender;
    route.next_lookup_time = context_.get_time() + watched_lookup_interval;
  } else if (info.leader == NodeId::None && is_crowded) {
    route.watched_replica = &sender;
    route.next_lookup_time =
        context_.get_time() +
        std::min(info.watcher_count * lookup_interval_per_watcher, watched_lookup_interval);
  } else if (!confirms_leader) {
    end_watch(route);
  }
}

void ShardRouter::end_watch(ShardRoute& route) {
  if (std::exchange(route.watched_replica, nullptr) != nullptr) {
    route.next_lookup_time = {};
    context_.timers.schedule_now(route.lookup_timer);
  }
}

void ShardRouter::forget_leader(ShardId shard) {
  ShardRoute& route = routes_[to_integer(shard)];
  end_watch(route);
  route.leader = nullptr;
  context_.timers.schedule_now(route.lookup_timer);
  listener_.handle_leader_loss(shard);
}

void ShardRouter::handle_link_ready(NodeLink& link) {
  for (std::uint32_t index = 0; index < routes_.size(); ++index) {
    if (routes_[index].leader == &link) {
      listener_.handle_leader_ready(ShardId{index});
    }
  }
}

// H8. Over UDP, nothing else shows a crash where ICMP errors are filtered or limited.
void ShardRouter::handle_link_stall(NodeLink& link) {
  for (ShardRoute& route : routes_) {
    if (route.leader == &link && route.call_count != 0) {
      context_.timers.schedule_now(route.lookup_timer);
    }
  }
}

void ShardRouter::handle_link_failure(NodeLink& link) {
  for (std::uint32_t index = 0; index < routes_.size(); ++index) {
    ShardRoute& route = routes_[index];
    if (route.watched_replica == &link) {
      end_watch(route);
    }
    if (route.lookup_target == &link) {
      route.lookup_target = nullptr;
      route.next_lookup_time = {};
      context_.timers.schedule_now(route.lookup_timer);
    }
    if (route.leader == &link) {
      context_.timers.schedule_now(route.lookup_timer);
      listener_.handle_leader_loss(ShardId{index});
    }
    if (route.call_count != 0 && route.outage_detector.find_reporter() == nullptr &&
        std::ranges::count(route.get_likely_voters(), &link) != 0) {
      report_outage(ShardId{index});
    }
  }
}

void ShardRouter::check_route(ShardId shard) {
  ShardRoute& route = routes_[to_integer(shard)];
  if (route.call_count == 0) {
    return;
  }
  Instant due_time = route.watched_replica == nullptr ? route.next_lookup_time : Instant();
  if (has_connected_leader(route) && !route.leader->is_stalled) {
    const Instant frame_time = std::max(route.progress_time, route.leader->frame_time);
    due_time = std::max(due_time, std::min(frame_time + node_silence_timeout,
                                           route.progress_time + shard_silence_timeout));
  }
  const Instant now = context_.get_time();
  if (now < due_time) {
    context_.timers.schedule_at(route.lookup_timer, due_time);
    return;
  }
  if (route.leader != nullptr) {
    if (route.leader->unanswered_time <= now - node_silence_timeout) {
      links_.record_late_node(*route.leader);
    }
    links_.connect_link(*route.leader, shard);
  }
  const bool is_sent = now >= route.next_lookup_time && send_next_lookup(shard);
  context_.timers.schedule_at(
      route.lookup_timer, is_sent ? route.next_lookup_time : now + get_lookup_interval(route, now));
  report_refusal(shard);
  report_silence(shard);
}

// Rotates over the replicas and one other node, whose cluster map names replicas that have moved.
// Skips a node with an overdue lookup, so that lookups never accumulate on a connection.
bool ShardRouter::send_next_lookup(ShardId shard) {
  ShardRoute& route = routes_[to_integer(shard)];
  auto targets = list_replicas(route);
  if (!has_connected_leader(route)) {
    targets.push_back(&choose_other_node(targets));
  }
  const Instant overdue_time = context_.get_time() - min_lookup_interval;
  for (std::size_t count = 0; count < targets.size(); ++count) {
    NodeLink& target = *targets[route.lookup_count++ % targets.size()];
    if (target.lookup_time > overdue_time && !target.is_stalled && send_lookup(shard, target)) {
      return true;
    }
  }
  return false;
}

// H9. A new random node for each lookup would connect every client to every node in an outage.
// Each client draws its own, so no node gets the lookups of all.
NodeLink& ShardRouter::choose_other_node(std::span<NodeLink* const> replicas) {
  NodeLink& link = links_.pick_random_link();
  if (link.is_ready) {
    return link;
  }
  const Instant now = context_.get_time();
  if (fallback_link_ == nullptr || now >= fallback_end_time_ ||
      fallback_link_->failure_count != 0 || fallback_link_->is_silent(now) ||
      std::ranges::count(replicas, fallback_link_) != 0) {
    fallback_link_ = &link;
    fallback_end_time_ = now + fallback_duration;
  }
  return *fallback_link_;
}

void ShardRouter::schedule_idle_check() {
  if (!idle_timer_.is_linked()) {
    context_.timers.schedule_at(idle_timer_,
                                context_.get_time() + context_.add_jitter(idle_link_timeout));
  }
}

// H9. A client keeps the replicas of the shards that it has used, since a strong write needs them
// all without a handshake. So does a node that resolves transactions: it has no ticket, and all
// nodes would otherwise show their certificates to a new leader at once. Every node polls the
// metadata shard, so it keeps only that shard's leader.
void ShardRouter::close_idle_links() {
  absl::flat_hash_set<const NodeLink*> kept_links;
  absl::flat_hash_set<const NodeLink*> busy_links;
  for (const ShardRoute& route : routes_) {
    if (route.is_used) {
      kept_links.insert(route.leader);
      if (!context_.is_in_node || &route != &get_route(context_.shards.get_metadata_shard())) {
        kept_links.insert(route.voters.begin(), route.voters.end());
      }
    }
    if (route.call_count != 0) {
      busy_links.insert(route.leader);
    }
  }
  for (const auto& link : links_.get_links()) {
    if (!link->is_ready || kept_links.contains(link.get())) {
      continue;
    }
    if (busy_links.contains(link.get()) || link->unanswered_time != Instant::max() ||
        context_.get_time() < link->frame_time + idle_link_timeout) {
      schedule_idle_check();
    } else {
      COVER_BRANCH("H9_idle_link_closed");
      links_.close_idle_link(*link);
    }
  }
}

bool ShardRouter::send_lookup(ShardId shard, NodeLink& target) {
  if (!links_.send_lookup(target, shard)) {
    return false;
  }
  ShardRoute& route = routes_[to_integer(shard)];
  const Instant now = context_.get_time();
  route.lookup_target = &target;
  route.watched_replica = nullptr;
  route.next_lookup_time = now + context_.add_jitter(get_lookup_interval(route, now));
  // H6: the answer to a lookup ends the waiting requests, so one is due when the outage suffices.
  if (const Duration outage = get_outage(shard); outage < get_max_outage({})) {
    route.next_lookup_time =
        std::min(route.next_lookup_time, now + get_max_outage({}) - outage + min_lookup_interval);
  }
  return true;
}

// One refusal is no verdict: another node may have taken over the address of a removed replica.
void ShardRouter::report_refusal(ShardId shard) {
  if (!context_.rollback_error.is_ok()) {
    listener_.handle_shard_outage(shard, Duration::max(), context_.rollback_error);
    return;
  }
  const NodeLink* refusing_replica = nullptr;
  for (const NodeLink* replica : list_replicas(get_route(shard))) {
    if (replica->failure_count == 0) {
      return;
    }
    refusing_replica = replica->is_refused ? replica : refusing_replica;
  }
  links_.detect_replacement(get_route(shard).progress_time);
  if (const Status reason =
          refusing_replica != nullptr ? refusing_replica->last_error : context_.replacement_error;
      !reason.is_ok()) {
    listener_.handle_shard_outage(shard, Duration::max(), reason);
  }
}

}  // namespace tandemkv
