#include "checker/order_graph.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace tandemkv::checker {
namespace {

constexpr std::size_t max_path_length = 40;

}  // namespace

OrderGraph::OrderGraph(Model& model) : model_(model), causes_(model.requests.size()) {}

Interval& OrderGraph::get_interval(Index node) {
  return is_join_node(node) ? join_intervals_[node - model_.requests.size()]
                            : model_.requests[node].interval;
}

Index OrderGraph::add_join_node(std::span<const Index> requests) {
  const auto node = static_cast<Index>(model_.requests.size() + join_intervals_.size());
  join_intervals_.emplace_back();
  for (const Index request : requests) {
    edges_.push_back({request, node});
  }
  return node;
}

void OrderGraph::add_order(Index before, Index after, OrderReason reason) {
  if (get_interval(before).latest >= get_interval(after).earliest) {
    edges_.push_back({before, after, reason});
  }
}

std::span<const OrderGraph::Edge> OrderGraph::get_edges(Index node) const {
  return {edges_.data() + edge_offsets_[node], edges_.data() + edge_offsets_[node + 1]};
}

std::vector<Index> OrderGraph::sort_nodes() {
  const std::size_t node_count = causes_.size();
  std::vector<Index> predecessor_counts(node_count);
  edge_offsets_.assign(node_count + 1, 0);
  for (const Edge& edge : edges_) {
    ++edge_offsets_[edge.before];
    ++predecessor_counts[edge.after];
  }
  std::partial_sum(edge_offsets_.begin(), edge_offsets_.end(), edge_offsets_.begin());
  std::vector<Edge> sorted_edges(edges_.size());
  for (const Edge& edge : edges_) {
    sorted_edges[--edge_offsets_[edge.before]] = edge;
  }
  edges_ = std::move(sorted_edges);

  std::vector<Index> nodes;
  nodes.reserve(node_count);
  for (Index node = 0; node < node_count; ++node) {
    if (predecessor_counts[node] == 0) {
      nodes.push_back(node);
    }
  }
  for (std::size_t next = 0; next < nodes.size(); ++next) {
    for (const Edge& edge : get_edges(nodes[next])) {
      if (--predecessor_counts[edge.after] == 0) {
        nodes.push_back(edge.after);
      }
    }
  }
  return nodes;
}

bool OrderGraph::propagate_orders() {
  causes_.resize(model_.requests.size() + join_intervals_.size());
  const std::vector<Index> nodes = sort_nodes();
  bool has_changed = false;
  if (nodes.size() < causes_.size()) {
    report_cycle(nodes);
  } else {
    has_changed = propagate_earliest(nodes);
    has_changed |= propagate_latest(nodes);
  }
  edges_.clear();
  join_intervals_.clear();
  causes_.resize(model_.requests.size());
  return has_changed;
}

bool OrderGraph::propagate_earliest(const std::vector<Index>& nodes) {
  bool has_changed = false;
  for (const Index node : nodes) {
    const Interval interval = get_interval(node);
    if (interval.earliest > interval.latest) {
      report_empty_interval(node);
      return false;
    }
    for (const Edge& edge : get_edges(node)) {
      if (interval.earliest > get_interval(edge.after).earliest) {
        get_interval(edge.after).earliest = interval.earliest;
        causes_[edge.after].earliest = {is_join_node(node) ? causes_[node].earliest.before : node,
                                        edge.after, edge.reason};
        has_changed |= !is_join_node(edge.after);
      }
    }
  }
  return has_changed;
}

bool OrderGraph::propagate_latest(const std::vector<Index>& nodes) {
  bool has_changed = false;
  for (auto node = nodes.rbegin(); node != nodes.rend(); ++node) {
    for (const Edge& edge : get_edges(*node)) {
      if (get_interval(edge.after).latest < get_interval(*node).latest) {
        get_interval(*node).latest = get_interval(edge.after).latest;
        causes_[*node].latest = is_join_node(edge.after) ? causes_[edge.after].latest : edge;
        causes_[*node].latest.before = *node;
        has_changed |= !is_join_node(*node);
      }
    }
  }
  return has_changed;
}

void OrderGraph::report_cycle(const std::vector<Index>& sorted_nodes) {
  std::vector<bool> is_sorted(causes_.size());
  for (const Index node : sorted_nodes) {
    is_sorted[node] = true;
  }
  // Every unsorted node has an unsorted predecessor, so a long backward walk ends on a cycle.
  std::vector<const Edge*> incoming_edges(causes_.size());
  Index start = no_index;
  for (const Edge& edge : edges_) {
    if (!is_sorted[edge.before]) {
      incoming_edges[edge.after] = &edge;
      start = edge.after;
    }
  }
  for (std::size_t step = sorted_nodes.size(); step < causes_.size() || is_join_node(start);
       ++step) {
    start = incoming_edges[start]->before;
  }
  // Breadth-first search yields the shortest cycle through start.
  incoming_edges.assign(causes_.size(), nullptr);
  std::vector<Index> queue{start};
  for (std::size_t next = 0; incoming_edges[start] == nullptr; ++next) {
    for (const Edge& edge : get_edges(queue[next])) {
      if (incoming_edges[edge.after] == nullptr) {
        incoming_edges[edge.after] = &edge;
        queue.push_back(edge.after);
      }
    }
  }
  std::vector<Edge> path;
  for (Index node = start; path.empty() || node != start; node = path.back().before) {
    path.push_back(*incoming_edges[node]);
    if (is_join_node(path.back().before)) {
      path.back().before = incoming_edges[path.back().before]->before;
    }
  }
  std::reverse(path.begin(), path.end());
  report_path("These orders form a cycle:", path);
}

void OrderGraph::report_empty_interval(Index request) {
  std::vector<Edge> path;
  for (Index node = request;
       causes_[node].earliest.before != no_index && path.size() < max_path_length;
       node = path.back().before) {
    path.push_back(causes_[node].earliest);
  }
  std::reverse(path.begin(), path.end());
  for (Index node = request;
       causes_[node].latest.after != no_index && path.size() < 2 * max_path_length;
       node = path.back().after) {
    path.push_back(causes_[node].latest);
  }
  report_path("The last request of these orders completed before the first was invoked:", path);
}

void OrderGraph::report_path(std::string summary, const std::vector<Edge>& path) {
  using enum OrderReason::Kind;
  auto kind = ViolationKind::NotLinearizable;
  std::vector<Index> involved_requests;
  for (const auto& [before, after, reason] : path) {
    involved_requests.insert(involved_requests.end(), {before, after, reason.witness});
    summary += fmt::format("\n{} precedes {}, which ", model_.format_request_name(before),
                           model_.format_request_name(after));
    if (reason.kind == Session) {
      summary += "follows it in the session";
    } else if (reason.kind == ReadsFrom) {
      summary += "observed its write of " + model_.format_cell_name(reason.cell);
    } else {
      summary += "overwrites what it wrote or observed in " + model_.format_cell_name(reason.cell);
    }
    if (reason.witness != no_index) {
      summary += ", as shown by " + model_.format_request_name(reason.witness);
    }
    if (reason.kind == CausalPast && !model_.requests[reason.witness].is_linearizable) {
      kind = ViolationKind::CausalOrder;
    }
  }
  model_.add_violation(kind, std::move(summary), std::move(involved_requests));
}

}  // namespace tandemkv::checker
