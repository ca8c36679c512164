#include "simulator/entry_faults.h"

#include <algorithm>

namespace tandemkv::simulator {

void change_log_entry(SimulatedNode& node, ShardId shard, LogIndex index, std::ptrdiff_t offset) {
  const std::string_view entry = node.get_raft_state(shard).get_log().get_entry(index);
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the log has no function that does this.
  const_cast<char*>(entry.data())[offset < 0 ? offset + std::ssize(entry) : offset] ^= 1;
}

bool has_unapplied_bad_entry(const SimulatedNode& node) {
  return node.is_running() &&
         std::ranges::any_of(node.get_node().get_replicas(), [](const Replica* replica) {
           const RaftState& raft = replica->get_raft_state();
           return raft.find_bad_entry(replica->get_state().get_applied_index() + 1,
                                      raft.get_log().get_last_index()) != 0;
         });
}

}  // namespace tandemkv::simulator
