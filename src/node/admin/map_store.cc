#include "node/admin/map_store.h"

#include <utility>

#include "cluster/map_record.h"
#include "common/check.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

// J1. It is read at any map version, since the previous release stores and passes on maps without
// it. That release never writes this field, so it cannot lower it.
constexpr std::string_view cluster_version_field = "cluster_version";

// The map's record has this field for each node that was removed.
std::string make_removal_field(NodeId node) { return fmt::format("removed:{}", node); }

Status make_reuse_error(NodeId node) {
  return make_error(ErrorCode::InvalidArgument,
                    "node {} was removed, and replicas that missed that would count it as the old "
                    "node; give the machine a new id",
                    node);
}

// Returns the nodes of map that other_map lacks.
std::vector<NodeId> list_additional_nodes(const ClusterMap& map, const ClusterMap& other_map) {
  std::vector<NodeId> nodes;
  for (const MapNode& node : map.nodes) {
    if (other_map.find_node(node.id) == nullptr) {
      nodes.push_back(node.id);
    }
  }
  return nodes;
}

}  // namespace

void MapStore::refresh_map(Consistency consistency, Callback callback) {
  Request request(consistency);
  for (const MapPart& part : map_parts) {
    request.add_operation(
        {.kind = OperationKind::RequireAtLeast,
         .key = map_key,
         .field = part.version_field,
         .integer = static_cast<std::int64_t>(node_.get_cluster_map().version + 1),
         .skip_count = 1});
    request.get_field(map_key, part.contents_field);
  }
  request.get_field(map_key, cluster_version_field);
  submit_request(std::move(request), [this, callback = std::move(callback)](const Reply& reply) {
    const auto cluster_version = static_cast<ClusterVersion>(
        reply.is_ok() ? reply.results.back().get_integer().value_or(0) : 0);
    node_.get_identity().raise_cluster_version(cluster_version);
    if (reply.is_ok() && reply.results[1].value) {
      // These two of an earlier cluster version must not undo upgrade_stored_map.
      const bool is_upgraded = cluster_version >= min_cluster_version;
      const auto shards = is_upgraded ? reply.results[7].value : std::nullopt;
      const auto upgraded_nodes = is_upgraded ? reply.results[9].value : std::nullopt;
      const MapPartContents contents{reply.results[1].value, reply.results[3].value,
                                     reply.results[5].value, shards, upgraded_nodes};
      ClusterMap map = node_.get_cluster_map();
      // A node of release 0.4.0 accepts any write to the record, and every node reads it.
      if (!decode_map_parts(contents, node_.get_shard_table(), map)) {
        callback(make_error(
            ErrorCode::IoError,
            "record {} of the metadata shard is no valid cluster map, so version={} stays in use",
            map_key, node_.get_cluster_map().version));
        return;
      }
      node_.set_cluster_map(std::move(map));
    }
    callback(reply.status);
  });
}

void MapStore::change_map(std::vector<MapChange> changes, int attempt_count, Callback callback,
                          std::optional<std::int64_t> command_count) {
  const Callback retry_conflict = [=, this](const Status& status) {
    if (status.code != ErrorCode::ConditionFailed) {
      callback(status);
    } else if (attempt_count > 1) {
      change_map(changes, attempt_count - 1, callback, command_count);
    } else {
      callback({ErrorCode::Conflict, "the cluster map changed concurrently"});
    }
  };
  refresh_map(Consistency::Strong, [this, changes = std::move(changes), retry_conflict,
                                    command_count](const Status& status) {
    if (status.is_ok()) {
      write_changes(changes, retry_conflict, command_count);
    } else {
      retry_conflict(status);
    }
  });
}

void MapStore::read_command_count(std::function<void(const Result<std::int64_t>&)> callback) {
  submit_request(
      Request().get_field(map_key, command_count_field),
      [callback = std::move(callback)](const Reply& reply) {
        callback(reply.is_ok() ? Result(reply.results[0].get_integer().value_or(0)) : reply.status);
      });
}

void MapStore::write_changes(const std::vector<MapChange>& changes, const Callback& callback,
                             std::optional<std::int64_t> command_count) {
  ClusterMap map = node_.get_cluster_map();
  Status status = apply_map_changes(map, changes, node_.get_config().settings);
  const std::vector<NodeId> added_nodes = list_additional_nodes(map, node_.get_cluster_map());
  // A release before 0.3.1 has recorded no removal, but every founder was in the first map.
  for (const NodeId node : added_nodes) {
    if (const NodeConfig* config = node_.get_config().find_node(node);
        config != nullptr && config->is_founder) {
      status = make_reuse_error(node);
    }
  }
  const bool has_changed = status.is_ok() && map != node_.get_cluster_map();
  if (!status.is_ok() || (!has_changed && !command_count)) {
    callback(status);
    return;
  }
  Request request(Consistency::Strong);
  for (const NodeId node : added_nodes) {
    request.require_absent(map_key, make_removal_field(node));
  }
  if (command_count) {
    request.require_at_most(map_key, command_count_field, *command_count);
    request.increment_field(map_key, command_count_field, 1);
  }
  request.require_at_most(map_key, layout_part.version_field,
                          static_cast<std::int64_t>(map.version));
  map.version += has_changed ? 1 : 0;
  const auto version = static_cast<std::int64_t>(map.version);
  const auto write_part = [&](const MapPart& part, const auto&... fields) {
    request.set_field(map_key, part.contents_field, encode_to_string(fields...));
    request.set_integer(map_key, part.version_field, version);
  };
  if (has_changed) {
    for (const NodeId node : list_additional_nodes(node_.get_cluster_map(), map)) {
      request.set_integer(map_key, make_removal_field(node), version);
    }
    write_part(layout_part, MapLayout{map});
    write_part(full_nodes_part, map.full_nodes);
    write_part(upgraded_nodes_part, map.upgraded_nodes, map.unused_shards);
    request.set_integer(map_key, cluster_version_field, map.cluster_version);
    if (!map.unconverted_shards.empty() || !node_.get_cluster_map().unconverted_shards.empty()) {
      write_part(unconverted_shards_part, map.unconverted_shards);
    }
    if (version == 1 || map.nodes != node_.get_cluster_map().nodes) {
      write_part(nodes_part, map.nodes);
    }
  }
  submit_request(std::move(request), [=, this, map = std::move(map)](const Reply& reply) {
    if (reply.is_ok() && has_changed) {
      node_.set_cluster_map(map);
    }
    if (reply.status.code == ErrorCode::ConditionFailed &&
        reply.failed_operation_index < added_nodes.size()) {
      callback(make_reuse_error(added_nodes[reply.failed_operation_index]));
      return;
    }
    const bool is_fenced = command_count && reply.status.code == ErrorCode::ConditionFailed &&
                           reply.failed_operation_index == added_nodes.size();
    callback(is_fenced ? Status{ErrorCode::Conflict, "another command has changed the cluster map"}
                       : reply.status);
  });
}

// Each request has its own session, so that an indeterminate write delays no other request.
void MapStore::submit_request(Request request, ReplyCallback callback) {
  node_.get_client().submit_metadata_request(++last_session_, 1, std::move(request),
                                             std::move(callback));
  node_.get_client().close_session(last_session_);
}

}  // namespace tandemkv
