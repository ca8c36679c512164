// Sends arbitrary client frames to a node that leads every shard, with restarts in between.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/check.h"
#include "common/cluster_id.h"
#include "common/keys.h"
#include "node/node.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/storage/storage_support.h"
#include "wire/operations.h"

namespace tandemkv {
namespace {

constexpr NodeId node_id{1};
constexpr std::uint32_t shard_count = 2;
constexpr int max_restart_count = 2;  // Per input: a restart costs as much as many requests.
constexpr Duration time_step = std::chrono::milliseconds(50);

// The clock, network and disk of a one-node cluster, and one client connection at a time.
class NodeHarness final : public Clock, public Transport {
 public:
  NodeHarness() { restart_node(); }

  // Fails unless the node answers for every shard as its leader within a bounded time.
  void restart_node() {
    storage_.crash_process();
    node_.reset();
    outputs_.clear();
    wal_ = storage_.open_wal();
    store_ = storage_.open_store();
    ClusterConfig config = {.shard_count = shard_count,
                            .replica_count = 1,
                            .strong_only_fields = {"c*"},
                            .nodes = {{node_id, "127.0.0.1:1"}}};
    config.settings.cache_bytes = 4096;
    config.settings.checkpoint_wal_bytes = 4096;
    config.settings.client_expiry = std::chrono::seconds(3);
    node_ = std::move(*Node::open_node(
        config, node_id, {*this, *this, *wal_, *store_, memory_budget_, ++boot_count_}));
    terms_ = {};
    for (int step = 0; std::count(terms_.begin(), terms_.end(), Term::None) > 0; ++step) {
      CHECK_INVARIANT(step < 200, "a shard has no leader after {} steps", step);
      advance_time(time_step);
      NodeIdentity& identity = node_->get_identity();
      if (node_->is_ready() && !node_->has_cluster()) {
        identity.join_cluster(
            *plan_creation(config, {{node_id, identity.make_report()}}, make_cluster_id(0)));
      }
      for (std::uint32_t shard = 0; shard <= shard_count; ++shard) {
        send_client_message(ShardLookup{ShardId{shard}});
      }
    }
  }

  void send_payload(std::string_view payload) {
    if (!outputs_.contains(client_)) {
      client_ = ConnectionId{++connection_count_};
      outputs_[client_];
      node_->get_connections().handle_open(client_);
      node_->get_connections().handle_frame(
          client_, encode_payload(Hello{.cluster_name = node_->get_config().name,
                                        .shard_count = shard_count,
                                        .target = node_id}));
    }
    if (outputs_.contains(client_)) {
      node_->get_connections().handle_frame(client_, payload);
    }
    read_replies();
  }

  void send_client_message(const auto& message) { send_payload(encode_payload(message)); }

  void close_client() {
    if (outputs_.erase(client_) > 0) {
      node_->get_connections().handle_close(client_, {});
    }
  }

  void advance_time(Duration duration) {
    time_ += duration;
    int task_count = 0;
    do {
      node_->run_pending_work();
    } while (tasks_.run_next_task() && ++task_count < 100);
    read_replies();
  }

  [[nodiscard]] Term get_term(ShardId shard) const { return terms_[to_integer(shard)]; }

  [[nodiscard]] Instant get_time() const override { return time_; }
  [[nodiscard]] Duration get_wall_time() const override { return time_.time_since_epoch(); }

  // The node's own connections are never established.
  ConnectionId open_connection(const std::string& /*address*/,
                               TransportHandler& /*handler*/) override {
    return ConnectionId{++connection_count_};
  }
  void close_connection(ConnectionId connection) override { outputs_.erase(connection); }
  ByteBuffer* get_output(ConnectionId connection) override {
    const auto output = outputs_.find(connection);
    return output == outputs_.end() ? nullptr : &output->second;
  }
  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId /*connection*/) const override {
    return 0;
  }
  [[nodiscard]] Rights get_rights(ConnectionId /*connection*/) const override {
    return {.is_operator = false, .is_peer = false};
  }
  void set_frame_limit(ConnectionId /*connection*/, std::size_t /*max_payload_bytes*/) override {}

 private:
  template <typename Message>
  static std::string encode_payload(const Message& message) {
    return encode_to_string(Message::type, message);
  }

  void read_replies() {
    ByteBuffer* const output = get_output(client_);
    if (output == nullptr) {
      return;
    }
    std::string_view frames = output->get_view();
    while (const std::optional<std::string_view> payload = take_frame(frames)) {
      const auto type = get_frame_type<MessageType>(*payload);
      if (ShardInfo info; type == ShardInfo::type && decode_frame(*payload, info)) {
        // A lookup may name a shard that the node lacks, since a split can create one.
        if (to_integer(info.shard) < terms_.size()) {
          terms_[to_integer(info.shard)] = info.leader == node_id ? info.term : Term::None;
        } else {
          CHECK_INVARIANT(info.leader == NodeId::None, "unknown shard={} has leader={}", info.shard,
                          info.leader);
        }
      } else if (ClientReply reply; type == ClientReply::type) {
        CHECK_INVARIANT(decode_frame(*payload, reply), "a reply of {} bytes is malformed",
                        payload->size());
      }
    }
    CHECK_INVARIANT(frames.empty(), "the output ends with {} stray bytes", frames.size());
    output->clear_contents();
  }

  TaskQueue tasks_;
  SimulatedStorage storage_{{.schedule = tasks_.get_schedule_function()}};
  std::unique_ptr<Wal> wal_;
  std::unique_ptr<RecordStore> store_;
  Instant time_{std::chrono::seconds(1)};
  std::map<ConnectionId, ByteBuffer> outputs_;
  ConnectionId client_ = ConnectionId::None;
  std::uint64_t connection_count_ = 0;
  std::uint64_t boot_count_ = 0;
  std::array<Term, shard_count + 1> terms_{};
  MemoryBudget memory_budget_;
  std::unique_ptr<Node> node_;
};

// Mostly small, so that requests refer to each other, and sometimes extreme.
std::uint64_t take_number(FuzzInput& input) {
  const std::uint64_t choice = input.take_below(256);
  if (choice < 240) {
    return choice % 8;
  }
  return choice < 248 ? input.take_below(UINT64_MAX) : UINT64_MAX >> choice % 4;
}

RequestId take_request_id(FuzzInput& input) {
  return {{.creation_time_us = take_number(input) + 1}, take_number(input)};
}

std::string take_operations(FuzzInput& input, std::string_view key) {
  constexpr std::array<std::string_view, 4> names = {"", "a", "ab", "coins"};
  std::string operations;
  for (std::uint64_t count = input.take_below(4) + 1; count > 0; --count) {
    Operation operation = {.kind = static_cast<OperationKind>(input.take_below(40)),
                           .key = key,
                           .field = names[input.take_below(names.size())],
                           .value = input.take_bytes(input.take_below(4)),
                           .integer = static_cast<std::int64_t>(take_number(input))};
    operation.skip_count = operation.is_condition() ? input.take_below(3) : 0;
    append_operation(operations, operation);
  }
  return operations;
}

// Well-formed requests, which raw bytes would rarely be, in any order and with any ids.
void send_request(FuzzInput& input, NodeHarness& harness) {
  const std::string key(input.take_below(4) + 1, 'k');
  const std::string operations = take_operations(input, key);
  ClientRequest request = {.kind = static_cast<RequestKind>(input.take_below(14)),
                           .shard = get_key_shard(key, shard_count),
                           .timeout_ms = 1000,
                           .operations = operations,
                           .id = take_request_id(input)};
  request.term = harness.get_term(request.shard);
  const std::uint64_t optional_fields = input.take_below(256);
  const auto has_field = [&](int bit) { return (optional_fields >> bit & 1) != 0; };
  const auto take_position = [&] { return Position{Term{take_number(input)}, take_number(input)}; };
  request.dependency = has_field(0) ? take_position() : Position{};
  request.fast_completion = has_field(1) ? take_position() : Position{};
  request.view = has_field(2) ? take_position() : Position{};
  request.witness_time_ms = has_field(2) ? static_cast<std::int64_t>(take_number(input)) : 0;
  request.watermark = has_field(3) ? take_number(input) : 0;
  request.epoch = Epoch{has_field(4) ? take_number(input) : 0};
  if (has_field(5)) {
    request.participants.push_back(static_cast<ShardId>(input.take_below(shard_count)));
  }
  if (has_field(6)) {
    request.transactions.push_back(
        {static_cast<ShardId>(input.take_below(shard_count)), take_request_id(input)});
  }
  if (has_field(7)) {
    request.term = Term{take_number(input)};
    request.timeout_ms = take_number(input);
  }
  harness.send_client_message(request);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  spdlog::set_level(spdlog::level::critical);
  FuzzInput input(data, size);
  NodeHarness harness;
  for (int restart_count = 0; !input.is_exhausted();) {
    const std::uint64_t action = input.take_below(32);
    if (action == 31 && ++restart_count <= max_restart_count) {
      harness.restart_node();
    } else if (action == 1) {
      harness.close_client();
    } else if (action < 4) {
      harness.send_payload(input.take_bytes(input.take_below(256)));
    } else if (action < 12) {
      harness.advance_time(std::chrono::milliseconds(input.take_below(16) * input.take_below(64)));
    } else {
      send_request(input, harness);
    }
  }
  harness.advance_time(time_step);
  harness.restart_node();
  return 0;
}

}  // namespace tandemkv
