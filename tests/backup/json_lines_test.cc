#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "backup/record_formatter.h"
#include "backup/record_parser.h"
#include "backup/text_lines.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;
using Lines = std::vector<std::pair<std::uint64_t, std::string>>;

std::string normalize_line(std::string_view line) {
  const Result<Request> record = parse_record(line);
  if (!record.is_ok()) {
    return record.get_status().message;
  }
  std::string output;
  RecordFormatter formatter([&](const FormattedRecord& formatted) {
    output += formatted.format_line();
    return Status();
  });
  for (const Operation& operation : record->get_operations()) {
    EXPECT_EQ(formatter.add_operation(operation).message, "");
  }
  EXPECT_EQ(formatter.finish_records().message, "");
  return output;
}

TEST(JsonLinesTest, FormatsWhatItHasParsed) {
  for (
      const std::string line : {
          R"({"key":"é\n\u0000","fields":{"":"","a":"\"1\""},"expires_at_ms":4000000000000})",
          R"({"key":{"base64":"/w=="},"fields":[["a",{"base64":"7aCA"}],[{"base64":"gA=="},"b"]]})",
          R"({"key":"k","fields":{"a":{"capacity":3,"list":["",{"base64":"/w=="}]},)"
          R"("b":{"capacity":1,"list":["x"]},"c":"1"}})",
          R"({"key":"k","fields":{"s":{"set":["[","b"]},"z":{"sorted_set":[["a",0.1],["b","-inf"]]}}})",
          R"({"key":"k","fields":{"":{"list":[],"sequence_numbers":[],"next_sequence_number":1}}})",
      }) {
    EXPECT_EQ(normalize_line(line), line + '\n');
  }
  EXPECT_EQ(normalize_line(R"( {"fields": {"coins": -5}, "key": 42, "expires_at_ms": null})"),
            R"({"key":"42","fields":{"coins":"-5"}})"
            "\n");
}

TEST(JsonLinesTest, NamesWhatIsWrongWithARecord) {
  for (const auto& [line, error] : std::initializer_list<std::pair<std::string, const char*>>{
           {R"({"key":"k","fields":{)", "is not one JSON object"},
           {R"([{"key":"k","fields":{}}])", "expected one JSON object per line"},
           {R"({"key":"k"})", R"(member "fields" is missing)"},
           {R"({"key":"k","fields":{},"ttl":1})", R"(member "ttl" is unknown)"},
           {R"({"key":"","fields":{}})", "is empty"},
           {R"({"fields":{},"key":")" + std::string(1025, 'k') + "\"}", "key has 1025 bytes"},
           {R"({"key":"k","fields":{"a":1.5}})", R"(field "a": its value is 1.5)"},
           {R"({"key":"k","fields":{"a":"1","a":"2"}})", "is repeated"},
           {R"({"key":"k","fields":{"a":{"base64":"!"}}})", "expected a string"},
           {R"({"key":"k","fields":{"a":{"capacity":1,"list":[1,2]}}})", "capacity=1"},
           {R"({"key":"k","fields":{"a":{"list":[1,2],"sequence_numbers":[5,5]}}})", "from 6 to"},
           {R"({"key":"k","fields":{"a":{"list":[1,2],"sequence_numbers":[5]}}})", "has 2 items"},
           {R"({"key":"k","fields":{"a":{"sorted_set":[["m","x"]]}}})", "a score is"},
           {R"({"key":"k","fields":{},"expires_at_ms":1900000000})", "Unix time in ms"},
       }) {
    EXPECT_THAT(parse_record(line).get_status().message, HasSubstr(error)) << line;
  }
}

// An error is the last line, with the number 0.
Lines split_lines(std::string_view contents) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "file", std::ios::binary) << contents;
  Lines lines;
  const Status status =
      read_lines(directory.get_path() / "file", [&](std::uint64_t number, std::string_view line) {
        lines.emplace_back(number, line);
        return Status();
      });
  if (!status.is_ok()) {
    lines.emplace_back(0, status.message);
  }
  return lines;
}

TEST(JsonLinesTest, ReadsEveryLineEndAndByteOrderMark) {
  using namespace std::string_view_literals;
  const Lines expected = {{1, "a"}, {4, "é"}};
  for (const std::string_view contents :
       {"a\n\n \t\né"sv, "\xEF\xBB\xBF\x61\r\n\r\n\r\né\r\n\r\n"sv, "a\r\r\ré\r"sv,
        "\xFF\xFE\x61\0\r\0\n\0\n\0\n\0\xE9\0"sv, "\xFE\xFF\0a\0\n\0\n\0\n\0\xE9"sv}) {
    EXPECT_EQ(split_lines(contents), expected);
  }
  const std::string long_line(65535, 'x');  // Its CRLF spans two reads.
  EXPECT_EQ(split_lines(long_line + "\r\nb"), (Lines{{1, long_line}, {2, "b"}}));
  EXPECT_EQ(split_lines("\xFF\xFE\n\0a"sv), (Lines{{0, "line 2: invalid UTF-16"}}));
}

}  // namespace
}  // namespace tandemkv
