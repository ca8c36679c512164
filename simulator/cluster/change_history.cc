#include "simulator/cluster/change_history.h"

namespace tandemkv::simulator {

void run_change_feed(SimulatedCluster& cluster, ChangeFeed& feed, Duration timeout,
                     const std::function<bool()>& is_done) {
  const Instant deadline = cluster.get_scheduler().get_time() + timeout;
  while (!cluster.has_violation() && !is_done()) {
    const std::map<NodeId, ChangeQuery> queries = feed.make_queries(cluster.get_map().placement);
    if (queries.empty()) {
      return;
    }
    for (const auto& [id, query] : queries) {
      SimulatedNode& node = cluster.get_node(id);
      const auto body = std::make_shared<std::string>();
      node.get_process().post_event([&node, body, query = query] {
        std::ignore = node.get_node().get_worker().get_history_reader().add_query(
            query, [body](std::string_view page) { *body = page; });
      });
      cluster.wait_until([&] { return !body->empty() || !node.is_running(); },
                         std::chrono::seconds(2));
      if (body->empty()) {
        feed.handle_error(id, ErrorCode::Unavailable);
      } else {
        feed.handle_reply(id, *body);
      }
    }
    if (!feed.has_progress()) {
      cluster.run_for(std::chrono::milliseconds(20));
    }
    if (cluster.get_scheduler().get_time() > deadline) {
      cluster.report_violation("liveness: the history of changes cannot be read to its end");
    }
  }
}

}  // namespace tandemkv::simulator
