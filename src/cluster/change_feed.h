#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/change_query.h"

namespace tandemkv {

// Reads the history of shards from their leaders, and from other replicas where a leader lacks it
// (Y3). It does no I/O: the caller sends each round's queries, and passes the replies.
class ChangeFeed {
 public:
  using WriteHandler = std::function<void(const LoggedWrite&)>;
  using RunHandler = std::function<void(const LoggedRun&)>;
  using GapHandler = std::function<void(ShardId, const HistoryGap&)>;

  // Without follows_log, each shard ends with the log that its leader has at the first contact,
  // and the decisions of the transactions that are prepared in it (Y5). The feed adds a child of a
  // split once it has read the parent up to there, so each key's writes stay in order.
  ChangeFeed(ChangeFilter filter, const std::vector<ChangeCursor>& cursors, bool follows_log,
             WriteHandler handle_write, GapHandler handle_gap);

  // CB6: follows the entries themselves. A cursor with the next_index 0 starts at or before
  // start_time_ms.
  ChangeFeed(const std::vector<ChangeCursor>& cursors, std::int64_t start_time_ms,
             RunHandler handle_run, GapHandler handle_gap);

  // Starts a round. placement has the replicas of each shard. Returns nothing at the end.
  std::map<NodeId, ChangeQuery> make_queries(const std::vector<std::vector<NodeId>>& placement);
  // Call one of these for each query of the round.
  void handle_reply(NodeId node, std::string_view body);
  void handle_error(NodeId node, ErrorCode code);

  // False if no shard has advanced in this round, so that the next should follow a pause.
  [[nodiscard]] bool has_progress() const { return has_progress_; }
  // Returns a shard whose replicas have all been tried since its leader last sent a page without
  // a gap.
  [[nodiscard]] std::optional<ShardId> find_unavailable_shard() const;
  // Returns a shard that cannot end before the decision of a transaction.
  [[nodiscard]] std::optional<ShardId> find_undecided_shard() const;
  // L3: returns a shard whose log is not that of its cursor. The feed cannot continue then.
  [[nodiscard]] std::optional<ShardId> find_replaced_shard() const { return replaced_shard_; }
  // They cover exactly what the handlers have received.
  [[nodiscard]] std::vector<ChangeCursor> list_cursors() const;

 private:
  struct ShardFeed {
    ChangeCursor cursor;
    NodeId source = NodeId::None;  // In this round.
    NodeId leader = NodeId::None;
    LogIndex last_index = UINT64_MAX;
    Term leader_term = Term::None;  // Of the last leader that a quorum has confirmed.
    LogIndex contact_index = 0;     // The leader's last index at the first contact in leader_term.
    bool has_round_write = false;
    std::map<NodeId, HistoryGap> gaps;  // Of the replicas that lack the next entry.
    std::set<NodeId> exhausted_nodes;   // They did not answer, or have nothing more.
    bool is_unavailable = false;
    // A pass asks each replica that has reported no gap, until all of them are exhausted.
    bool has_withheld_answer = false;  // In this pass.
    bool is_final_pass = false;        // A majority had reported the gap when it began.
    std::map<LogIndex, ChangeCursor>
        children;  // By their split entries, until cursor passes those.
  };

  void add_children();
  NodeId choose_source(ShardFeed& shard, const std::vector<NodeId>& replicas);
  void advance_shard(ShardFeed& shard, const ShardProgress& progress);
  void update_last_index(ShardFeed& shard, const ShardProgress& progress,
                         const std::vector<LeaderProgress>& leaders) const;
  // The shards of node's query for which it has sent no progress continue at other replicas.
  void exhaust_node(NodeId node, bool is_withholding);
  static void set_cursor(ShardFeed& shard, ChangeCursor cursor);

  const ChangeFilter filter_;
  const bool follows_log_;
  const WriteHandler handle_write_;
  const GapHandler handle_gap_;
  RunHandler handle_run_;
  std::map<ShardId, ShardFeed> shards_;
  std::map<ShardId, ShardId> parents_;  // Of the children that pages have named.
  bool has_progress_ = false;
  std::optional<ShardId> replaced_shard_;
};

}  // namespace tandemkv
