#include <gmock/gmock.h>

#include "common/files.h"
#include "tests/support/test_cluster.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;

class DataCommandsTest : public testing::Test {
 protected:
  std::string get_output(const std::vector<std::string>& arguments) {
    const ProgramResult result = cluster.run_command(arguments);
    EXPECT_EQ(result.exit_status, 0) << result.error_output;
    return result.output;
  }
  std::string get_error(const std::vector<std::string>& arguments, int expected_status = 1) {
    const ProgramResult result = cluster.run_command(arguments);
    EXPECT_EQ(result.exit_status, expected_status);
    EXPECT_EQ(result.output, "");
    return result.error_output;
  }

  TestCluster cluster{
      {.adjust_config = [](ClusterConfig& config) { config.strong_only_fields = {"coins"}; }}};
};

TEST_F(DataCommandsTest, PrintsBareValuesInBothConsistencies) {
  for (const std::string consistency : {"causal", "strong"}) {
    const std::string option = "--consistency=" + consistency;
    EXPECT_EQ(get_output({"set", consistency, "name", "Zoë", option}), "");
    EXPECT_EQ(get_output({"get", consistency, "name", option}), "Zoë\n");
    EXPECT_EQ(get_output({"increment", consistency, "level", "-5", option}), "-5\n");
    EXPECT_EQ(get_output({"delete", consistency, "name", option}), "");
    EXPECT_THAT(get_error({"get", consistency, "name", option}, 2), HasSubstr("no such value"));
  }
}

TEST_F(DataCommandsTest, StoresArgumentsThatResembleOptionsOrListsUnchanged) {
  for (const std::string value : {"", "[1,2]", "{}", "get", "-x", "--config", "a b\n'\"$c"}) {
    get_output({"set", "--", "key", "field", value});
    EXPECT_EQ(get_output({"get", "key", "field"}), value + "\n");
    EXPECT_EQ(get_output({"execute", "set", "key", "other", value, "get", "key", "other"}),
              value + "\n");
  }
}

TEST_F(DataCommandsTest, ReadsListsRecordsAndDeadlines) {
  for (const char* element : {"one", "two", "three\nlines"}) {
    get_output({"append", "key", "chat", element, "2"});
  }
  get_output({"set", "key", "item:1", "sword"});
  EXPECT_EQ(get_output({"get-tail", "key", "chat", "1"}), "three\\x0alines\n");
  EXPECT_EQ(get_output({"get-size", "key", "chat"}), "2\n");
  EXPECT_EQ(get_output({"get-record", "key"}), "chat\ttwo\nchat\tthree\\x0alines\nitem:1\tsword\n");
  EXPECT_EQ(get_output({"get-prefix", "key", "item:"}), "item:1\tsword\n");
  EXPECT_EQ(get_output({"count-prefix", "key", "item:"}), "1\n");
  get_output({"set-expiry", "key", "3600000"});
  EXPECT_GT(std::stoll(get_output({"get-expiry", "key"})), std::time(nullptr) * 1000);
  get_output({"clear-expiry", "key"});
  get_error({"get-expiry", "key"}, 2);
  get_output({"delete-record", "key"});
  EXPECT_EQ(get_output({"get-record", "key"}), "");
}

TEST_F(DataCommandsTest, ExecutesAConditionalTransferAtomically) {
  get_output({"set", "buyer", "coins", "15"});
  const std::vector<std::string> transfer = {
      "execute", "increment", "seller", "coins", "10", "require-at-least", "buyer", "coins",
      "10",      "increment", "buyer",  "coins", "-10"};
  EXPECT_EQ(get_output(transfer), "10\n5\n");
  EXPECT_THAT(get_error(transfer), HasSubstr("condition_failed: operation 1:"));
  EXPECT_EQ(get_output({"get", "seller", "coins"}), "10\n");
}

TEST_F(DataCommandsTest, RoundTripsALargeBinaryFileAndRefusesAnOversizedOne) {
  const std::string path = cluster.get_directory() / "value";
  const std::string value = std::string(5 * mebibyte, '\0') + "\xff\n";
  ASSERT_TRUE(replace_file(path, value).is_ok());
  get_output({"set", "key", "save", path, "--from-file"});
  ASSERT_TRUE(replace_file(path, std::string(max_value_bytes + 1, 'x')).is_ok());
  EXPECT_THAT(get_error({"set", "key", "save", path, "--from-file"}), HasSubstr("8388608"));
  EXPECT_TRUE(get_output({"get", "key", "save", "--no-newline"}) == value);
}

TEST_F(DataCommandsTest, NamesTheCauseOfInvalidInput) {
  EXPECT_THAT(get_error({"increment", "key", "field", "1.5"}), HasSubstr("AMOUNT of increment"));
  EXPECT_THAT(get_error({"get", std::string(max_key_bytes + 1, 'k'), "field"}), HasSubstr("1024"));
  EXPECT_THAT(get_error({"set", "key", "coins", "1", "--consistency", "causal"}),
              HasSubstr("coins"));
  EXPECT_THAT(get_error({"execute", "set", "key", "field"}), HasSubstr("set lacks its VALUE"));
  EXPECT_THAT(get_error({"execute", "put"}), HasSubstr("unknown operation \"put\""));
  EXPECT_THAT(get_error({"execute"}), HasSubstr("invalid_argument"));
  EXPECT_THAT(get_error({"get", "key", "field", "--config", "absent.toml"}),
              HasSubstr("absent.toml: No such file"));
}

}  // namespace
}  // namespace tandemkv
