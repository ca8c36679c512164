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
  Script,
  Local,               // Answered by the gateway.
  Standalone,          // Refused inside MULTI.
  TransactionControl,  // Runs at once inside MULTI.
};

inline constexpr KeyRange first_key{1, 1, 1};
inline constexpr KeyRange two_keys{1, 2, 1};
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
CommandDefinitions get_float_commands();
CommandDefinitions get_list_commands();
CommandDefinitions get_set_commands();
CommandDefinitions get_sorted_set_commands();
CommandDefinitions get_blocking_commands();
CommandDefinitions get_key_commands();
CommandDefinitions get_apply_commands();
CommandDefinitions get_scan_commands();
CommandDefinitions get_channel_commands();
CommandDefinitions get_script_commands();
CommandDefinitions get_transaction_commands();
CommandDefinitions get_session_commands();
CommandDefinitions get_server_commands();

// Whether words have the syntax of the options of SET, even with an invalid time.
bool are_set_options(const Command& command, Arguments words);

// All families.
std::span<const CommandDefinition> get_command_table();
// Returns null if name, in any case, is not in the table.
const CommandDefinition* find_command(std::string_view name);

std::optional<Consistency> parse_consistency(std::string_view text);

// Checks the arity and the context of command, and calls the handler with the keys of records.
void run_definition(Command& command, const CommandDefinition& definition);

// Precondition: arguments is not empty. Errors are plans too.
Plan translate_command(Arguments arguments, ConnectionState& state, const Environment& environment);
// The same for a command that a script or another procedure runs.
Plan translate_nested_command(Arguments arguments, ConnectionState& state,
                              const Environment& environment, bool is_read_only);
Plan make_error_plan(std::string_view error);

}  // namespace tandemkv::gateway
