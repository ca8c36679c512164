#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "bench/backend.h"
#include "tests/support/reference_record.h"

namespace tandemkv::bench {

// A misbehavior that MemoryTarget shows in one of every fault_period eligible requests.
enum class Fault : std::uint8_t {
  None,
  // Behavior that the promises allow.
  ReportedLoss,
  ResolvedTimeout,
  UnresolvableTimeout,
  Refusal,
  Stall,
  // Behavior that violates them.
  SilentLoss,
  LostWriteSurvives,
  RefusedWriteApplied,
  DoubleIncrement,
  CoinsNotDebited,
  ItemNotRemoved,
  DropClaimedTwice,
  LowerBidWins,
  HighBidRefused,
  StrongWriteLost,
  DamagedValue,
};

// A store in memory that executes requests one at a time, as a mock for the benchmark's checks.
class MemoryTarget final : public Target {
 public:
  static constexpr std::chrono::milliseconds stall_duration{200};

  explicit MemoryTarget(Fault fault = Fault::None, std::uint64_t fault_period = 20)
      : fault_(fault), fault_period_(fault_period) {}

  std::unique_ptr<Backend> open_backend(BackendOptions options) override;
  [[nodiscard]] std::uint32_t get_shard_count() const override { return 4; }
  std::vector<ServerSample> sample_servers() override { return {}; }
  void throttle_replication(std::uint32_t,
                            std::optional<std::uint64_t> entries_per_second) override {
    throttles.push_back(entries_per_second);
  }

  std::map<std::string, ReferenceRecord, std::less<>> records;
  std::vector<std::optional<std::uint64_t>> throttles;
  std::uint64_t injected_count = 0;

 private:
  class MemoryBackend;

  Fault fault_;
  std::uint64_t fault_period_;
  std::uint64_t eligible_count_ = 0;
  std::mutex mutex_;
};

}  // namespace tandemkv::bench
