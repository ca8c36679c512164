#include "checker/version_order.h"

#include <fmt/format.h>

#include <algorithm>

namespace tandemkv::checker {
namespace {

// Bounds the orders per chain when many writes are concurrent.
constexpr std::size_t max_predecessor_count = 32;

}  // namespace

VersionOrder::VersionOrder(Model& model, OrderGraph& graph)
    : model_(model), graph_(graph), state_indexes_(model.versions.size()) {
  for (const Cell& cell : model.cells) {
    for (Index index = 0; index < cell.versions.size(); ++index) {
      state_indexes_[cell.versions[index]] = index;
    }
  }
}

void VersionOrder::add_orders(Index cell) {
  cell_ = cell;
  const Cell& content = model_.cells[cell];
  if (content.versions.size() == 1 || content.observations.empty()) {
    return;
  }
  states_.assign(content.versions.size(), {});
  for (const Index version : content.versions) {
    add_member(version, model_.versions[version].writer);
  }
  for (const Observation& observation : content.observations) {
    if (observation.source != no_index) {
      add_observation(observation);
    }
  }
  build_chains();
  order_chains_by_time();
  for (const CausalOrder& order : content.causal_orders) {
    add_causal_order(order);
  }
}

void VersionOrder::add_member(Index version, Index request) {
  VersionState& state = get_state(version);
  state.members.push_back(request);
  state.max_latest = std::max(state.max_latest, model_.requests[request].interval.latest);
}

void VersionOrder::add_observation(const Observation& observation) {
  const Index source_writer = model_.versions[observation.source].writer;
  graph_.add_order(source_writer, observation.reader,
                   {OrderReason::Kind::ReadsFrom, cell_, observation.witness});
  if (!model_.requests[observation.reader].is_linearizable) {
    return;
  }
  const Index written = model_.find_version(observation.reader, cell_);
  if (written == no_index) {
    add_member(observation.source, observation.reader);
    return;
  }
  VersionState& before = get_state(observation.source);
  VersionState& after = get_state(written);
  if (before.successor != no_index && before.successor != written) {
    const Index other = model_.versions[before.successor].writer;
    model_.add_violation(
        ViolationKind::NotLinearizable,
        fmt::format("{} and {} both directly overwrote {} as written by {}.",
                    model_.format_request_name(other),
                    model_.format_request_name(observation.reader), model_.format_cell_name(cell_),
                    model_.format_request_name(source_writer)),
        {source_writer, other, observation.reader, observation.witness,
         get_state(before.successor).witness});
  } else if (after.predecessor != no_index && after.predecessor != observation.source) {
    const Index other = model_.versions[after.predecessor].writer;
    model_.add_violation(
        ViolationKind::NotLinearizable,
        fmt::format("{} directly overwrote {} both as written by {} and as written by {}.",
                    model_.format_request_name(observation.reader), model_.format_cell_name(cell_),
                    model_.format_request_name(other), model_.format_request_name(source_writer)),
        {source_writer, other, observation.reader, observation.witness, after.witness});
  } else {
    before.successor = written;
    after.predecessor = observation.source;
    after.witness = observation.witness;
  }
}

void VersionOrder::build_chains() {
  chains_.clear();
  for (const Index head : model_.cells[cell_].versions) {
    if (!model_.is_effective(head) || get_state(head).predecessor != no_index) {
      continue;
    }
    Index tail = head;
    for (Index next = get_state(tail).successor; next != no_index;
         next = get_state(tail).successor) {
      order_versions(tail, next, {OrderReason::Kind::Overwrite, cell_, get_state(next).witness});
      tail = next;
    }
    const auto& members = get_state(tail).members;
    const Index last_member =
        *std::max_element(members.begin(), members.end(), [&](Index left, Index right) {
          return model_.requests[left].interval.earliest < model_.requests[right].interval.earliest;
        });
    chains_.push_back({model_.get_writer(head).interval.latest, head, tail, last_member});
  }
  std::sort(chains_.begin(), chains_.end());
  for (Index chain = 0; chain < chains_.size(); ++chain) {
    Index offset = 0;
    for (Index version = chains_[chain].head; version != no_index;
         version = get_state(version).successor) {
      get_state(version).chain = chain;
      get_state(version).chain_offset = offset++;
    }
  }
}

Timestamp VersionOrder::get_last_start(const Chain& chain) const {
  return model_.requests[chain.last_member].interval.earliest;
}

void VersionOrder::order_chains_by_time() {
  // The chain with the greatest last start among chains_[0] to chains_[index].
  std::vector<std::size_t> newest_chains(chains_.size());
  for (std::size_t index = 1; index < chains_.size(); ++index) {
    const std::size_t newest = newest_chains[index - 1];
    newest_chains[index] =
        get_last_start(chains_[newest]) > get_last_start(chains_[index]) ? newest : index;
  }
  for (std::size_t index = 0; index < chains_.size(); ++index) {
    const Chain& chain = chains_[index];
    const auto order_after = [&](std::size_t other) {
      if (other != index) {
        order_versions(chains_[other].tail, chain.head,
                       {OrderReason::Kind::Overwrite, cell_, chain.last_member});
      }
    };
    // chains_[0] to chains_[end - 1] precede this chain.
    const std::size_t end =
        std::lower_bound(chains_.begin(), chains_.end(), Chain{get_last_start(chain), 0, 0, 0}) -
        chains_.begin();
    Timestamp implied_before = Timestamp::min();
    if (const std::size_t earlier_count = std::min(end, index); earlier_count > 0) {
      const std::size_t newest = newest_chains[earlier_count - 1];
      order_after(newest);
      implied_before = get_last_start(chains_[newest]);
    }
    for (std::size_t other = end; other > 0 && end - other < max_predecessor_count &&
                                  chains_[other - 1].head_latest >= implied_before;
         --other) {
      order_after(other - 1);
    }
    // The initial version has the least index, so its chain is first, also if times are equal.
    order_after(0);
  }
}

void VersionOrder::add_causal_order(const CausalOrder& order) {
  const VersionState& before = get_state(order.before);
  const VersionState& after = get_state(order.after);
  const OrderReason reason{OrderReason::Kind::CausalPast, cell_, order.reader};
  if (before.chain == no_index || after.chain == no_index) {
    return;  // The version is on a cycle, which the graph reports.
  }
  if (before.chain != after.chain) {
    order_versions(chains_[before.chain].tail, chains_[after.chain].head, reason);
  } else if (before.chain_offset > after.chain_offset) {
    order_versions(order.before, order.after, reason);
  }
}

void VersionOrder::order_versions(Index before, Index after, OrderReason reason) {
  VersionState& state = get_state(before);
  if (state.max_latest < model_.get_writer(after).interval.earliest) {
    return;
  }
  if (state.join_node == no_index) {
    state.join_node =
        state.members.size() == 1 ? state.members[0] : graph_.add_join_node(state.members);
  }
  graph_.add_order(state.join_node, model_.versions[after].writer, reason);
}

}  // namespace tandemkv::checker
