#include "client/replica_poll.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "common/keys.h"
#include "wire/fast_path.h"
#include "wire/operations.h"

namespace tandemkv {
namespace {

constexpr Duration contention_hint_duration = std::chrono::milliseconds(200);
constexpr std::size_t max_contention_hint_count = 4096;

// A hint per record would also slow the writes to its other fields.
std::uint64_t hash_cell(const Operation& operation) {
  return hash_bytes(operation.key) * 31 + hash_bytes(operation.field);
}

}  // namespace

void ReplicaPoll::reset_poll(Position view, const std::vector<NodeLink*>& voters) {
  view_ = view;
  voter_count_ = voters.size();
  rejection_count_ = 0;
  silent_voters_.assign(voters.begin(), voters.end());
  counter_ = {};
}

void ReplicaPoll::add_answer(const NodeLink& sender, Trust trust) {
  auto* const voter = std::find(silent_voters_.begin(), silent_voters_.end(), &sender);
  if (voter != silent_voters_.end()) {
    silent_voters_.erase(voter);
    counter_.add_voter(trust);
  }
}

bool ReplicaPoll::has_superquorum() const {
  return voter_count_ - silent_voters_.size() >= get_superquorum(voter_count_);
}

bool ReplicaPoll::expects_superquorum() const {
  return rejection_count_ + get_superquorum(voter_count_) <= voter_count_;
}

bool ReplicaPoll::has_quorum() const { return counter_.has_quorum(voter_count_); }

bool WitnessPolicy::decode_small_request(const ClientRequest& request) {
  return request.operations.size() <= max_witness_request_bytes &&
         decode_operations(request.operations, operations_).is_ok();
}

bool WitnessPolicy::is_fast_path_possible(const ShardRoute& route, const ClientRequest& request) {
  if (!context_.options.use_witnesses || route.view.term != route.term ||
      route.voters.size() != context_.replica_count || !decode_small_request(request) ||
      find_slow_reason({operations_, request.operations.size()}) != SlowReason::None) {
    return false;
  }
  for (const Operation& operation : operations_) {
    const auto hint = hint_deadlines_.find(hash_cell(operation));
    if (hint != hint_deadlines_.end() && context_.get_time() < hint->second) {
      COVER_BRANCH("client_skips_witnesses_for_contended_key");
      return false;
    }
  }
  std::size_t reachable_count = 0;
  for (NodeLink* voter : route.voters) {
    const bool is_reachable =
        voter == route.leader || links_.connect_responsive_link(*voter, request.shard);
    reachable_count += is_reachable ? 1 : 0;
  }
  return reachable_count >= get_superquorum(route.voters.size());
}

void WitnessPolicy::record_contention(const ClientRequest& request) {
  if (!decode_small_request(request)) {
    return;
  }
  if (hint_deadlines_.size() >= max_contention_hint_count) {
    hint_deadlines_.clear();
  }
  for (const Operation& operation : operations_) {
    hint_deadlines_[hash_cell(operation)] = context_.get_time() + contention_hint_duration;
  }
}

}  // namespace tandemkv
