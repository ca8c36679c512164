#include "simulator/fence_workload.h"

#include <chrono>
#include <memory>

#include "simulator/environment/frame_description.h"
#include "simulator/request_generator.h"

namespace tandemkv::simulator {

using namespace std::chrono_literals;

FenceWorkload::FenceWorkload(SimulatedCluster& cluster,
                             const std::vector<SimulatedClient*>& clients, Duration max_interval)
    : cluster_(cluster), random_(cluster.get_random()), clients_(clients) {
  for (std::uint32_t shard = 0; shard < cluster.get_config().shard_count; ++shard) {
    shards_.push_back(ShardId{shard});
  }
  cluster.get_scheduler().repeat_action(max_interval, is_active_, [this] { start_write(); });
}

void FenceWorkload::start_write() {
  SimulatedClient* const client = random_.draw_item(clients_);
  if (!client->is_fenceable()) {
    return;
  }
  Write& write = writes_.emplace_back();
  Request request(Consistency::Strong);
  const std::string field = std::to_string(writes_.size());
  for (auto count = random_.draw_integer(1, std::ssize(shards_)); count > 0; --count) {
    const std::string key =
        make_shard_key("fenced", random_.draw_item(shards_), cluster_.get_config().shard_count);
    if (request.get_encoded_operations().empty() && random_.draw_item({false, true})) {
      // R12: on contended records, its part is a leading prepare (T12) that can store a failure.
      request.set_idempotency_key(fmt::format("{{{}}}:fenced:{}", key, field), 1h);
    }
    request.set_field(key, field, "1");
    write.read.get_field(key, field);
  }
  request.set_timeout(random_.draw_item({1ms, 2ms, 20ms}));
  client->submit_request(client->open_unrecorded_session(), request,
                         [this, &write](const Reply& reply) {
                           if (reply.status.code == ErrorCode::Indeterminate) {
                             fence_write(write);
                           }
                         });
}

void FenceWorkload::fence_write(Write& write) {
  SimulatedClient* const client = random_.draw_item(clients_);
  client->fence_shards(shards_, 2s, [this, &write, client](const FenceResult& result) {
    if (is_active_ && result.status.is_ok()) {
      client->submit_request(client->open_unrecorded_session(), write.read,
                             [&write](const Reply& reply) {
                               if (reply.is_ok()) {
                                 write.fenced_results = reply.results;
                               }
                             });
    }
  });
}

void FenceWorkload::check_records(Duration timeout) {
  const Instant deadline = cluster_.get_scheduler().get_time() + timeout;
  for (Write& write : writes_) {
    while (write.fenced_results && !cluster_.has_violation()) {
      SimulatedClient* const client = random_.draw_item(clients_);
      const auto reply = std::make_shared<std::optional<Reply>>();
      client->submit_request(client->open_unrecorded_session(), write.read,
                             [reply](const Reply& result) { *reply = result; });
      const std::string fields = describe_operations(write.read.get_encoded_operations());
      if (cluster_.wait_until([&] { return reply->has_value(); }, timeout) && (*reply)->is_ok()) {
        if ((*reply)->results != *write.fenced_results) {
          cluster_.report_violation("fence: a write took effect after its fence:" + fields);
        }
        write.fenced_results.reset();
      } else if (cluster_.get_scheduler().get_time() >= deadline) {
        cluster_.report_violation("liveness: no read succeeds for" + fields);
      } else {
        cluster_.run_for(20ms);
      }
    }
  }
}

}  // namespace tandemkv::simulator
