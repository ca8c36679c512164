#include "worker/request_batch.h"

#include <span>
#include <utility>

#include "common/config_keys.h"
#include "common/instrumentation.h"
#include "data/cells.h"
#include "data/footprint.h"
#include "data/lists.h"
#include "shard/request/request_authorization.h"
#include "shard/request/request_validation.h"

namespace tandemkv {
namespace {

// A larger request is not copied, and therefore runs before its frame is released.
constexpr std::size_t max_copied_request_bytes = 4096;

}  // namespace

RequestBatch::RequestBatch(const ShardEnvironment& environment, const ClusterConfig& config,
                           const ReplicaSet& replicas)
    : environment_(environment), config_(config), replicas_(replicas) {
  bytes_.reserve_tail(requests_.size() * max_copied_request_bytes);
}

bool RequestBatch::add_request(ConnectionId connection, Rights rights,
                               std::string_view encoded_request) {
  const bool is_copied = encoded_request.size() <= max_copied_request_bytes;
  DecodedRequest& item = requests_[request_count_];
  if (request_count_ + 2 < requests_.size()) {
    // The rest of an iteration evicts the items from the CPU cache.
    prefetch_object(&requests_[request_count_ + 2]);
    prefetch_bytes(requests_[request_count_ + 1].operations.data(), 2 * sizeof(Operation));
  }
  environment_.commit_notices.prefetch_connection(connection);
  item.connection = connection;
  item.encoded_request = encoded_request;
  if (is_copied) {
    char* const copy = bytes_.get_data() + bytes_.get_size();
    item.encoded_request = {copy, std::copy(encoded_request.begin(), encoded_request.end(), copy)};
  }
  item.request = {};
  const ClientRequest& request = item.request;
  Decoder decoder(item.encoded_request);
  decoder(item.request);
  if (!decoder.is_ok() || to_integer(request.shard) > max_shard_count) {
    return false;
  }
  // A later release may have added fields.
  item.encoded_request.remove_suffix(decoder.get_remainder().size());
  bytes_.set_size(bytes_.get_size() + (is_copied ? encoded_request.size() : 0));
  item.status = validate_request(request, config_, environment_.shards, item.operations,
                                 replicas_.count_known_shard_ids());
  if (!rights.is_peer && (item.status.is_ok() || request.shard == config_.get_metadata_shard())) {
    if (Status status = authorize_request(request, item.operations, rights, config_);
        !status.is_ok()) {
      item.status = std::move(status);
    }
  }
  item.is_from_reader = !rights.is_client && !rights.is_peer;
  if (!item.status.is_ok()) [[unlikely]] {
    // The item would keep lists of any length until it is used again.
    item.request.participants = std::vector<ShardId>();
    item.request.transactions = std::vector<TransactionId>();
  }
  operation_count_ += item.operations.size();
  if (++request_count_ == requests_.size() || !is_copied ||
      operation_count_ >= Prefetcher::capacity) {
    run_requests();
  }
  return true;
}

// Each pass reads only what the one before has prefetched, so the misses of all requests overlap.
void RequestBatch::prefetch_state(std::span<const DecodedRequest> items) {
  PrefetchList& list = prefetcher_.get_list();
  list_operations_.clear();
  for (int depth = 0; depth <= Replica::max_request_prefetch_depth; ++depth) {
    list.prefetch_ranges();
    for (const DecodedRequest& item : items) {
      const Replica* const replica = replicas_.find_replica(item.request.shard);
      if (replica == nullptr) {
        continue;
      }
      replica->prefetch_request(item.request, depth, list);
      if (depth == Replica::max_request_prefetch_depth && replica->get_leader() != nullptr &&
          item.status.is_ok() && has_operations(item.request.kind)) {
        add_targets(replica->get_state().get_cache().get_table(), item.operations);
      }
    }
  }
  prefetcher_.prefetch_targets();
  prefetch_elements();
}

void RequestBatch::add_targets(const RecordTable& table, Operations operations) {
  for (const Operation& operation : operations) {
    if (prefetcher_.is_full()) {
      return;
    }
    if (operation.kind == OperationKind::Append || operation.kind == OperationKind::GetListTail) {
      list_operations_.emplace_back(&operation, prefetcher_.get_target_count());
    }
    prefetcher_.add_target(table, operation.key, NamePrefix(field_cell_tag, operation.field));
  }
}

void RequestBatch::prefetch_elements() {
  PrefetchList& list = prefetcher_.get_list();
  elements_.clear();
  for (const auto& [operation, target_index] : list_operations_) {
    if (const Record* const record = prefetcher_.get_record(target_index)) {
      guess_element_cells(*record, *operation, elements_);
    }
  }
  for (const Cell* element : elements_) {
    list.add_object(*element);
  }
  list.prefetch_ranges();
  for (const Cell* element : elements_) {
    prefetch_value(*element, list);
  }
  list.prefetch_ranges();
}

void RequestBatch::run_requests() {
  const std::span items(requests_.data(), std::exchange(request_count_, 0));
  operation_count_ = 0;
  if (items.empty()) {
    return;
  }
  environment_.clock.refresh_time();  // X7: the time of a request follows its submission.
  prefetch_state(items);
  for (const DecodedRequest& item : items) {
    // Other replies follow a sync or a commit, so the notices would take a packet of their own.
    if (is_causal(item.request.kind)) {
      environment_.commit_notices.send_with_reply(
          item.connection, std::bind_front(&ReplicaSet::send_commit_notice, &replicas_));
    }
  }
  for (const DecodedRequest& item : items) {
    run_request(item);
  }
  bytes_.clear_contents();
}

void RequestBatch::sample_key(const DecodedRequest& item) {
  Counters& counters = environment_.counters;
  if (item.request.kind <= RequestKind::StrongWrite &&
      item.request.shard != config_.get_metadata_shard() &&
      ++counters.keyed_requests % Counters::key_sample_period == 0) {
    KeySample& sample = counters.key_samples[counters.keyed_requests / Counters::key_sample_period %
                                             counters.key_samples.size()];
    sample.key = item.operations.front().key;
    sample.time = environment_.clock.get_time();
  }
}

void RequestBatch::run_request(const DecodedRequest& item) {
  const ConnectionId connection = item.connection;
  const ClientRequest& request = item.request;
  const std::optional<Epoch> known_epoch =
      item.is_from_reader ? std::optional(environment_.peers.get_highest_epoch()) : std::nullopt;
  const Status status =
      item.status.is_ok()
          ? check_request_counters(request, environment_.clock.get_wall_time_ms(), known_epoch)
          : item.status;
  Replica* const replica = replicas_.find_replica(request.shard);
  const bool is_outdated = request.is_outdated(replicas_.get_map().settings.version);
  if (status.is_ok() && replica != nullptr && !is_outdated) [[likely]] {
    sample_key(item);
    replica->handle_request(connection, request, item.encoded_request, item.operations);
    return;
  }
  ClientReply reply{.shard = request.shard, .tag = request.tag, .trust = Trust::Excluded};
  std::string result;
  if (request.kind == RequestKind::Witness || request.kind == RequestKind::Probe) {
    reply.kind =
        request.kind == RequestKind::Witness ? ReplyKind::Rejected : ReplyKind::ProbeAnswer;
  } else if (is_outdated) {
    result = encode_to_string(
        StrongOnlyFields{replicas_.get_map().settings.version, config_.strong_only_fields});
    reply.kind = ReplyKind::OutdatedSettings;
    reply.term = request.term;
    reply.result = result;
  } else if (status.code == ErrorCode::Conflict) {
    COVER_BRANCH("SP8_unknown_shard_named");
    reply.kind = ReplyKind::UnknownShard;
    reply.term = request.term;
  } else if (status.is_ok() || status.code == ErrorCode::Unavailable) {
    replicas_.send_shard_info(connection, request.shard);
    reply.kind = ReplyKind::NotLeader;
  } else if (status.code == ErrorCode::Overloaded) {
    reply.kind = ReplyKind::Overloaded;
    reply.term = request.term;
    reply.refusal_reason = RefusalReason::ClockDifference;
    environment_.counters.record_refusal(reply.refusal_reason);
  } else {
    // The client may have built the request for settings that have changed since.
    replicas_.send_shard_info(connection, request.shard);
    reply.kind = ReplyKind::Invalid;
    reply.term = request.term;
    reply.outcome = status.code;
    reply.result = status.message;
  }
  environment_.transport.send_message(connection, reply);
}

}  // namespace tandemkv
