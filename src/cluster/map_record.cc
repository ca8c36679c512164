#include "cluster/map_record.h"

#include <algorithm>
#include <map>

#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

using Fields = std::map<std::string_view, std::string_view>;

std::optional<std::string_view> find_field(const Fields& fields, std::string_view name) {
  const auto item = fields.find(name);
  return item != fields.end() ? std::optional(item->second) : std::nullopt;
}

// A change sets the layout, the parts that differ and their versions together.
bool is_whole_change(const Fields& fields, const ShardTable& shards) {
  MapPartContents contents;
  std::ranges::transform(map_parts, contents.begin(), [&](const MapPart& part) {
    return find_field(fields, part.contents_field);
  });
  ClusterMap map;
  if (!decode_map_parts(contents, shards, map)) {
    return false;
  }
  const std::string version = std::to_string(map.version);
  const std::optional<std::string_view> nodes_version =
      find_field(fields, nodes_part.version_field);
  return find_field(fields, layout_part.version_field) == version &&
         (fields.contains(nodes_part.contents_field) ? nodes_version == version : !nodes_version);
}

}  // namespace

bool decode_map_parts(const MapPartContents& contents, const ShardTable& shards, ClusterMap& map) {
  const auto& [layout, nodes, full_nodes, unconverted_shards, upgraded_nodes] = contents;
  map.split = {};  // The layout omits it after a cancellation of the first split.
  MapLayout map_layout{map};
  return layout && decode_fields(*layout, map_layout) &&
         (!nodes || decode_fields(*nodes, map.nodes)) &&
         (!full_nodes || decode_fields(*full_nodes, map.full_nodes)) &&
         (!unconverted_shards || decode_fields(*unconverted_shards, map.unconverted_shards)) &&
         (!upgraded_nodes ||
          decode_fields(*upgraded_nodes, map.upgraded_nodes, map.unused_shards)) &&
         map.has_shards_of(shards);
}

Status validate_map_write(Operations operations, const ShardTable& shards) {
  Fields fields;
  bool is_valid = true;
  bool has_skip = false;
  for (const Operation& operation : operations) {
    has_skip |= operation.skip_count != 0;
    if (operation.key != map_key || !operation.is_mutation()) {
      continue;
    }
    if (operation.field == command_count_field) {
      is_valid &= operation.kind == OperationKind::Increment && operation.integer == 1;
    } else {
      is_valid &= operation.kind == OperationKind::Set && !has_skip;
      fields[operation.field] = operation.value;
    }
  }
  if (is_valid && (fields.empty() || is_whole_change(fields, shards))) {
    return {};
  }
  return make_error(ErrorCode::InvalidArgument,
                    "the write to record {} of the metadata shard is no valid cluster map",
                    map_key);
}

}  // namespace tandemkv
