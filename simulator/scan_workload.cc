#include "simulator/scan_workload.h"

#include <chrono>

namespace tandemkv::simulator {
namespace {

constexpr std::string_view key_prefix = "scan:";

}  // namespace

ScanWorkload::ScanWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                           Duration max_interval)
    : cluster_(cluster), random_(cluster.get_random()), clients_(clients) {
  cluster.get_scheduler().repeat_action(max_interval, is_active_, [this] { start_step(); });
}

void ScanWorkload::start_step() {
  Request request;
  if (groups_.empty() || random_.draw_boolean(0.4)) {
    Group& group = groups_.emplace_back();
    const std::int64_t key_count = random_.draw_integer(1, 3);
    if (key_count == 1 && random_.draw_boolean(0.5)) {
      request = Request(Consistency::Causal);
    }
    for (int index = 0; index < key_count; ++index) {
      const std::string& key = group.keys.emplace_back(fmt::format(
          "{}{}:{}:{}", key_prefix, random_.draw_integer(0, 99), groups_.size(), index));
      request.set_field(key, "a", "1");
      if (request.get_consistency() == Consistency::Strong && random_.draw_boolean(0.2)) {
        request.set_expiry(key, std::chrono::years(1000));  // Beyond every clock jump.
      }
    }
    write_group(group, request, State::Present);
    return;
  }
  Group& group = groups_[random_.draw_index(groups_.size())];
  if (group.state != State::Present) {
    return;
  }
  const bool is_deletion = random_.draw_boolean(0.3);
  for (const std::string& key : group.keys) {
    request.require_record(key).delete_record(key);
    if (!is_deletion) {
      request.append_element(key, std::to_string(random_.draw_integer(0, 9)), "1", 3);
    }
  }
  group.state = is_deletion ? State::Deleting : State::Present;
  write_group(group, request, is_deletion ? State::Deleted : State::Present);
}

void ScanWorkload::write_group(Group& group, const Request& request, State next_state) {
  SimulatedClient* const client = random_.draw_item(clients_);
  const auto scan =
      std::make_shared<Scan>(Scan{client, client->open_unrecorded_session(),
                                  random_.draw_item({Consistency::Causal, Consistency::Strong})});
  const bool is_strong = request.get_consistency() == Consistency::Strong;
  client->submit_request(scan->session, request, [=, this, &group](const Reply& reply) {
    if (!reply.is_ok()) {
      return;
    }
    group.state = is_strong ? std::max(group.state, next_state) : group.state;
    scan->known_states.emplace_back(&group, next_state);
    if (scan->consistency == Consistency::Strong) {
      for (const Group& other : groups_) {
        scan->known_states.emplace_back(&other, other.state);
      }
    }
    read_page(scan, "");
  });
}

void ScanWorkload::read_page(const std::shared_ptr<Scan>& scan, std::string_view cursor) {
  Request request(scan->consistency);
  request.scan_keys(key_prefix, cursor, random_.draw_item({1, 5, 1000, 1000}));
  scan->client->submit_request(scan->session, request, [this, scan](const Reply& reply) {
    if (reply.status.code == ErrorCode::InvalidArgument) {
      cluster_.report_violation("scan: " + reply.status.message);
    } else if (reply.is_ok() && is_active_) {
      const OperationResult& result = reply.results.at(0);
      scan->keys.insert(result.elements.begin(), result.elements.end());
      result.value ? read_page(scan, *result.value) : check_keys(*scan);
    }
  });
}

void ScanWorkload::check_keys(const Scan& scan) {
  for (const auto& [group, initial_state] : scan.known_states) {
    const bool is_required = initial_state == State::Present && group->state <= State::Present;
    for (const std::string& key : group->keys) {
      if (const std::size_t count = scan.keys.count(key);
          count < (is_required ? 1 : 0) || count > (initial_state == State::Deleted ? 0 : 1)) {
        cluster_.report_violation(fmt::format("scan: key {} was listed {} times", key, count));
      }
    }
  }
}

}  // namespace tandemkv::simulator
