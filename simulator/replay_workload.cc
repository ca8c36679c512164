#include "simulator/replay_workload.h"

#include <fmt/format.h>

namespace tandemkv::simulator {

ReplayWorkload::ReplayWorkload(SimulatedCluster& cluster,
                               const std::vector<SimulatedClient*>& clients, Duration max_interval)
    : random_(cluster.get_random()), clients_(clients) {
  cluster.get_scheduler().repeat_action(max_interval, is_active_, [this] { start_round(); });
}

void ReplayWorkload::start_round() {
  const std::string key_prefix = fmt::format("{{replay:{}}}:", ++round_count_);
  CollectionRequests record = draw_record(key_prefix);
  Request request(Consistency::Causal);
  for (int count = random_.draw_item({1, 8, 40}); count > 0; --count) {
    record.add_insertion(request);
  }
  // One removal from these can bring a later one within the limits.
  for (auto index = random_.draw_integer(0, 7); index > 0; --index) {
    request.add_member(record.key, "members", std::to_string(index));
  }
  run_steps(key_prefix, request, 7);
}

void ReplayWorkload::run_steps(const std::string& key_prefix, const Request& request,
                               int step_count) {
  SimulatedClient* const client = random_.draw_item(clients_);
  client->submit_request(client->open_unrecorded_session(), request, [=, this](const Reply&) {
    if (step_count == 0 || !is_active_) {
      return;
    }
    if (random_.draw_boolean(0.05)) {
      lock_key_prefix(key_prefix, step_count - 1);
      return;
    }
    const bool is_strong = step_count % 2 == 0;
    Request next(is_strong ? Consistency::Strong : Consistency::Causal);
    if (random_.draw_boolean(0.3)) {
      // The first brings the second within the limits of a removal.
      const std::string key = key_prefix + "a";
      is_strong ? next.delete_field(key, "members")
                : next.remove_range(key, "members", Range::select_first(2));
    }
    while (next.get_encoded_operations().empty() || random_.draw_boolean(0.3)) {
      add_write(next, key_prefix);
    }
    if (is_strong && random_.draw_boolean(0.2)) {
      next.set_field(fmt::format("replay:{}", random_.draw_index(100)), "value", "1");
    }
    run_steps(key_prefix, next, step_count - 1);
  });
}

void ReplayWorkload::lock_key_prefix(const std::string& key_prefix, int step_count) {
  SimulatedClient* const client = random_.draw_item(clients_);
  const std::string key = key_prefix + "lock";
  Request read;
  read.permit_reserved_keys().add_operation({OperationKind::GetKeyPrefixVersion, key, key_prefix});
  client->submit_request(client->open_unrecorded_session(), read, [=, this](const Reply& reply) {
    if (reply.is_ok() && is_active_) {
      Request transaction;
      transaction.permit_reserved_keys()
          .add_operation({OperationKind::RequireKeyPrefixVersion, key, key_prefix,
                          reply.results.at(0).value.value()})
          .set_field(fmt::format("replay:{}", random_.draw_index(100)), "value", "1");
      run_steps(key_prefix, transaction, step_count & ~1);
    }
  });
}

CollectionRequests ReplayWorkload::draw_record(const std::string& key_prefix) {
  return {random_, key_prefix + (random_.draw_boolean(0.8) ? "a" : "b"), 20};
}

void ReplayWorkload::add_write(Request& request, const std::string& key_prefix) {
  constexpr std::int64_t distant_deadline_ms = std::int64_t{1} << 50;
  CollectionRequests record = draw_record(key_prefix);
  const std::string& key = record.key;
  const std::string field =
      random_.draw_item({"members", "members", "members", "list", "set", "scores", "counter"});
  if (random_.draw_boolean(0.2)) {
    record.add_read(request);
  }
  switch (random_.draw_index(12)) {
    case 0:
    case 1:
      request.delete_field(key, field);
      return;
    case 2:
      request.set_field(key, field, "1");
      return;
    case 3:
      request.remove_range(key, field, Range::select_first(random_.draw_integer(1, 4)));
      return;
    case 4:
      request.add_to_field(key, "counter", random_.draw_item<std::int64_t>({1, -1, INT64_MAX}));
      return;
    case 5:
      request.add_operation({.kind = OperationKind::ExpireAt,
                             .key = key,
                             .integer = random_.draw_item<std::int64_t>({0, distant_deadline_ms})});
      return;
    case 6:
      request.get_expiry(key).count_prefix(key, "").set_field(key, "value", "1");
      return;
    case 7:
      request.delete_record(key).set_field(key, field, "1");
      return;
  }
  record.add_mutation(request);
}

}  // namespace tandemkv::simulator
