#include "common/config_file.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <regex>

#include "common/config_keys.h"
#include "common/files.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

const std::string one_node = "[[nodes]]\nid = 1\naddress = \"127.0.0.1:7400\"\n";

ClusterConfig make_config() { return *parse_config("replica_count = 1\n" + one_node); }

TEST(ConfigFileTest, ReadsUnitsAndAFileWithByteOrderMarkAndCrlf) {
  const std::string text =
      "\xef\xbb\xbfreplica_count = 1\nstrong_only_fields = ['coins', 'item:*']\n[settings]\n"
      "batch_window = '1.5ms'\ncache_bytes = '2 GiB'\nmax_pending_bytes = 1000\nrepair_delay = "
      "0\n" +
      one_node;
  const Result<ClusterConfig> config = parse_config(absl::StrReplaceAll(text, {{"\n", "\r\n"}}));
  ASSERT_EQ(config.get_status().message, "");
  EXPECT_THAT(config->strong_only_fields, testing::ElementsAre("coins", "item:*"));
  EXPECT_EQ(config->settings.batch_window, 1500us);
  EXPECT_EQ(config->settings.cache_bytes, 2048 * mebibyte);
  EXPECT_EQ(config->settings.max_pending_bytes, 1000);
  EXPECT_EQ(config->settings.repair_delay, 0s);
  EXPECT_EQ(config->nodes.at(0).address, "127.0.0.1:7400");
}

TEST(ConfigFileTest, IgnoresTheSettingsOfEarlierReleases) {
  const Result<ClusterConfig> config = parse_config(
      "replica_count = 1\n[settings]\nstall_per_mille = 0\nfollower_window_bytes = '1MiB'\n"
      "max_shard_pending_entries = 10\nmax_shard_pending_bytes = '1MiB'\n"
      "max_shard_waiting_requests = 10\n" +
      one_node);
  ASSERT_EQ(config.get_status().message, "");
  EXPECT_EQ(format_config(*config), format_config(make_config()));
}

TEST(ConfigFileTest, WrittenFileReadsBackWithEverySettingChanged) {
  ClusterConfig config = make_config();
  config.name = "quote \" backslash \\ newline \n é";
  config.credentials_directory = "credentials";
  config.nodes.push_back({.id = NodeId{9}, .address = "[::1]:1", .zone = "b", .is_founder = false});
  visit_settings_keys(config.settings, [](std::string_view, auto& field, auto&&...) {
    if constexpr (std::is_same_v<decltype(field), bool&>) {
      field = !field;
    } else {
      ++field;
    }
  });
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.toml";
  ASSERT_EQ(write_config(path, config).message, "");
  const Result<ClusterConfig> loaded = load_config(path);
  ASSERT_EQ(loaded.get_status().message, "");
  EXPECT_EQ(loaded->name, config.name);
  EXPECT_EQ(loaded->settings.client_expiry, Settings().client_expiry + 1us);
  EXPECT_FALSE(loaded->nodes.at(1).is_founder);
  config.credentials_directory = directory.get_path() / "credentials";
  EXPECT_EQ(format_config(*loaded), format_config(config));
}

TEST(ConfigFileTest, ErrorsNameTheKeyAndTheReason) {
  const std::string base = "replica_count = 1\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"shards = 4", "unknown key \"shards\""},
      {"[settings]\ncache = 4", "unknown key \"settings.cache\""},
      {base + one_node + "port = 1", "unknown key \"nodes[0].port\""},
      {"shard_count = 4097", "shard_count: expected an integer from 1 to 4096, but found 4097"},
      {"shard_count = 4294967297", "shard_count: expected an integer"},
      {"shard_count = '4'", "shard_count: expected an integer"},
      {"shard_count = 4.0", "shard_count: expected an integer"},
      {"replica_count = 2", "replica_count: expected 1, 3 or 5"},
      {"name = 1", "name: expected a string"},
      {"trusted_network = 'yes'", "trusted_network: expected true or false"},
      {"strong_only_fields = [1]", "strong_only_fields: expected an array of strings"},
      {"strong_only_fields = ['a*/']", "lacks a field"},
      {"strong_only_fields = ['a*b*/c']", "optionally after KEY_PREFIX*/"},
      {"strong_only_fields = ['a*b']", "strong_only_fields: \"a*b\""},
      {"settings = 1", "settings: expected a [settings] table"},
      {"settings.batch_window = 5", "settings.batch_window: expected a duration with a unit"},
      {"settings.batch_window = '-1ms'", "settings.batch_window: expected a duration"},
      {"settings.batch_window = 'inf'", "settings.batch_window: expected a duration"},
      {"settings.cache_bytes = '1GB'", "settings.cache_bytes: expected a byte count"},
      {"settings.cache_bytes = '99999999999TiB'", "settings.cache_bytes: expected a byte count"},
      {"settings.memory_bytes = '511MiB'", "settings.memory_bytes: expected a byte count"},
      {"settings.failure_timeout = '1ms'", "failure_timeout: must exceed heartbeat_interval"},
      {"nodes = [1]", "nodes: expected one [[nodes]] table per node"},
      {one_node, "nodes: replica_count=5 needs as many founder nodes, but found 1"},
      {one_node + one_node, "nodes[1].id: 1 is used twice"},
      {one_node + "[[nodes]]\nid = 2\naddress = '127.0.0.1:7400'", "nodes[1].address: \"127"},
      {"[[nodes]]\nid = 1", "nodes[0].address: is required"},
      {"[[nodes]]\nid = 1\naddress = 'host'", "nodes[0].address: \"host\" is not HOST:PORT"},
      {"[[nodes]]\nid = 1\naddress = 'host:65536'", "nodes[0].address"},
      {"[[nodes]]\nid = 1\naddress = 'host:0'", "nodes[0].address: the port must not be 0"},
      {"[[nodes]]\nid = 1\naddress = 'kv1:1'\n[[nodes]]\nid = 2\naddress = 'KV1.:1'",
       "line 6: nodes[1].address: \"KV1.:1\" is used twice"},
      {"[[nodes]]\nid = 1\naddress = 'kv1:1 '", "line 3: nodes[0].address"},
      {"\nname = ", "line 2"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(parse_config(text).get_status().message, HasSubstr(expected)) << text;
  }
}

TEST(ConfigFileTest, AppliesAssignmentsWithOrWithoutQuotes) {
  ClusterConfig config = make_config();
  for (const char* assignment : {"settings.cache_bytes=64MiB", "settings.batch_window=\"1ms\"",
                                 "strong_only_fields=['coins']", "shard_count = 7"}) {
    EXPECT_EQ(apply_config_assignment(config, assignment).message, "");
  }
  EXPECT_EQ(config.settings.cache_bytes, 64 * mebibyte);
  EXPECT_EQ(config.settings.batch_window, 1ms);
  EXPECT_THAT(config.strong_only_fields, testing::ElementsAre("coins"));
  EXPECT_EQ(config.shard_count, 7);
  EXPECT_THAT(apply_config_assignment(config, "shard_count").message, HasSubstr("KEY=VALUE"));
}

TEST(ConfigFileTest, DefaultsFollowMemoryBytesUnlessTheyAreSet) {
  const Result<ClusterConfig> config = parse_config(
      "replica_count = 1\n[settings]\nmemory_bytes = '8GiB'\nmax_pending_bytes = '256MiB'\n" +
      one_node);
  ASSERT_EQ(config.get_status().message, "");
  EXPECT_EQ(config->settings.cache_bytes, 3008 * mebibyte);
  EXPECT_EQ(config->settings.retained_log_bytes, 512 * mebibyte);
  EXPECT_EQ(config->settings.max_waiting_bytes, 256 * mebibyte);
  EXPECT_EQ(config->settings.checkpoint_batch_bytes, 32 * mebibyte);
  // The value that was set equals the default for the default memory_bytes.
  EXPECT_EQ(config->settings.max_pending_bytes, Settings().max_pending_bytes);
  EXPECT_EQ(parse_config(format_config(*config))->settings.max_pending_bytes, 256 * mebibyte);
}

TEST(ConfigFileTest, AssignmentOfMemoryBytesKeepsEarlierAssignments) {
  ClusterConfig config = make_config();
  for (const char* assignment : {"settings.cache_bytes=100MiB", "settings.memory_bytes=512MiB"}) {
    EXPECT_EQ(apply_config_assignment(config, assignment).message, "");
  }
  const Result<ClusterConfig> loaded = parse_config(format_config(config));
  ASSERT_EQ(loaded.get_status().message, "");
  EXPECT_EQ(loaded->settings.memory_bytes, 512 * mebibyte);
  EXPECT_EQ(loaded->settings.cache_bytes, 100 * mebibyte);
  EXPECT_EQ(loaded->settings.max_waiting_bytes, 16 * mebibyte);
  EXPECT_EQ(loaded->settings.checkpoint_batch_bytes, 4 * mebibyte);
}

// The other three shares grow with memory_bytes.
TEST(ConfigFileTest, AcceptsTheMemoryBytesThatItsErrorAsksFor) {
  const std::string text = "replica_count = 1\n" + one_node + "[settings]\ncache_bytes = '8GiB'\n";
  const std::string message = parse_config(text).get_status().message;
  std::smatch match;
  ASSERT_TRUE(std::regex_search(message, match, std::regex("memory_bytes: .* (\\d+) MiB")))
      << message;
  const auto parse_with_memory = [&](int mebibyte_count) {
    return parse_config(fmt::format("{}memory_bytes = '{}MiB'", text, mebibyte_count));
  };
  EXPECT_EQ(parse_with_memory(std::stoi(match[1])).get_status().message, "");
  EXPECT_FALSE(parse_with_memory(std::stoi(match[1]) - 2).is_ok());
}

TEST(ConfigFileTest, DoesNotWriteAnInvalidConfiguration) {
  ClusterConfig config = make_config();
  config.shard_count = 0;
  const TemporaryDirectory directory;
  EXPECT_THAT(write_config(directory.get_path() / "file", config).message,
              HasSubstr("shard_count"));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

TEST(ConfigFileTest, ManualHasAValidExampleAndTheDefaultOfEverySetting) {
  const std::string manual = *read_file(CONFIGURATION_MANUAL_PATH, mebibyte);
  const std::vector<std::string> blocks = absl::StrSplit(manual, "```");
  EXPECT_EQ(parse_config(blocks.at(1).substr(std::strlen("toml"))).get_status().message, "");

  const std::string text = format_config(make_config());
  const Settings settings;
  visit_settings_keys(settings, [&](std::string_view name, auto&&...) {
    const std::string prefix = fmt::format("# {} = ", name);
    const std::size_t start = text.find(prefix) + prefix.size();
    const std::string value = text.substr(start, text.find('\n', start) - start);
    const std::string row = fmt::format("| `{}` | `{}` |", name, value);
    EXPECT_NE(manual.find(row), std::string::npos) << "docs/configuration.md lacks " << row;
  });
}

}  // namespace
}  // namespace tandemkv
