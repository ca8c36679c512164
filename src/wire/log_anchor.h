#pragma once

#include <algorithm>
#include <vector>

#include "common/types.h"

namespace tandemkv {

// L3: names a committed entry, and with it the whole log up to that entry. The position alone does
// not: after a copy of the stopped cluster has been put back, the same terms and indexes are used
// again for other entries. Their leaders then have other boot ids.
struct LogAnchor {
  Position position;                     // If it is unset, every log matches.
  BootId leader_boot_id = BootId::None;  // Of position.term. None before cluster version 4.

  static void visit_fields(auto& self, auto& visit) { visit(self.position, self.leader_boot_id); }
};

// The detail of an entry of kind TermLeader.
struct TermLeader {
  Term term = Term::None;
  BootId boot_id = BootId::None;

  static void visit_fields(auto& self, auto& visit) { visit(self.term, self.boot_id); }
};

// In ascending order of their terms.
using TermLeaders = std::vector<TermLeader>;

// Returns None if leaders lacks term.
inline BootId find_leader_boot_id(const TermLeaders& leaders, Term term) {
  const auto leader = std::ranges::lower_bound(leaders, term, {}, &TermLeader::term);
  return leader != leaders.end() && leader->term == term ? leader->boot_id : BootId::None;
}

// Precondition: position is committed in the log of leaders.
inline LogAnchor make_log_anchor(const TermLeaders& leaders, Position position) {
  return {position, find_leader_boot_id(leaders, position.term)};
}

}  // namespace tandemkv
