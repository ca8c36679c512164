#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "gateway/procedure.h"

namespace tandemkv::gateway {

// The source of TIME. Scripts compare the values of different gateways, and compare them with
// deadlines, so the gateway's own wall clock is of no use.
class ClusterTime {
 public:
  using UnixTime = std::chrono::microseconds;
  static constexpr Duration resolution = std::chrono::milliseconds(1);  // Of a sample.

  struct Sample {
    UnixTime time{};
    Instant arrival_time;
    std::string version;  // Of the record, at that time.
  };

  // Asks the leader of key's record, or with an empty key that of any shard that has one.
  Task<Sample> read_sample(ProcedureContext& context, std::string key);
  // Returns the time at now. The results increase, since scripts use them as unique members.
  UnixTime extrapolate_time(const Sample& sample, Instant now);

 private:
  UnixTime last_time_{};
  std::uint64_t record_number_ = 0;  // Selects the shard for an empty key.
};

}  // namespace tandemkv::gateway
