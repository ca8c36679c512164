#include "cli/argument_parser.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace tandemkv {
namespace {

// Follows a closing bracket while CLI11 parses. No argument of a process contains it.
constexpr char bracket_suffix = '\0';

bool is_positional_list(const CLI::Option* option) {
  return option->get_positional() && option->get_allow_extra_args();
}

bool takes_value(const CLI::App& command, std::string_view name) {
  const CLI::Option* const option =
      name.starts_with("--") ? command.get_option_no_throw(std::string(name)) : nullptr;
  return option != nullptr && option->get_items_expected_min() > 0;
}

std::string remove_bracket_suffix(std::string text) {
  std::erase(text, bracket_suffix);
  return text;
}

}  // namespace

void parse_arguments(CLI::App& program, std::span<char* const> arguments) {
  std::vector<std::string> words;
  CLI::App* command = &program;
  bool accepts_options = true;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view word = arguments[index];
    const std::string_view name = word.substr(0, word.find('='));
    const std::vector<CLI::App*> subcommands =
        command->get_subcommands([&](const CLI::App* item) { return item->get_name() == word; });
    if (accepts_options && takes_value(*command, name)) {
      if (word.size() == name.size() + 1) {
        words.insert(words.end(), {std::string(name), ""});
        continue;
      }
      words.emplace_back(word);
      if (word == name && index + 1 < arguments.size()) {
        words.emplace_back(arguments[++index]);
      }
      continue;
    }
    words.emplace_back(word);
    if (!subcommands.empty()) {
      command = subcommands.front();
    } else if (word == "--" || (command->get_prefix_command() && !word.starts_with('-'))) {
      accepts_options = false;
    } else if (word.starts_with('[') && word.ends_with(']') &&
               std::ranges::any_of(command->get_options(), is_positional_list)) {
      words.back() += bracket_suffix;
    }
  }
  for (CLI::Option* option : command->get_options()) {
    if (option->get_positional()) {
      option->transform(remove_bracket_suffix);
    }
  }
  std::ranges::reverse(words);  // CLI11 consumes them from the end.
  program.parse(words);
}

}  // namespace tandemkv
