#include "common/hosts_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tandemkv {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::StartsWith;

TEST(HostsFileTest, VariantsGiveResultOfCleanFile) {
  for (const char* text :
       {"kv1 zone-a 2\nkv2 zone-a\n", "KV1 Zone-A 2\nkv2 zone-a", "kv1. zone-a. 2\nkv2 zone_a",
        "\xEF\xBB\xBFkv1,zone-a,2\r\n,,\r\nkv2,zone-a,,\r\n",
        "Host;Zone;Nodes\rkv1 ; zone-a ; 2\rkv2;Zone A;1",
        "HOST ZONE NODES_ON_HOST\nkv1 zone-a 2 # a, b\nkv2 zone-a",
        "\"kv1\",\"zone-a\",\"2\"\n'kv2' 'zone a'",
        "\tkv1\t\tzone-a\t2\t\n  kv2\xC2\xA0  zone-a  "}) {
    const Result<std::vector<HostEntry>> entries = parse_hosts_file(text, 1);
    ASSERT_EQ(entries.get_status().message, "") << text;
    EXPECT_THAT(*entries, ElementsAre(HostEntry{"kv1", "zone-a", 2}, HostEntry{"kv2", "zone-a", 1}))
        << text;
  }
}

TEST(HostsFileTest, LocalhostOnFirstLineIsNoTitle) {
  EXPECT_THAT(*parse_hosts_file("localhost\n127.0.0.2\n127.0.0.3", 1),
              ElementsAre(HostEntry{"localhost", "", 1}, HostEntry{"127.0.0.2", "", 1},
                          HostEntry{"127.0.0.3", "", 1}));
}

TEST(HostsFileTest, EmptyZoneColumnOfEveryLineMeansNoZones) {
  EXPECT_THAT(*parse_hosts_file("kv1,,2\nkv2;;3", 1),
              ElementsAre(HostEntry{"kv1", "", 2}, HostEntry{"kv2", "", 3}));
}

TEST(HostsFileTest, AmbiguousLineIsErrorThatNamesIt) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"kv1\r\n\r\nKV1", "line 3: host \"kv1\" is listed twice; see line 1"},
      {"kv1.game\nkv1.game.", "line 2: host \"kv1.game\" is listed twice"},
      {"fd00::1\n[FD00:0::01]", "line 2: host \"fd00::1\" is listed twice"},
      {"10.0.0.1\n::ffff:10.0.0.1", "line 2: host \"10.0.0.1\" is listed twice"},
      {"10.0.0.1\n0xa.0.0.1", "line 2: HOST \"0xa.0.0.1\" is not"},
      {"kv1.game\nkv1", "line 2: host \"kv1\" can be the machine"},
      {"host\nalpha\nbeta", "line 1: \"host\" is a column title"},
      {"zone,host\na,kv1", "line 1: \"zone\" is a column title"},
      {"IP Address,Rack\n10.0.0.1,a", "line 1: \"ip address\" is a column title"},
      {"Rechner Standort\nkv1 a\nkv2 b", "line 1: \"rechner\" can be a title"},
      {"kv1,,2\nkv2,b,2", "line 1: ZONE is empty, but line 2 has one"},
      {"kv1\t\t2", "line 1: the number in \"2\" can be ZONE or NODES_ON_HOST"},
      {"kv1 \"\" 2", "line 1: the number in"},
      {"kv1, zone-a 2", "line 1: the number in"},
      {",zone-a,2", "line 1: HOST \"\""},
      {"010.0.0.1", "line 1: HOST \"010.0.0.1\""},
      {"[fd00::1]:7400", "line 1: HOST must not have a port"},
      {"kv1 row#1", "line 1: ZONE \"row#1\""},
      {"kv1 - 2", "line 1: ZONE \"-\""},
      {"kv1 zone\u2013a", "line 1: ZONE"},
      {"kv1,a,#N/A", "line 1: expected HOST"},
      {"kv1,a,2,x", "line 1: expected HOST"},
      {"\xFF\xFEk\0v\0"s, "line 1: the file has zero bytes"}};
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(parse_hosts_file(text, 1).get_status().message, StartsWith(expected_message))
        << text;
  }
}

}  // namespace
}  // namespace tandemkv
