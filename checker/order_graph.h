#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "checker/model.h"

namespace tandemkv::checker {

// Why one request takes effect before another.
struct OrderReason {
  enum class Kind : std::uint8_t {
    Session,
    ReadsFrom,   // The later one observed the earlier one's version of `cell`.
    Overwrite,   // The later one overwrites the version of `cell` that the earlier wrote or read.
    CausalPast,  // As Overwrite, and known from the causal past of `witness`.
  };

  Kind kind = Kind::Session;
  Index cell = no_index;
  Index witness = no_index;  // A request whose result implies the order.
};

// Orders between requests. Real time adds no edges: it is held in the requests' intervals, and a
// cycle through real time shows as an empty interval.
class OrderGraph {
 public:
  explicit OrderGraph(Model& model);

  // Returns a node that directly follows all of requests, valid until propagate_orders.
  Index add_join_node(std::span<const Index> requests);
  // `before` is a request or a join node, and `after` is a request.
  void add_order(Index before, Index after, OrderReason reason);
  // Shrinks intervals along the orders and then drops the orders. Reports a contradiction as a
  // violation. Returns true if an interval changed.
  bool propagate_orders();

 private:
  struct Edge {
    Index before = no_index;
    Index after = no_index;
    OrderReason reason;
  };
  // The edges that last changed the bounds of a node's interval, with join nodes contracted.
  struct Causes {
    Edge earliest;
    Edge latest;
  };

  [[nodiscard]] bool is_join_node(Index node) const { return node >= model_.requests.size(); }
  Interval& get_interval(Index node);
  // Sorts edges_ by `before`. Returns the nodes in topological order, without those on or after a
  // cycle.
  std::vector<Index> sort_nodes();
  [[nodiscard]] std::span<const Edge> get_edges(Index node) const;
  bool propagate_earliest(const std::vector<Index>& nodes);
  bool propagate_latest(const std::vector<Index>& nodes);
  void report_cycle(const std::vector<Index>& sorted_nodes);
  void report_empty_interval(Index request);
  void report_path(std::string summary, const std::vector<Edge>& path);

  Model& model_;
  std::vector<Edge> edges_;
  std::vector<Index> edge_offsets_;  // By node.
  std::vector<Interval> join_intervals_;
  std::vector<Causes> causes_;  // By node.
};

}  // namespace tandemkv::checker
