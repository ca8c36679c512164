#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "tests/support/test_cluster.h"

namespace tandemkv::bench {
namespace {

using testing::HasSubstr;

const std::filesystem::path bin_directory =
    std::filesystem::path(TANDEMKV_PROGRAM_PATH).parent_path();
const std::filesystem::path workload_directory = WORKLOAD_DIRECTORY;

TEST(ProgramTest, AccountsForWritesThatKilledLeaderLoses) {
  const TemporaryDirectory directory;
  const std::string history_path = directory.get_path() / "history.jsonl";
  const ProgramResult run =
      run_program({"python3",
                   workload_directory / "../scripts/run_failure.py",
                   "--bin-directory",
                   bin_directory,
                   "--base-port",
                   std::to_string(reserve_ports(5)),
                   "--shards=4",
                   "--phase=stalled",
                   "--delay=1",
                   "--down=1",
                   "--workload",
                   workload_directory / "leader_crash.toml",
                   "--rate=2000",
                   "--sessions=2000",
                   "--spin-us=0",
                   "--duration=5",
                   "--set=phases=[{name='stalled',weight=1,throttle_entries_per_second=0}]",
                   "--set=records.channel={count=20,subscribed=true}",
                   "--history",
                   history_path,
                   "--json"});
  ASSERT_EQ(run.exit_status, 0) << run.error_output << run.output;
  const auto report = nlohmann::json::parse(run.output);
  EXPECT_EQ(report["audit_scope"], "full");
  EXPECT_EQ(report["unverified_bucket_count"], 0);
  EXPECT_GT(report["lost_causal_write_count"], 0);
  EXPECT_GT(report["max_unavailable_ms"], 0);
  EXPECT_GT(report["server_cpu_seconds"], 0);
  EXPECT_GT(report["notifications"]["received_count"], 0);

  const ProgramResult check = run_program({bin_directory / "tandemkv-check", history_path});
  EXPECT_EQ(check.exit_status, 0) << check.output;
  EXPECT_THAT(check.output,
              HasSubstr("lost_write_count=" + report["lost_causal_write_count"].dump()));
}

TEST(ProgramTest, ExitStatusTellsViolationFromError) {
  const TestCluster cluster;
  const std::string workload_path = cluster.get_directory() / "workload.toml";
  std::ofstream(workload_path) << "\xEF\xBB\xBFinclude = " << workload_directory / "peak.toml"
                               << "\r\nclient_count = 20\r\nwarmup_seconds = 0\r\n";
  const auto run_benchmark = [&](const std::string& option) {
    return run_program({bin_directory / "tandemkv-bench", "--config", cluster.get_config_path(),
                        "--workload", workload_path, "--rate=1000", "--sessions=100",
                        "--duration=1", "--spin-us=0", "--run-id=test", option});
  };
  const ProgramResult first_run = run_benchmark("--idle-round-trip");
  EXPECT_EQ(first_run.exit_status, 0) << first_run.error_output << first_run.output;
  EXPECT_THAT(first_run.output, HasSubstr("Idle round trip"));

  ASSERT_EQ(cluster.run_command({"increment", "test:player:3", "coins", "1"}).exit_status, 0);
  const ProgramResult audit = run_benchmark("--stages=audit,report");
  EXPECT_EQ(audit.exit_status, 1);
  EXPECT_THAT(audit.output, HasSubstr("coins are not conserved"));

  const ProgramResult refusal = run_benchmark("--set=timeout_ms=0");
  EXPECT_EQ(refusal.exit_status, 2);
  EXPECT_THAT(refusal.error_output, HasSubstr("timeout_ms is 0, but must be from 1"));
}

}  // namespace
}  // namespace tandemkv::bench
