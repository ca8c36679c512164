#pragma once

// Programs of two releases run together during a rolling upgrade, and the older one would misread
// the newer one's log entries and messages. So the cluster map has one version, which says what may
// be sent. It rises once every node of the map has reported the next one, and never falls. Nodes
// learn of it at different times, so a receiver accepts all that its program knows.
// "Cluster versions" in docs/wire-format.md lists what each version enables.

#include <cstdint>
#include <string_view>

namespace tandemkv {

using ClusterVersion = std::uint32_t;

// That of the previous release. Earlier programs are refused, and their data starts at it (J2).
inline constexpr ClusterVersion min_cluster_version = 4;
inline constexpr ClusterVersion current_cluster_version = 5;

// Follows the name of a node whose map has less than min_cluster_version.
inline constexpr std::string_view outdated_cluster_message =
    "is below cluster version 4, which this program needs; stop all nodes, install this release, "
    "and start them (docs/upgrade.md)";

}  // namespace tandemkv
