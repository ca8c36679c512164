#include "gateway/resp_parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace tandemkv::gateway {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> parse_arguments(const std::string& input) {
  RespParser parser;
  EXPECT_EQ(*parser.parse_command(input + "PING\r\n"), input.size());
  EXPECT_EQ(*parser.parse_command(input), input.size());
  return {parser.get_arguments().begin(), parser.get_arguments().end()};
}

std::string get_parse_error(const std::string& input) {
  return RespParser().parse_command(input).get_status().message;
}

TEST(RespParserTest, ParsesBinaryArguments) {
  EXPECT_THAT(parse_arguments("*3\r\n$3\r\nSET\r\n$0\r\n\r\n$4\r\n\r\n\0*\r\n"s),
              ElementsAre("SET", "", "\r\n\0*"s));
  EXPECT_THAT(parse_arguments("*0\r\n"), IsEmpty());
}

TEST(RespParserTest, ReportsEveryProperPrefixAsIncomplete) {
  for (const std::string input : {"*2\r\n$4\r\nECHO\r\n$10\r\n0123456789\r\n", "ECHO a\r\n"}) {
    for (std::size_t size = 0; size < input.size(); ++size) {
      EXPECT_EQ(*RespParser().parse_command(input.substr(0, size)), 0U) << "size=" << size;
    }
  }
}

TEST(RespParserTest, SplitsInlineCommandsAtUnquotedSpaces) {
  EXPECT_THAT(parse_arguments("  SET\ta\\n  \"b c\\n\\x41\\\"\\q\" 'd\\'\\n' \"\"\r\n"),
              ElementsAre("SET", "a\\n", "b c\nA\"q", "d'\\n", ""));
  EXPECT_THAT(parse_arguments("PING\n"), ElementsAre("PING"));
  EXPECT_THAT(parse_arguments("\r\n"), IsEmpty());
}

TEST(RespParserTest, RejectsMalformedInput) {
  EXPECT_THAT(get_parse_error("*1\r\n:1\r\n"), HasSubstr("expected '$'"));
  EXPECT_THAT(get_parse_error("*x\r\n"), HasSubstr("length \"x\""));
  EXPECT_THAT(get_parse_error("*1\r\n$-1\r\n"), HasSubstr("length \"-1\""));
  EXPECT_THAT(get_parse_error("*1\r\n$1\r\nabc"), HasSubstr("CRLF"));
  EXPECT_THAT(get_parse_error("GET \"a\r\n"), HasSubstr("unbalanced"));
  EXPECT_THAT(get_parse_error("GET \"a\"b\r\n"), HasSubstr("unbalanced"));
  EXPECT_THAT(get_parse_error("POST / HTTP/1.1\r\n"), HasSubstr("not HTTP"));
}

TEST(RespParserTest, RejectsOversizedInputBeforeItArrives) {
  EXPECT_THAT(get_parse_error("*32769\r\n$3\r\nDEL\r\n"), HasSubstr("the limit is 32768"));
  EXPECT_THAT(get_parse_error("*1048577\r\n"), HasSubstr("between 0 and 1048576"));
  EXPECT_THAT(get_parse_error("*1\r\n$33554430\r\n"), HasSubstr("more than 33554432 bytes"));
  EXPECT_THAT(get_parse_error("*" + std::string(30, '1')), HasSubstr("length"));
  EXPECT_THAT(get_parse_error(std::string(max_inline_command_bytes, 'a')), HasSubstr("inline"));
}

}  // namespace
}  // namespace tandemkv::gateway
