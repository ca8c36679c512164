#include "simulator/cut_workload.h"

#include <utility>

#include "simulator/cluster/cut_checker.h"

namespace tandemkv::simulator {

CutWorkload::CutWorkload(SimulatedCluster& cluster, const std::vector<SimulatedClient*>& clients,
                         Duration max_interval)
    : random_(cluster.get_random()), clients_(clients) {
  cluster.get_scheduler().repeat_action(max_interval, is_active_, [this] { start_chain(); });
}

void CutWorkload::start_chain() {
  SimulatedClient* const client = random_.draw_item(clients_);
  continue_chain({client, client->open_unrecorded_session(), random_.draw_integer(2, 12)});
}

void CutWorkload::continue_chain(Chain chain) {
  if (chain.remaining_count-- == 0 || !is_active_) {
    return;
  }
  const std::string key = fmt::format("trace{}", random_.draw_integer(1, 8));
  Request request(
      random_.draw_item({Consistency::Causal, Consistency::Causal, Consistency::Strong}));
  const std::uint64_t number = random_.draw_boolean(0.6) ? ++write_count_ : 0;
  if (number == 0) {
    request.get_field(key, "trace");
  } else {
    request.set_field(key, "trace", make_traced_value(number, chain.causes));
  }
  chain.client->submit_request(
      chain.session, std::move(request), [this, chain, number](const Reply& reply) mutable {
        if (reply.is_ok()) {
          chain.causes.push_back(
              number != 0 ? number : find_traced_number(reply.results.at(0).value.value_or("")));
          continue_chain(chain);
        }
      });
}

}  // namespace tandemkv::simulator
