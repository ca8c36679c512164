#include "backup/feature_check.h"

#include "backup/tool_requests.h"
#include "common/check.h"
#include "common/keys.h"
#include "wire/collection_arguments.h"
#include "wire/key_scan.h"

namespace tandemkv {

FeatureCheck::FeatureCheck(Client& client)
    : client_(client),
      session_(client.open_session()),
      fence_keys_(make_key_per_shard(client.get_shard_count())) {}

Status FeatureCheck::check_prefix(std::string_view key_prefix) {
  const std::optional<ShardId> only_shard =
      find_prefix_shard(key_prefix, client_.get_shard_count());
  Status status;
  for (std::uint32_t shard = 0; shard < fence_keys_.size() && status.is_ok(); ++shard) {
    if (ShardId{shard} == only_shard.value_or(ShardId{shard})) {
      status = check_shard(shard);
    }
  }
  return status;
}

Status FeatureCheck::check_operations(std::span<const Operation> operations) {
  Status status;
  for (const Operation& operation : operations) {
    if (status.is_ok() && needs_feature_level_2(operation)) {
      status = check_shard(client_.get_shard(operation.key));
    }
  }
  return status;
}

// A leader of release 0.2.0 refuses Preview. A later one refuses the set while any replica has that
// release.
Status FeatureCheck::check_shard(std::uint32_t shard) {
  if (supporting_shards_.contains(shard)) {
    return {};
  }
  const std::string key = std::string(fence_record_prefix) + fence_keys_[shard];
  Request preview;
  preview.permit_reserved_keys()
      .add_operation({OperationKind::Preview, key})
      .add_operation({OperationKind::AddMember, key, "feature_check"});
  const Status status = execute_with_retries(session_, preview).status;
  if (is_unknown_kind_error(status) || status.message.find("feature level") != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument,
                      "shard {} has a replica of release 0.2.0, or one that has not reported its "
                      "release, and so lacks the key scans and collections of feature level {}; "
                      "upgrade and start all nodes first",
                      shard, collection_feature_level);
  }
  if (status.is_ok()) {
    supporting_shards_.insert(shard);
  }
  return status;
}

}  // namespace tandemkv
