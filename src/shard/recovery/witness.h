#pragma once

#include <string>
#include <string_view>

#include "data/footprint_table.h"
#include "raft/election.h"
#include "shard/shard_environment.h"
#include "shard/state/control_state.h"

namespace tandemkv {

struct WitnessRecord {
  std::string request;  // The encoded ClientRequest.
  Position view;
  Instant report_time;      // S4: when to report the record to the leader.
  LogIndex fast_index = 0;  // At the leader, the record's entry.

  [[nodiscard]] std::string_view get_operations() const {
    return decode_trusted<ClientRequest>(request).operations;
  }
};

// The unordered strong writes that one replica holds until they commit (S1, S4). No two of them
// conflict, so a new leader may replay them in any order.
class Witness final : public VoteRecordSource {
 public:
  using Records = FootprintTable<RequestId, WitnessRecord>;

  Witness(const ShardEnvironment& environment, ShardId shard)
      : environment_(environment),
        shard_(shard),
        reservation_(environment.memory_budget.reserve_bytes(MemoryPool::WitnessRecords, 0)) {}

  [[nodiscard]] const Records& get_records() const { return records_; }
  [[nodiscard]] std::vector<std::string_view> get_vote_records(Position view) const override;

  // S1. Accepts the request and writes it to the WAL, or returns the reason for rejecting it.
  // replica and committed are the states of this witness's replica.
  SlowReason record_request(const ClientRequest& request, Operations operations,
                            LogIndex fast_index, const RaftState& replica,
                            const ControlState& committed);
  void drop_record(const RequestId& id);
  void drop_records_before(Position view);
  void drop_all_records();

  void rewrite_wal_records() const;
  void recover_record(std::string_view encoded_request, const ControlState& committed);

 private:
  [[nodiscard]] SlowReason check_stamp(const ClientRequest& request,
                                       const RaftState& replica) const;
  [[nodiscard]] SlowReason check_footprint(const ClientRequest& request,
                                           Operations operations) const;
  [[nodiscard]] bool has_conflicting_record(const ClientRequest& request,
                                            Operations operations) const;
  void add_record(const ClientRequest& request, Operations operations,
                  std::string_view encoded_request, Instant report_time, LogIndex fast_index);

  const ShardEnvironment& environment_;
  const ShardId shard_;
  Records records_;
  Reservation reservation_;
};

}  // namespace tandemkv
