#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/client_context.h"
#include "client/node_links.h"
#include "client/outage_detector.h"
#include "client/reachability_reporter.h"
#include "client/rollback_detector.h"
#include "wire/messages.h"

namespace tandemkv {

// What the client knows about the replicas of one shard.
struct ShardRoute {
  // The highest term whose leader is known. A candidate's term does not count, because the
  // candidate may be partitioned from a leader that still serves.
  Term term = Term::None;
  BootId leader_boot_id = BootId::None;  // N6: of the leader of term. None if it is not known.
  NodeLink* leader = nullptr;            // Null after the leader of term has stepped down.
  Position view;
  std::vector<NodeLink*> voters;     // Of view. Empty while view is unset.
  std::vector<NodeLink*> placement;  // From a cluster map; only a target of lookups.
  ClientId client_floor;
  Term logged_term = Term::None;  // N6: the highest whose TermLeader entry has committed.
  LeaderHistory leader_history;
  LogIndex commit_index = 0;  // R10: the highest in the replies of term.

  std::uint32_t call_count = 0;  // Calls that need the leader. With none, there are no lookups.
  bool is_used = false;   // It has had a call. A node also describes shards without being asked.
  Instant progress_time;  // The leader's last reply, or when call_count left 0.
  Instant next_lookup_time;
  Instant next_connect_time;          // See ShardRouter::connect_future_leaders.
  NodeLink* lookup_target = nullptr;  // Of the unanswered lookup, if there is one.
  // H8: the replica that will announce a change of the leader until next_lookup_time.
  NodeLink* watched_replica = nullptr;
  std::uint32_t lookup_count = 0;
  QueuedTimer lookup_timer;
  OutageDetector outage_detector;
  RollbackDetector rollback_detector;
  bool is_confirming_outage = false;  // No ShardInfo has arrived since confirm_outage.
  std::string advice;                 // The last that a ShardInfo had, with its sender.
  Instant advice_time;

  [[nodiscard]] bool has_ready_leader() const { return leader != nullptr && leader->is_ready; }
  [[nodiscard]] const std::vector<NodeLink*>& get_likely_voters() const {
    return voters.empty() ? placement : voters;
  }
};

class RouteListener {
 public:
  virtual ~RouteListener() = default;
  // The attempts that were sent to the shard's leader will get no useful reply.
  virtual void handle_leader_loss(ShardId shard) = 0;
  virtual void handle_leader_ready(ShardId shard) = 0;
  // The shard has been unavailable for outage, which is Duration::max() if no wait will help.
  virtual void handle_shard_outage(ShardId shard, Duration outage, const Status& reason) = 0;
};

// Finds the leader of each shard that has calls, with one lookup in flight per shard (B2).
class ShardRouter {
 public:
  ShardRouter(ClientContext& context, NodeLinks& links, RouteListener& listener,
              const std::vector<std::vector<NodeId>>& placement);

  [[nodiscard]] const ShardRoute& get_route(ShardId shard) const {
    return routes_[to_integer(shard)];
  }
  // R7: an estimate from the last ShardInfo with a time. Absent before the first.
  [[nodiscard]] std::optional<Duration> get_cluster_time() const;
  // Returns why shard has not answered, for an error message.
  [[nodiscard]] std::string describe_outage(ShardId shard) const;
  // The end of an error message, with what an operator may have to do, or empty.
  [[nodiscard]] std::string_view get_advice(ShardId shard) const;

  // H6: for how long shard is known to have been unavailable, or 0.
  [[nodiscard]] Duration get_outage(ShardId shard) const;
  // Asks a replica at once, so that handle_shard_outage follows if the outage still lasts.
  void confirm_outage(ShardId shard);

  // N6: as LeaderHistory::has_term. Without a result, it asks a replica.
  std::optional<bool> verify_term(const ServedTerm& served);

  // Adds a route for each new shard of the context's table. A child that placement lacks starts on
  // the nodes of its parent.
  void add_routes(const std::vector<std::vector<NodeId>>& placement);

  void add_call(ShardId shard);
  void remove_call(ShardId shard) { --routes_[to_integer(shard)].call_count; }

  void handle_shard_info(NodeLink& sender, const ShardInfo& info);
  void observe_reply(NodeLink& sender, const ClientReply& reply);
  // The leader of the route's term answered that it no longer leads.
  void forget_leader(ShardId shard);
  void handle_link_ready(NodeLink& link);
  void handle_link_stall(NodeLink& link);
  void handle_link_failure(NodeLink& link);

 private:
  void record_served_term(ShardId shard);
  void update_watch(ShardRoute& route, NodeLink& sender, const ShardInfo& info);
  void end_watch(ShardRoute& route);
  void check_route(ShardId shard);
  bool send_next_lookup(ShardId shard);
  NodeLink& choose_other_node(std::span<NodeLink* const> replicas);
  void connect_future_leaders(ShardId shard);
  bool send_lookup(ShardId shard, NodeLink& target);
  void schedule_idle_check();
  void close_idle_links();
  void report_refusal(ShardId shard);
  void report_outage(ShardId shard);
  void report_silence(ShardId shard);

  ClientContext& context_;
  NodeLinks& links_;
  RouteListener& listener_;
  std::deque<ShardRoute> routes_;  // By shard. A split moves no item.
  // H9: the only node outside a shard to which lookups open a connection, and until when.
  NodeLink* fallback_link_ = nullptr;
  Instant fallback_end_time_;
  QueuedTimer idle_timer_;
  ReachabilityReporter reachability_reporter_{context_, links_};
  std::optional<Duration> cluster_time_offset_;  // From the monotonic clock.
};

}  // namespace tandemkv
