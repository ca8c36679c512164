#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/types.h"

namespace tandemkv {

// The start of an empty node's refusals. Their rest names the command that ends them.
inline constexpr std::string_view empty_node_message = "belongs to no cluster yet";
// The value of the key cluster_id with which a client asks the nodes for their cluster.
inline constexpr std::string_view any_cluster_id = "any";

// Returns neither None nor Legacy.
constexpr ClusterId make_cluster_id(std::uint64_t random_bits) {
  return ClusterId{random_bits | 2};
}

// Returns 16 hexadecimal digits.
std::string format_cluster_id(ClusterId id);
std::optional<ClusterId> parse_cluster_id(std::string_view text);
// Returns a phrase for messages, such as "cluster 5f0c29a1b7d3e846".
std::string describe_cluster(ClusterId id);

}  // namespace tandemkv
