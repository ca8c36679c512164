#include <fstream>

#include "common/config_file.h"
#include "tests/operations/operations_support.h"

namespace tandemkv {
namespace {

class ConfigureTest : public testing::Test {
 protected:
  ProgramResult run_configure(const std::string& hosts) const {
    std::ofstream(directory.get_path() / "hosts") << hosts;
    return run_tandemkv({"configure", "--hosts", directory.get_path() / "hosts", "--output",
                         config_path, "--nodes-per-host", "2", "--trusted-network"});
  }

  const TemporaryDirectory directory;
  const std::filesystem::path config_path = directory.get_path() / "cluster.toml";
};

TEST_F(ConfigureTest, AcceptsByteOrderMarkCarriageReturnsAndComments) {
  ASSERT_THAT(
      run_configure("\xEF\xBB\xBF"
                    "a z1\r\n# comment\r\n\r\nb,z2,1\r\nc\tz3 # comment\r\nd z4\r\nfd00::5 z5"),
      succeeds_with("one zone costs a shard at most 1 of 5"));
  const Result<ClusterConfig> config = load_config(config_path);
  ASSERT_EQ(config->nodes.size(), 9);
  EXPECT_EQ(config->nodes[1].address, "a:7401");
  EXPECT_EQ(config->nodes[2].zone, "z2");
  EXPECT_EQ(config->nodes[8].address, "[fd00::5]:7401");
  EXPECT_THAT(run_configure("a"), fails_with("already exists"));
}

TEST_F(ConfigureTest, WarnsIfOneMachineHoldsMajority) {
  EXPECT_THAT(run_configure("a z 3\nb z 3\n"), succeeds_with("3 of 5 replicas, which STOPS it"));
}

TEST_F(ConfigureTest, WarnsIfOneZoneHasMajorityOfClocks) {
  EXPECT_THAT(run_configure("a z1\nb z1\nc z1\nd z2\ne z3\n"),
              succeeds_with("Zone \"z1\" has 3 of 5 clocks"));
}

TEST_F(ConfigureTest, NamesLineOfInvalidHost) {
  EXPECT_THAT(run_configure("a\nb z many\n"), fails_with("line 2: expected HOST"));
  EXPECT_THAT(run_configure("a\na\n"), fails_with("line 2: host \"a\" is listed twice"));
  EXPECT_THAT(run_configure("a:80\n"), fails_with("must not have a port"));
  EXPECT_THAT(run_configure("a\n"), fails_with("replica_count"));
  EXPECT_FALSE(std::filesystem::exists(config_path));
}

}  // namespace
}  // namespace tandemkv
