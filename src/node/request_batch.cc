#include "node/request_batch.h"

#include <span>
#include <utility>

#include "execution/cells.h"
#include "execution/footprint.h"
#include "replication/leader.h"
#include "replication/request_validation.h"

namespace tandemkv {
namespace {

// A larger request is not copied, and therefore runs before its frame is released.
constexpr std::size_t max_copied_request_bytes = 4096;

}  // namespace

RequestBatch::RequestBatch(const ClusterConfig& config, const ReplicaSet& replicas, Handler handler)
    : config_(config), replicas_(replicas), handler_(std::move(handler)) {
  bytes_.reserve_tail(requests_.size() * max_copied_request_bytes);
}

bool RequestBatch::add_request(ConnectionId connection, Rights rights,
                               std::string_view encoded_request) {
  const bool is_copied = encoded_request.size() <= max_copied_request_bytes;
  DecodedRequest& item = requests_[request_count_];
  item.connection = connection;
  item.encoded_request = encoded_request;
  if (is_copied) {
    char* const copy = bytes_.get_data() + bytes_.get_size();
    item.encoded_request = {copy, std::copy(encoded_request.begin(), encoded_request.end(), copy)};
  }
  item.request = {};
  const ClientRequest& request = item.request;
  if (!decode_fields(item.encoded_request, item.request) ||
      request.shard > config_.get_metadata_shard()) {
    return false;
  }
  bytes_.set_size(bytes_.get_size() + (is_copied ? encoded_request.size() : 0));
  item.status =
      request.shard != config_.get_metadata_shard() || rights.is_operator || rights.is_peer
          ? validate_request(request, config_, item.operations)
          : make_error(ErrorCode::Unauthorized, "the metadata shard needs operator credentials");
  if (!rights.is_client && item.status.is_ok() && has_operations(request.kind) &&
      has_mutation(item.operations)) {
    item.status = {ErrorCode::Unauthorized, "reader credentials do not permit a write"};
  }
  add_prefetch_targets(item);
  if (++request_count_ == requests_.size() || !is_copied || prefetcher_.is_full()) {
    run_requests();
  }
  return true;
}

void RequestBatch::add_prefetch_targets(const DecodedRequest& item) {
  Replica* const replica = replicas_.find_replica(item.request.shard);
  if (!item.status.is_ok() || !has_operations(item.request.kind) || replica == nullptr) {
    return;
  }
  Leader* const leader = replica->get_leader();
  if (item.request.id.sequence != 0) {
    (leader != nullptr ? leader->get_executor().get_latest() : replica->state.get_committed())
        .prefetch_client(item.request.id.client);
  }
  if (leader == nullptr) {
    return;
  }
  for (const Operation& operation : item.operations) {
    prefetcher_.add_target(replica->state.get_cache().get_table(), operation.key,
                           make_field_cell_name(cell_name_, operation.field));
  }
}

void RequestBatch::run_requests() {
  prefetcher_.prefetch_targets();
  for (DecodedRequest& item : std::span(requests_.data(), std::exchange(request_count_, 0))) {
    handler_(item);
  }
  bytes_.clear_contents();
}

}  // namespace tandemkv
