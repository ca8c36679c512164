#include "bench/benchmark.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <future>

#include "bench/report.h"
#include "tests/bench/memory_target.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Json = nlohmann::ordered_json;

BenchmarkOptions make_options(const std::string& workload_name = "peak") {
  return {.workload_path = WORKLOAD_DIRECTORY "/" + workload_name + ".toml",
          .overrides = {{"duration_seconds=0.3", "warmup_seconds=0", "timeout_ms=60000",
                         "records.channel.count=20", "records.guild.count=20"},
                        20'000,
                        200},
          .thread_count = 2,
          .spin_us = 0,
          .barrier_timeout_seconds = 60};
}

Json run_report(const BenchmarkOptions& options, MemoryTarget& target) {
  return make_report(run_benchmark(options, target));
}

TEST(BenchmarkTest, LogsEachFailedOperation) {
  const TemporaryDirectory directory;
  MemoryTarget target(Fault::Refusal, 5);
  BenchmarkOptions options = make_options();
  options.failure_log_path = directory.get_path() / "failures.jsonl";
  const Json report = run_report(options, target);
  std::ifstream log(options.failure_log_path);
  std::uint64_t line_count = 0;
  for (std::string line; std::getline(log, line); ++line_count) {
    const Json failure = Json::parse(line);
    EXPECT_EQ(failure["code"], "overloaded");
    EXPECT_LT(failure["shard"], target.get_shard_count());
  }
  EXPECT_GT(line_count, 0);
  EXPECT_EQ(line_count, report["failed_operation_count"]);
}

struct PlantedFault {
  Fault fault;
  std::string expected_message;
  std::string workload_name = "peak";
  std::uint64_t fault_period = 5;
};

void PrintTo(const PlantedFault& planted, std::ostream* stream) {
  *stream << "fault " << static_cast<int>(planted.fault) << ": " << planted.expected_message;
}

class PlantedFaultTest : public testing::TestWithParam<PlantedFault> {};

TEST_P(PlantedFaultTest, IsReported) {
  MemoryTarget target(GetParam().fault, GetParam().fault_period);
  BenchmarkOptions options = make_options(GetParam().workload_name);
  if (GetParam().workload_name == "hot_auction") {
    options.overrides.assignments.emplace_back(
        "actions.bid.steps=[{strong=[{type='bid',record='auction',spread=1000000000}]}]");
  }
  const RunResult result = run_benchmark(options, target);
  EXPECT_GT(make_report(result)["violation_count"], 0);
  const Json messages = {result.violations.messages, result.ledger.find_violations(true).messages};
  EXPECT_THAT(messages.dump(), HasSubstr(GetParam().expected_message));
}

INSTANTIATE_TEST_SUITE_P(
    Audit, PlantedFaultTest,
    testing::Values(
        PlantedFault{Fault::SilentLoss, "its session last wrote version"},
        PlantedFault{Fault::SilentLoss, "differ from their session's last surviving"},
        PlantedFault{Fault::LostWriteSurvives, "counters differ"},
        PlantedFault{Fault::RefusedWriteApplied, "coin balances differ"},
        PlantedFault{Fault::DoubleIncrement, "counters differ"},
        PlantedFault{Fault::CoinsNotDebited, "coins are not conserved"},
        PlantedFault{Fault::ItemNotRemoved, "do not have exactly one owner"},
        PlantedFault{Fault::DropClaimedTwice, "do not have exactly one owner", "peak", 1},
        PlantedFault{Fault::StrongWriteLost, "not with their acknowledged owners"},
        PlantedFault{Fault::LowerBidWins, "highest bid did not win", "hot_auction", 1},
        PlantedFault{Fault::HighBidRefused, "highest bid did not win", "hot_auction", 1},
        PlantedFault{Fault::DamagedValue, "damaged or foreign value"}));

TEST(ReportTest, CountsOnlyWritesToOwnRecordWithoutCausalPredecessorAsConflictFree) {
  MemoryTarget target;
  const RunResult result = run_benchmark(make_options(), target);
  std::map<std::string, std::uint64_t> counts;  // Of single-shard strong writes, by step.
  for (const auto& [labels, statistics] : result.latencies) {
    counts[labels[2]] += labels[3] == "strong_write" ? statistics.latencies_us.get_count() : 0;
  }
  EXPECT_GT(counts["move_and_purchase.1"], 0);
  EXPECT_GT(counts["claim_drop.0"], 0);
  EXPECT_EQ(result.conflict_free_write_count, counts["purchase.0"]);
}

TEST(AuditTest, PassesOnCorrectStoreTwice) {
  MemoryTarget target;
  for (const char* workload_name : {"peak", "hot_auction_escrow"}) {
    const Json report = run_report(make_options(workload_name), target);
    EXPECT_EQ(report["violations"], Json::array());
    EXPECT_EQ(report["audit_scope"], "full");
    EXPECT_EQ(report["failed_operation_count"], 0);
    EXPECT_GT(report["paths"]["transaction"]["count"], 0);
    EXPECT_THAT(format_report(report), HasSubstr("passed"));
  }
}

TEST(AuditTest, CatchesOneRepeatedIncrementAmongThousandsOfOperations) {
  BenchmarkOptions options = make_options();
  options.overrides.assignments.emplace_back("groups.players.actions={read_guild=0}");
  MemoryTarget counting_target(Fault::DoubleIncrement, 1);
  run_report(options, counting_target);
  MemoryTarget faulty_target(Fault::DoubleIncrement, counting_target.injected_count / 2 + 10);
  const Json report = run_report(options, faulty_target);
  ASSERT_EQ(faulty_target.injected_count, 1);
  EXPECT_THAT(report["violations"].dump(), HasSubstr("expected minus actual is -1"));
}

TEST(AuditTest, AccountsForReportedLosses) {
  MemoryTarget target(Fault::ReportedLoss);
  const Json report = run_report(make_options(), target);
  EXPECT_EQ(report["violations"], Json::array());
  EXPECT_GT(target.injected_count, 0);
  EXPECT_EQ(report["lost_causal_write_count"], target.injected_count);
}

TEST(AuditTest, AccountsForResolvedTimeouts) {
  MemoryTarget target(Fault::ResolvedTimeout);
  const Json report = run_report(make_options("hot_auction_escrow"), target);
  EXPECT_EQ(report["violations"], Json::array());
  EXPECT_EQ(report["errors"]["indeterminate"]["count"], target.injected_count);
  EXPECT_EQ(report["unverified_bucket_count"], 0);
}

TEST(AuditTest, ReportsUnknownOutcomesAsUnverified) {
  MemoryTarget target(Fault::UnresolvableTimeout);
  const Json report = run_report(make_options("hot_auction_escrow"), target);
  EXPECT_EQ(report["violations"], Json::array());
  EXPECT_EQ(report["unknown_outcome_count"], target.injected_count);
  EXPECT_GT(report["unverified_bucket_count"], 0);
}

BenchmarkOptions make_deployment_options(const std::string& run_id) {
  BenchmarkOptions options = make_options("deployment");
  options.run_id = run_id;
  options.overrides.rate = 10'000;
  options.overrides.assignments.insert(
      options.overrides.assignments.end(),
      {"player.account_count=400", "player.fields={quests=20,save=20}", "client_count=4",
       "groups.logins.rate=80000"});
  return options;
}

TEST(AccountTest, AuditsVisitedAccountsThatEarlierRunsChanged) {
  for (const Fault fault : {Fault::Refusal, Fault::ReportedLoss}) {
    MemoryTarget target(fault);
    for (const char* run_id : {"first", "second"}) {
      const Json report = run_report(make_deployment_options(run_id), target);
      EXPECT_EQ(report["violations"], Json::array());
      EXPECT_EQ(report["unverified_bucket_count"], 0);
      EXPECT_EQ(report["session_count"], 200);
      EXPECT_GT(report["steps"]["change_player.1"]["count"], 80);
    }
  }
}

TEST(AccountTest, ReportsFaultsInAccounts) {
  for (const PlantedFault& planted :
       {PlantedFault{Fault::SilentLoss, "differ from their session's last surviving"},
        PlantedFault{Fault::CoinsNotDebited, "coins are not conserved"},
        PlantedFault{Fault::ItemNotRemoved, "do not have exactly one owner"}}) {
    MemoryTarget target(planted.fault, planted.fault_period);
    const RunResult result = run_benchmark(make_deployment_options("faulty"), target);
    EXPECT_THAT(result.violations.messages, testing::Each(testing::Not(HasSubstr("damaged"))));
    EXPECT_THAT(result.ledger.find_violations(true).messages,
                testing::Contains(HasSubstr(planted.expected_message)));
  }
}

TEST(LatencyTest, CountsRefusalAsMiss) {
  MemoryTarget target(Fault::Refusal);
  const Json report = run_report(make_options(), target);
  EXPECT_EQ(report["violations"], Json::array());
  EXPECT_GE(report["causal_p99_us"], 60'000'000);
  EXPECT_LT(report["causal_p50_us"], 60'000'000);
  EXPECT_EQ(report["failed_operation_count"], report["errors"]["overloaded"]["count"]);
}

// A closed loop would record one slow operation, and so a low median.
TEST(LatencyTest, CountsFromScheduledArrivalThroughStall) {
  MemoryTarget target(Fault::Stall, 4000);
  BenchmarkOptions options = make_options();
  options.overrides.assignments.emplace_back("duration_seconds=0.35");
  const Json report = run_report(options, target);
  ASSERT_EQ(target.injected_count, 1);
  EXPECT_NEAR(report["offered_ops_per_second"].get<double>(), 20'000, 1000);
  EXPECT_GT(report["causal_p99_us"], 150'000);
  EXPECT_GT(report["max_unavailable_ms"], 150);
}

TEST(PhaseTest, AppliesAndLiftsThrottle) {
  MemoryTarget target;
  const Json report = run_report(make_options("replication_lag"), target);
  EXPECT_THAT(target.throttles, testing::ElementsAre(2000, std::nullopt));
  EXPECT_GT(report["phases"]["throttled"]["dependents"]["causal"]["count"], 0);
}

TEST(WorkerTest, MergesWorkersThroughStore) {
  for (const Fault fault : {Fault::None, Fault::StrongWriteLost}) {
    MemoryTarget target(fault);
    const auto run_worker = [&](std::uint64_t worker_index) {
      BenchmarkOptions options = make_options();
      options.run_id = "shared";
      options.worker_index = worker_index;
      options.worker_count = 2;
      options.thread_count = 1 + worker_index;
      return run_report(options, target);
    };
    std::future<Json> other_worker = std::async(std::launch::async, run_worker, 1);
    const Json report = run_worker(0);
    EXPECT_EQ(other_worker.get()["audit_scope"], "none");
    EXPECT_EQ(report["audit_scope"], "full");
    EXPECT_EQ(report["session_count"], 200);
    EXPECT_NEAR(report["offered_ops_per_second"].get<double>(), 20'000, 1500);
    EXPECT_EQ(report["violation_count"] == 0, fault == Fault::None) << report["violations"];
  }
}

TEST(WorkerTest, RunsStagesInSeparateCalls) {
  MemoryTarget target;
  BenchmarkOptions options = make_options();
  options.run_id = "staged";
  const auto run_stages = [&](std::set<std::string> stages) {
    options.stages = std::move(stages);
    return run_report(options, target);
  };
  run_stages({"load"});
  EXPECT_EQ(run_stages({"run"})["audit_scope"], "none");
  EXPECT_THAT([&] { run_stages({"run"}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("has already run")));
  EXPECT_EQ(run_stages({"audit", "report"})["violation_count"], 0);

  target.records.at("staged:player:7").at("coins").value = "5";
  options.checks_invariants_only = true;
  const Json report = run_stages({"audit", "report"});
  EXPECT_EQ(report["audit_scope"], "invariants");
  EXPECT_THAT(report["violations"].dump(), HasSubstr("coins are not conserved"));

  run_stages({"clean"});
  EXPECT_TRUE(target.records.at("staged:player:7").empty());
}

TEST(WorkerTest, NamesMissingWorkers) {
  MemoryTarget target;
  BenchmarkOptions options = make_options();
  options.run_id = "incomplete";
  options.worker_count = 3;
  options.barrier_timeout_seconds = 1;
  EXPECT_THAT([&] { run_benchmark(options, target); },
              ThrowsMessage<std::runtime_error>(HasSubstr("missing workers are 1, 2")));
}

TEST(WorkerTest, PassesBarrierWithoutOneWorkerAndLetsLateWorkersAudit) {
  MemoryTarget target;
  BenchmarkOptions options = make_options();
  options.run_id = "late";
  options.thread_count = 1;
  options.stages = {"load"};
  run_benchmark(options, target);
  options.worker_count = 5;
  const auto run_worker = [&](std::uint64_t worker_index, const std::string& stage) {
    BenchmarkOptions worker_options = options;
    worker_options.worker_index = worker_index;
    worker_options.stages = {stage};
    return run_report(worker_options, target);
  };
  options.barrier_timeout_seconds = 1;
  options.start_unix_seconds = 1;
  for (std::uint64_t index = 0; index < 4; ++index) {
    run_worker(index, "run");
  }
  run_worker(0, "audit");  // Worker 4 is missing from the barrier of the run.
  run_worker(4, "run");
  for (std::uint64_t index = 1; index < 5; ++index) {
    run_worker(index, "audit");
  }

  const Json report = run_worker(0, "report");
  EXPECT_EQ(report["late_worker_count"], 5);
  EXPECT_EQ(report["audit_scope"], "full");
  EXPECT_EQ(report["violation_count"], 0);
}

TEST(ResultTest, SurvivesEncodingAndRejectsBadInput) {
  MemoryTarget target;
  RunResult result = run_benchmark(make_options(), target);
  const std::string bytes = encode_result(result);
  EXPECT_EQ(make_report(decode_result(bytes, "file")), make_report(result));
  EXPECT_THAT([&] { decode_result(bytes.substr(0, 100), "file"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("file is not a benchmark result")));
  EXPECT_THAT([&] { result.merge_from(decode_result(bytes, "file")); },
              ThrowsMessage<std::runtime_error>(HasSubstr("two results include worker_index=0")));
}

}  // namespace
}  // namespace tandemkv::bench
