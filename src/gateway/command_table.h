#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "gateway/command.h"

namespace tandemkv::gateway {

enum class CommandKind : std::uint8_t {
  Read,
  Write,
  Local,               // Answered by the gateway.
  Standalone,          // Refused inside MULTI.
  TransactionControl,  // Runs at once inside MULTI.
};

// Argument indexes of the keys, as COMMAND reports them. A negative last counts from the end.
struct KeyRange {
  int first = 0;
  int last = 0;
  int step = 0;
};
inline constexpr KeyRange first_key{1, 1, 1};
inline constexpr KeyRange all_keys{1, -1, 1};

struct CommandDefinition {
  std::string_view name;  // Lower case.
  int arity = 0;          // Counts the name. A negative value is a minimum.
  CommandKind kind = CommandKind::Local;
  KeyRange keys;
  void (*translate)(Command&) = nullptr;
};

using CommandDefinitions = std::vector<CommandDefinition>;

// Each family is in the source file of the same name.
CommandDefinitions get_string_commands();
CommandDefinitions get_hash_commands();
CommandDefinitions get_list_commands();
CommandDefinitions get_key_commands();
CommandDefinitions get_apply_commands();
CommandDefinitions get_session_commands();
CommandDefinitions get_server_commands();

// All families.
std::span<const CommandDefinition> get_command_table();
// Returns null if name, in any case, is not in the table.
const CommandDefinition* find_command(std::string_view name);

std::optional<Consistency> parse_consistency(std::string_view text);

// Precondition: arguments is not empty. Errors are plans too.
Plan translate_command(Arguments arguments, ConnectionState& state, const Environment& environment);
Plan make_error_plan(std::string_view error);

}  // namespace tandemkv::gateway
