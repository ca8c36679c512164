#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <string_view>

#include "client/session_token.h"
#include "common/check.h"
#include "common/types.h"
#include "wire/messages.h"

namespace tandemkv {

inline Status make_rollback_error(std::string_view evidence) {
  return make_error(ErrorCode::InvalidArgument,
                    "the cluster was replaced by an earlier copy of itself, which may lack any "
                    "earlier write; open a new client, or restart the gateway ({})",
                    evidence);
}

// N6: a term has one leader, and a node that starts on a copy of its disk has a new boot id.
inline bool contradicts_leader(const ShardInfo& info, TermLeader known_leader) {
  const BootId boot_id = find_leader_boot_id(info.recent_leaders, known_leader.term);
  return boot_id != BootId::None && known_leader.boot_id != BootId::None &&
         boot_id != known_leader.boot_id;
}

// N6: an election can fail on the copy, whose committed log then passes over logged_term.
// info is a ShardInfo or a LeaderHistory.
bool omits_logged_term(const auto& info, Term logged_term) {
  return info.logged_term > logged_term && !info.recent_leaders.empty() &&
         info.recent_leaders.front().term < logged_term &&
         find_leader_boot_id(info.recent_leaders, logged_term) == BootId::None;
}

// The members of the same names of the ShardInfo with the highest logged_term.
struct LeaderHistory {
  // Returns whether the shard has had served, or nothing if only a later ShardInfo can tell. A term
  // that precedes all of recent_leaders cannot be checked, and counts as present.
  [[nodiscard]] std::optional<bool> has_term(const ServedTerm& served) const {
    if (const BootId boot_id = find_leader_boot_id(recent_leaders, served.term);
        boot_id != BootId::None) {
      return boot_id == served.leader_boot_id;
    }
    return logged_term > served.term ? std::optional(!omits_logged_term(*this, served.term))
                                     : std::nullopt;
  }

  TermLeaders recent_leaders;
  Term logged_term = Term::None;
};

// N6: detects that the disks of a shard were put back to a copy from before the client's view.
// A quorum has stored the term of that view, so otherwise some voter reports that term or a later
// one, and the leader of that term has the view. A later term proves nothing: the client's view may
// never have committed, and a new leader appends its own only after the replay, or not at all (D7).
class RollbackDetector {
 public:
  // Returns true once the leader and every voter of an earlier view than known_view have named a
  // leader in it, in no later term than that of known_view.
  bool add_report(NodeId sender, const ShardInfo& info, Position known_view, Instant now) {
    if (info.view >= known_view || info.term > known_view.term) {
      first_time_.reset();
      reporters_.clear();
      return false;
    }
    if (info.leader == NodeId::None || !info.view.is_set()) {
      return false;
    }
    first_time_ = first_time_.value_or(now);
    if (now < *first_time_ + max_report_delay) {
      return false;
    }
    reporters_.insert(sender);
    // V5: a learner can lead.
    return reporters_.contains(info.leader) &&
           std::ranges::all_of(info.voters, [&](const NodeAddress& voter) {
             return reporters_.contains(voter.node);
           });
  }

 private:
  // Earlier reports may have been sent before the client's view began.
  static constexpr Duration max_report_delay = std::chrono::seconds(3);

  std::optional<Instant> first_time_;  // Of the reports of an earlier view.
  absl::flat_hash_set<NodeId> reporters_;
};

}  // namespace tandemkv
