#include "bench/workload.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/arrival_process.h"
#include "bench/histogram.h"
#include "bench/key_space.h"
#include "bench/values.h"
#include "common/keys.h"
#include "wire/idempotency_record.h"

namespace tandemkv::bench {
namespace {

Workload load_named_workload(const std::string& name, std::vector<std::string> assignments = {}) {
  return load_workload(WORKLOAD_DIRECTORY "/" + name + ".toml", {std::move(assignments)});
}

TEST(WorkloadTest, LoadsEveryShippedFile) {
  std::size_t file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(WORKLOAD_DIRECTORY)) {
    if (entry.path().extension() == ".toml") {
      EXPECT_GT(load_workload(entry.path(), {}).session_count, 0) << entry.path();
      ++file_count;
    }
  }
  EXPECT_GT(file_count, 10);
}

TEST(WorkloadTest, PeakHasTheMixOfTheMainJob) {
  const Workload workload = load_named_workload("peak");
  const Group& group = workload.groups.at(0);
  double total_rate = 0;
  double strong_rate = 0;
  double write_rate = 0;
  for (std::size_t index = 0; index < workload.actions.size(); ++index) {
    const double rate = group.actions_per_second * group.action_choice.get_probability(index);
    for (const Step& step : workload.actions[index].steps) {
      total_rate += rate;
      strong_rate += step.consistency == Consistency::Strong ? rate : 0;
      write_rate += step.is_write ? rate : 0;
    }
  }
  EXPECT_NEAR(total_rate, 900'000, 1);
  EXPECT_NEAR(strong_rate / total_rate, 0.05, 1e-6);
  EXPECT_NEAR(write_rate / total_rate, 0.60, 1e-6);
}

TEST(WorkloadTest, ErrorNamesKeyAndReason) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"duration=5", "duration is unknown; expected one of: actions,"},
      {"timeout_ms='1s'", "timeout_ms must be an integer"},
      {"duration_seconds=nan", "duration_seconds is nan, but must be from 0.1"},
      {"duration_seconds=", "override \"duration_seconds=\":1:"},
      {"groups.players.actions.fly=1", "groups.players.actions.fly is unknown"},
      {"groups.extra.session_count=5", "groups.extra.rate is required"},
      {"groups.players.on_reserved_shard=true", "requires the top-level key reserved_shard"},
      {"player.fields.position=3", "player.fields.position is 3, but must be from 20"},
      {"records.guild.ttl_ms=5",
       "records.guild expires, so its field \"points\" cannot be audited"},
      {"records.guild.persistent=true", "record is persistent, so it cannot be written"},
      {"actions.a.steps=[{causal=[{type='put'}]}]",
       "steps[0].causal[0].type \"put\" is not one of"},
      {"actions.a.steps=[{causal=[{type='get',field='x'}]}]", "neither loaded nor written"},
      {"actions.z.steps=[{causal=[{type='increment',field='save'}]}]", "another type of field"},
      {"actions.a.steps=[{causal=[{type='purchase',max_price=1}]}]", "requires a strong step"},
      {"actions.a.steps=[{strong=[{type='trade',max_price=1}]}]", "an earlier get_inventory"},
      {"groups.players.uses_accounts=true", "requires player.account_count"},
      {"player.account_count=5", "account_count is 5, but must cover 2000000 sessions"},
      {"groups.extra.sessions.group='extra'", "must name a group that has a session_count"},
      {"actions.move.steps=[{strong=[{type='log_in'}]}]", "requires sessions with uses_accounts"},
      {"actions.a.steps=[{strong=[{type='log_in',repeat=2}]}]", "must be its only operation"},
      {"actions.a.steps=[{}]", "exactly one of causal, strong and flush"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { load_named_workload("peak", {test_case.first}); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(test_case.second)));
  }
}

TEST(KeySpaceTest, KeepsOtherGroupsOffReservedShard) {
  const Workload workload = load_named_workload("replication_lag");
  const KeySpace key_space(workload, "run", 3);
  std::string key;
  for (const Group& group : workload.groups) {
    for (std::uint64_t offset = 0; offset < 100; ++offset) {
      const std::uint32_t shard = key_space.make_key(0, group.first_session + offset, key);
      EXPECT_EQ(ShardId{shard}, get_key_shard(key, 3));
      EXPECT_EQ(shard == 0, group.is_on_reserved_shard) << key;
    }
  }
}

TEST(KeySpaceTest, KeepsIdempotencyKeysOffReservedShard) {
  const Workload workload = load_named_workload("replication_lag");
  const KeySpace key_space(workload, "run", 2);
  for (std::uint64_t number = 0; number < 100; ++number) {
    const std::string key = key_space.make_idempotency_key(number);
    EXPECT_EQ(get_key_shard(make_idempotency_record_key(key), 2), ShardId{1}) << key;
  }
}

TEST(ArrivalTest, FollowsBurstsWithPoissonGaps) {
  const Workload workload = load_named_workload("peak_bursts", {"duration_seconds=20"});
  const double rate = workload.groups[0].actions_per_second * 0.01;
  double burst_count = 0;
  double base_count = 0;
  double long_gap_count = 0;
  double last_time = 0;
  for (ArrivalProcess arrivals(workload, 0, 0.01, 1); std::isfinite(arrivals.get_next_time());
       arrivals.advance_to_next()) {
    const double time = arrivals.get_next_time();
    const double gap = time - std::exchange(last_time, time);
    if (time >= 0) {
      const bool is_in_burst = std::fmod(time, 2) < 0.1;
      ++(is_in_burst ? burst_count : base_count);
      long_gap_count += !is_in_burst && gap > 1 / rate ? 1 : 0;
    }
  }
  EXPECT_NEAR(burst_count / (3 * rate), 1, 0.03);
  EXPECT_NEAR(base_count / (19 * rate), 1, 0.02);
  EXPECT_NEAR(long_gap_count / base_count, std::exp(-1), 0.01);
}

TEST(DistributionTest, ZipfMatchesItsDefinition) {
  constexpr int draw_count = 200'000;
  for (const double exponent : {0.0, 0.3, 0.9, 1.0, 1.5}) {
    const ZipfDistribution distribution(10, exponent);
    Random random(1);
    std::vector<double> counts(10);
    for (int index = 0; index < draw_count; ++index) {
      ++counts.at(distribution.draw_index(random));
    }
    double total_weight = 0;
    for (int rank = 1; rank <= 10; ++rank) {
      total_weight += std::pow(rank, -exponent);
    }
    for (int rank = 1; rank <= 10; ++rank) {
      EXPECT_NEAR(counts[rank - 1] / draw_count, std::pow(rank, -exponent) / total_weight, 0.004);
    }
  }
}

TEST(HistogramTest, EncodesOnlyBucketsWithValues) {
  FineHistogram histogram;
  for (const std::uint64_t value : {0, 700, 700, 2'000'000}) {
    histogram.add_value(value);
  }
  const nlohmann::json numbers = histogram;
  EXPECT_EQ(numbers.size(), 7);
  const auto decoded = numbers.get<FineHistogram>();
  EXPECT_EQ(decoded.list_buckets(), histogram.list_buckets());
  EXPECT_EQ(decoded.get_count(), 4);
  EXPECT_EQ(decoded.get_max(), 2'000'000);
}

TEST(HistogramTest, MergedPercentileIsNeverTooLow) {
  FineHistogram histograms[2];
  for (std::uint64_t value = 1; value <= 100'000; ++value) {
    histograms[value % 2].add_value(value);
  }
  histograms[0].merge_from(histograms[1]);
  for (const double percent : {0.125, 1.0, 50.0, 99.0, 100.0}) {
    EXPECT_GE(histograms[0].get_percentile(percent), percent * 1000);
    EXPECT_LE(histograms[0].get_percentile(percent), percent * 1000 * 1.016);
  }
  EXPECT_EQ(FineHistogram().get_percentile(99), 0);
}

TEST(ValueTest, DetectsTruncationAndWrongCell) {
  std::string value;
  for (const std::size_t size : {min_value_bytes, std::size_t{500}, max_value_bytes}) {
    encode_value(1, {7, 9}, size, value);
    EXPECT_EQ(value.size(), size);
    EXPECT_EQ(decode_value(1, value), (ValueTag{7, 9}));
    EXPECT_EQ(decode_value(2, value), std::nullopt);
    EXPECT_EQ(decode_value(1, value.substr(0, size - 1)), std::nullopt);
  }
}

}  // namespace
}  // namespace tandemkv::bench
