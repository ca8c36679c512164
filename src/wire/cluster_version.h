#pragma once

// Programs of two releases run together during a rolling upgrade, and the older one would misread
// the newer one's log entries and messages. So the cluster map has one version, which says what may
// be sent. It rises once every node of the map has reported the next one, and never falls. Nodes
// learn of it at different times, so a receiver accepts all that its program knows, apart from
// entries without checksums at version 4 (L4).
// "Cluster versions" in docs/wire-format.md lists what each version enables.

#include <cstdint>

namespace tandemkv {

using ClusterVersion = std::uint32_t;

// That of the previous release, and of any map or message that names none.
inline constexpr ClusterVersion min_cluster_version = 3;
inline constexpr ClusterVersion current_cluster_version = 5;

}  // namespace tandemkv
