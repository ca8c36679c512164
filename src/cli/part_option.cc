#include "cli/part_option.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <utility>

namespace tandemkv {
namespace {

BackupPart parse_part(const std::string& text) {
  const std::pair<std::string, std::string> numbers = absl::StrSplit(text, absl::MaxSplits('/', 1));
  BackupPart part;
  if (!absl::SimpleAtoi(numbers.first, &part.number) ||
      !absl::SimpleAtoi(numbers.second, &part.count) || part.number < 1 ||
      part.number > part.count) {
    throw CLI::ValidationError("--part", "expected N/COUNT with N from 1 to COUNT, not " + text);
  }
  return part;
}

}  // namespace

CLI::Option* add_part_option(CLI::App& command, BackupPart& part, const std::string& description) {
  return command
      .add_option_function<std::string>(
          "--part", [&part](const std::string& text) { part = parse_part(text); }, description)
      ->type_name("N/COUNT");
}

}  // namespace tandemkv
