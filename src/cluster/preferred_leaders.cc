#include "cluster/preferred_leaders.h"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

namespace tandemkv {
namespace {

std::vector<std::size_t> count_leaders(const PlacementModel& model) {
  std::vector<std::size_t> counts(model.get_node_count());
  for (const std::size_t shard : model.get_data_shards()) {
    ++counts[model.get_members(shard).front()];
  }
  return counts;
}

// The leaders per active node of each host, or of each zone.
class DomainLeaders {
 public:
  DomainLeaders(const PlacementModel& model, std::uint32_t NodeLocation::*domain)
      : model_(model),
        domain_(domain),
        sizes_(model.get_node_count()),
        leader_counts_(model.get_node_count()) {
    const std::vector<std::size_t> node_counts = count_leaders(model);
    for (NodeIndex node = 0; node < model.get_node_count(); ++node) {
      sizes_[get_domain(node)] += model.is_active(node) ? 1 : 0;
      leader_counts_[get_domain(node)] += node_counts[node];
    }
  }

  // True if the domain of target has at most the share of that of source after a transfer.
  [[nodiscard]] bool is_improved(NodeIndex source, NodeIndex target) const {
    return (get_count(target) + 1) * get_size(source) <= (get_count(source) - 1) * get_size(target);
  }
  // True if reversing the transfer would be an improvement.
  [[nodiscard]] bool is_worsened(NodeIndex source, NodeIndex target) const {
    return get_count(source) * get_size(target) <= get_count(target) * get_size(source);
  }
  void record_transfer(NodeIndex source, NodeIndex target) {
    --leader_counts_[get_domain(source)];
    ++leader_counts_[get_domain(target)];
  }

 private:
  [[nodiscard]] std::uint32_t get_domain(NodeIndex node) const {
    return model_.get_location(node).*domain_;
  }
  [[nodiscard]] std::size_t get_size(NodeIndex node) const { return sizes_[get_domain(node)]; }
  [[nodiscard]] std::size_t get_count(NodeIndex node) const {
    return leader_counts_[get_domain(node)];
  }

  const PlacementModel& model_;
  std::uint32_t NodeLocation::*domain_;
  std::vector<std::size_t> sizes_;
  std::vector<std::size_t> leader_counts_;
};

// Nodes may still differ by one leader, and those with more should not share a failure domain.
// try_transfer decides whether a leader passes to a node with fewer, and records that.
void spread_leaders(PlacementModel& model, auto try_transfer) {
  std::vector<std::size_t> leader_counts = count_leaders(model);
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const std::size_t shard : model.get_data_shards()) {
      for (const NodeIndex member : model.get_members(shard)) {
        const NodeIndex leader = model.get_members(shard).front();
        if (model.is_active(member) && leader_counts[member] < leader_counts[leader] &&
            try_transfer(leader, member)) {
          --leader_counts[leader];
          ++leader_counts[member];
          model.set_leader(shard, member);
          has_changed = true;
        }
      }
    }
  }
}

// Evens out the leaders per node by chains of transfers.
class ChainSearch {
 public:
  explicit ChainSearch(PlacementModel& model)
      : model_(model), led_shards_(model.get_node_count()), visits_(model.get_node_count()) {
    for (const std::size_t shard : model.get_data_shards()) {
      led_shards_[model.get_members(shard).front()].push_back(shard);
    }
  }

  // The order of release 0.1.0. It is fast while the nodes form small groups, as they do at first.
  void balance_in_node_order() {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      std::size_t min_count = SIZE_MAX;
      for (const std::vector<std::size_t>& shards : led_shards_) {
        min_count = std::min(min_count, shards.size());
      }
      for (NodeIndex node = 0; node < visits_.size(); ++node) {
        has_changed |= get_count(node) >= min_count + 2 && shed_leaderships({&node, 1});
      }
    }
  }

  // After repairs, one node's search can cover the cluster. So all equally loaded nodes share one.
  void balance_by_level() {
    for (NodeIndex node = 0; node < visits_.size(); ++node) {
      while (!model_.is_active(node) && shed_leaderships({&node, 1})) {
      }
    }
    std::size_t max_count = 0;
    for (const std::vector<std::size_t>& shards : led_shards_) {
      max_count = std::max(max_count, shards.size());
    }
    for (std::size_t level = max_count; level >= 2;) {
      std::vector<NodeIndex> roots;
      bool has_end = false;
      for (NodeIndex node = 0; node < visits_.size(); ++node) {
        has_end |= model_.is_active(node) && get_count(node) + 2 <= level;
        if (model_.is_active(node) && get_count(node) == level) {
          roots.push_back(node);
        }
      }
      if (!has_end) {
        return;
      }
      level -= shed_leaderships(roots) ? 0 : 1;
    }
  }

 private:
  struct Visit {
    std::size_t search_number = 0;
    NodeIndex root = no_node_index;
    std::size_t incoming_shard = 0;
    bool has_chain = false;  // Of a root.
  };

  [[nodiscard]] std::size_t get_count(NodeIndex node) const { return led_shards_[node].size(); }

  // For as many roots as have disjoint ones, applies a shortest chain to an active node that leads
  // at least two shards fewer (any active node if the root is evacuated). Returns whether any had.
  bool shed_leaderships(std::span<const NodeIndex> roots) {
    ++search_count_;
    queue_.assign(roots.begin(), roots.end());
    for (const NodeIndex root : roots) {
      visits_[root] = {search_count_, root};
    }
    bool has_chain = false;
    for (std::size_t head = 0; head < queue_.size(); ++head) {
      const NodeIndex root = visits_[queue_[head]].root;
      if (const NodeIndex end =
              visits_[root].has_chain ? no_node_index : visit_members(queue_[head]);
          end != no_node_index) {
        apply_chain(root, end);
        has_chain = visits_[root].has_chain = true;
      }
    }
    return has_chain;
  }

  // Queues the members of the shards that leader leads. Returns the first that can end a chain.
  NodeIndex visit_members(NodeIndex leader) {
    const NodeIndex root = visits_[leader].root;
    for (const std::size_t shard : led_shards_[leader]) {
      for (const NodeIndex member : model_.get_members(shard)) {
        if (!model_.is_active(member) || visits_[member].search_number == search_count_) {
          continue;
        }
        visits_[member] = {search_count_, root, shard};
        if (!model_.is_active(root) || get_count(member) + 2 <= get_count(root)) {
          return member;
        }
        queue_.push_back(member);
      }
    }
    return no_node_index;
  }

  void apply_chain(NodeIndex root, NodeIndex end) {
    for (NodeIndex node = end; node != root;) {
      const std::size_t shard = visits_[node].incoming_shard;
      const NodeIndex previous_leader = model_.get_members(shard).front();
      model_.set_leader(shard, node);
      led_shards_[node].insert(std::ranges::lower_bound(led_shards_[node], shard), shard);
      node = previous_leader;
      led_shards_[node].erase(std::ranges::lower_bound(led_shards_[node], shard));
    }
  }

  PlacementModel& model_;
  std::vector<std::vector<std::size_t>> led_shards_;  // By node, sorted.
  std::vector<Visit> visits_;
  std::vector<NodeIndex> queue_;
  std::size_t search_count_ = 0;
};

void balance_host_leaders(PlacementModel& model) {
  DomainLeaders hosts(model, &NodeLocation::host);
  spread_leaders(model, [&](NodeIndex source, NodeIndex target) {
    const bool is_better = hosts.is_improved(source, target);
    if (is_better) {
      hosts.record_transfer(source, target);
    }
    return is_better;
  });
}

void balance_zone_leaders(PlacementModel& model) {
  DomainLeaders hosts(model, &NodeLocation::host);
  DomainLeaders zones(model, &NodeLocation::zone);
  spread_leaders(model, [&](NodeIndex source, NodeIndex target) {
    const bool is_better = zones.is_improved(source, target) && !hosts.is_worsened(source, target);
    if (is_better) {
      hosts.record_transfer(source, target);
      zones.record_transfer(source, target);
    }
    return is_better;
  });
}

}  // namespace

void choose_initial_leaders(PlacementModel& model) {
  ChainSearch(model).balance_in_node_order();
  balance_host_leaders(model);
}

void balance_leaders(ClusterMap& map) {
  PlacementModel model(map, map.placement.front().size());
  ChainSearch(model).balance_by_level();
  balance_host_leaders(model);
  balance_zone_leaders(model);
  map.placement = model.get_placement();
}

}  // namespace tandemkv
