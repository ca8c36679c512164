#pragma once

#include <string>
#include <string_view>

#include "common/types.h"
#include "tandemkv/status.h"

namespace tandemkv {

// N6: a term in which a shard has committed entries. An earlier copy of the cluster lacks it.
struct ServedTerm {
  ShardId shard{};
  Term term = Term::None;
  BootId leader_boot_id = BootId::None;

  [[nodiscard]] bool is_set() const { return leader_boot_id != BootId::None; }
  bool operator==(const ServedTerm&) const = default;
};

// E4: what a session takes to another client.
struct SessionToken {
  ClusterId cluster_id = ClusterId::None;  // None only in a token of an earlier release.
  Epoch epoch = Epoch::None;
  ServedTerm served_term{};  // Unset before cluster version 5.

  bool operator==(const SessionToken&) const = default;
};

// The text is "tkv2-CLUSTER_ID-EPOCH-CHECKSUM", with "-SHARD-TERM-BOOT_ID" after EPOCH if it has a
// served_term. The checksum detects damage. It does not authenticate.
std::string encode_session_token(const SessionToken& token);
Result<SessionToken> decode_session_token(std::string_view text, Duration wall_time);

// Fails if both ids are known and differ.
Status check_token_cluster(ClusterId token_cluster_id, ClusterId cluster_id);

}  // namespace tandemkv
