// Parses the input as frames, as an operation list and as a result.

#include "cluster/cluster_map.h"
#include "common/check.h"
#include "node/heartbeat.h"
#include "node/identity_poll.h"
#include "raft/messages.h"
#include "raft/wal_records.h"
#include "raft/window_messages.h"
#include "shard/messages.h"
#include "shard/state/entry.h"
#include "wire/frame.h"
#include "wire/operations.h"
#include "wire/results.h"
#include "worker/cache_warmer.h"
#include "worker/scrub_messages.h"
#include "worker/shard_splitter.h"
#include "worker/succession_planner.h"

namespace tandemkv {
namespace {

// An accepted input re-encodes to bytes that survive another round trip. They are no longer than
// the input, apart from the defaults of added fields that it lacks, without which they decode
// alike.
template <typename Value>
void check_round_trip(std::string_view input) {
  Value value;
  if (!decode_fields(input, value)) {
    return;
  }
  const std::string encoded = encode_to_string(value);
  const auto decodes_alike = [&](std::size_t byte_count) {
    Value copy;
    return decode_fields(std::string_view(encoded).substr(0, byte_count), copy) &&
           encode_to_string(copy) == encoded;
  };
  std::size_t prefix_bytes = std::min(input.size(), encoded.size());
  while (prefix_bytes > 0 && !decodes_alike(prefix_bytes)) {
    --prefix_bytes;
  }
  CHECK_INVARIANT(decodes_alike(encoded.size()) && decodes_alike(prefix_bytes),
                  "{} bytes do not survive a round trip", input.size());
}

template <typename... Messages>
void check_message(std::string_view payload) {
  const auto type = get_frame_type<MessageType>(payload);
  ((type == Messages::type ? check_round_trip<Messages>(payload.substr(1)) : void()), ...);
}

void check_payload(std::string_view payload) {
  check_message<Hello, Refusal, ShardLookup, ShardInfo, ClientRequest, ClientReply, CommitNotice,
                AdminRequest, AdminReply, UnreachableNode, WindowProbe, FrameFragment, Heartbeat,
                Append, AppendReply, StreamReply, VoteRequest, VoteReply, SnapshotChunk,
                SnapshotReply, ShardSignal, StaleRecord, StoredIndexes, SettingsNotice,
                ScrubRequest, ScrubReply, WarmRequest, WarmReply, MissingEntries, SplitRound,
                SuccessionNotice, IdentityLookup>(payload);
}

void check_operations(std::string_view input) {
  std::vector<Operation> operations;
  if (!decode_operations(input, operations).is_ok()) {
    return;
  }
  Request request;
  for (const Operation& operation : operations) {
    request.add_operation(operation);
  }
  const std::size_t operation_count = operations.size();
  CHECK_INVARIANT(decode_operations(request.get_encoded_operations(), operations).is_ok() &&
                      operations.size() == operation_count,
                  "{} operations do not survive a round trip", operation_count);
}

void check_result(std::string_view input) {
  const std::vector<std::uint32_t> operation_indexes = {3, 1};
  Reply reply;
  reply.results.resize(4);
  if (decode_result(ErrorCode::Ok, input, operation_indexes, reply)) {
    CHECK_INVARIANT(reply.results[0] == OperationResult{} && reply.results[2] == OperationResult{},
                    "a result of {} bytes changed an operation of another shard", input.size());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  std::string_view input(data, size);
  check_operations(input);
  check_result(input);
  check_round_trip<Entry>(input);
  check_round_trip<ClusterMap>(input);
  check_payload(input);
  while (const std::optional<std::string_view> payload = take_frame(input)) {
    check_payload(*payload);
  }
  return 0;
}

}  // namespace tandemkv
