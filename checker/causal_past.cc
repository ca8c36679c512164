#include "checker/causal_past.h"

namespace tandemkv::checker {

const std::vector<Index>& CausalPastSearch::find_versions(Index reader, Index cell,
                                                          Timestamp horizon,
                                                          std::size_t max_request_count) {
  versions_.clear();
  queue_.assign({reader});
  visits_[reader] = {++search_number_, no_index};
  is_truncated_ = false;
  for (std::size_t next = 0; next < queue_.size() && !is_truncated_; ++next) {
    const Index request = queue_[next];
    const auto visit_predecessor = [&](Index predecessor) {
      if (predecessor == no_index || visits_[predecessor].search_number == search_number_ ||
          model_.requests[predecessor].interval.latest < horizon) {
        return;
      }
      is_truncated_ = queue_.size() >= max_request_count;
      visits_[predecessor] = {search_number_, request};
      const Index version = model_.find_version(predecessor, cell);
      if (version != no_index && model_.is_effective(version)) {
        versions_.push_back(version);
      } else {
        queue_.push_back(predecessor);
      }
    };
    const RequestState& state = model_.requests[request];
    visit_predecessor(state.previous);
    visit_predecessor(state.previous_resolved);
    // The reads of a causal multi-get have no mutual order.
    if (request != reader || state.is_linearizable || state.is_single_shard) {
      for (const Index source : state.sources) {
        if (!is_truncated_) {
          visit_predecessor(source);
        }
      }
    }
  }
  return versions_;
}

std::vector<Index> CausalPastSearch::get_path(Index version) const {
  std::vector<Index> path;
  Index predecessor = no_index;
  for (Index request = model_.versions[version].writer; request != no_index;) {
    const Index successor = visits_[request].successor;
    if (predecessor == no_index || successor == no_index ||
        model_.requests[request].previous != predecessor ||
        model_.requests[successor].previous != request) {
      path.push_back(request);
    }
    predecessor = request;
    request = successor;
  }
  return path;
}

}  // namespace tandemkv::checker
