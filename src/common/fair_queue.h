#pragma once

#include <list>
#include <map>
#include <optional>

namespace tandemkv {

// Flows take turns, and each is first in, first out.
template <typename Flow, typename Item>
class FairQueue {
 public:
  [[nodiscard]] bool is_empty() const { return turns_.empty(); }

  void push_item(Flow flow, Item item) {
    std::list<Item>& items = flows_[flow];
    if (items.empty()) {
      turns_.push_back(flow);
    }
    items.push_back(item);
  }

  // Returns the next item for which is_live(item) is true, and drops those before it.
  std::optional<Item> pop_item(const auto& is_live) {
    std::optional<Item> item;
    for (; !item && !is_empty(); turns_.pop_front()) {
      const auto flow = flows_.find(turns_.front());
      for (std::list<Item>& items = flow->second; !item && !items.empty(); items.pop_front()) {
        item = is_live(items.front()) ? std::optional(items.front()) : std::nullopt;
      }
      if (flow->second.empty()) {
        flows_.erase(flow);
      } else {
        turns_.push_back(flow->first);
      }
    }
    return item;
  }

 private:
  std::map<Flow, std::list<Item>> flows_;  // Invariant: no list is empty.
  std::list<Flow> turns_;
};

}  // namespace tandemkv
