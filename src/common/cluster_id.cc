#include "common/cluster_id.h"

#include <fmt/format.h>

#include <charconv>

namespace tandemkv {

std::string format_cluster_id(ClusterId id) { return fmt::format("{:016x}", to_integer(id)); }

std::optional<ClusterId> parse_cluster_id(std::string_view text) {
  std::uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, 16);
  const ClusterId id{value};
  return text == format_cluster_id(id) ? std::optional(id) : std::nullopt;
}

std::string describe_cluster(ClusterId id) {
  if (id == ClusterId::None) {
    return "no cluster";
  }
  return id == ClusterId::Legacy ? "a cluster of version 0.1.0 without an id"
                                 : "cluster " + format_cluster_id(id);
}

}  // namespace tandemkv
