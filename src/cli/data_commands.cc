#include <algorithm>
#include <array>
#include <cstdio>
#include <memory>

#include "cli/command.h"
#include "cli/range_syntax.h"
#include "common/check.h"
#include "common/files.h"
#include "common/keys.h"
#include "tandemkv/client.h"
#include "wire/collection_arguments.h"

namespace tandemkv {
namespace {

constexpr int absent_value_exit_status = 2;
constexpr std::string_view value_parameter = "VALUE";
// In the order of FieldType.
constexpr std::array<std::string_view, 5> type_names = {"absent", "bytes", "list", "set",
                                                        "sorted-set"};

// KEY, FIELD, PREFIX, MEMBER and VALUE are bytes. SCORE and RANGE are as in cli/range_syntax.h, and
// TYPE is one of type_names. Any other parameter is the operation's integer.
struct OperationSyntax {
  std::string name;
  OperationKind kind;
  std::vector<std::string> parameters;
  std::string description;  // Empty for a condition, which is not a command of its own.
  std::int64_t integer = 0;
};

const std::vector<OperationSyntax>& get_operation_table() {
  using Kind = OperationKind;
  static const std::vector<OperationSyntax> table = {
      {"get", Kind::Get, {"KEY", "FIELD"}, "Print a field"},
      {"set", Kind::Set, {"KEY", "FIELD", "VALUE"}, "Set a field"},
      {"increment", Kind::Increment, {"KEY", "FIELD", "AMOUNT"}, "Add to a field; print the sum"},
      {"add-to-field",
       Kind::AddToField,
       {"KEY", "FIELD", "AMOUNT"},
       "Add to a field; print nothing"},
      {"delete", Kind::DeleteField, {"KEY", "FIELD"}, "Delete a field"},
      {"append", Kind::Append, {"KEY", "FIELD", "VALUE", "CAPACITY"}, "Append to a capped list"},
      {"get-tail", Kind::GetListTail, {"KEY", "FIELD", "COUNT"}, "Print a list's last elements"},
      {"get-size", Kind::GetSize, {"KEY", "FIELD"}, "Print a field's byte or element count"},
      {"get-record", Kind::GetPrefix, {"KEY"}, "Print all fields of a record"},
      {"get-prefix", Kind::GetPrefix, {"KEY", "PREFIX"}, "Print the fields with a prefix"},
      {"count-prefix", Kind::CountPrefix, {"KEY", "PREFIX"}, "Count the fields with a prefix"},
      {"delete-record", Kind::DeleteRecord, {"KEY"}, "Delete a record"},
      {"set-expiry", Kind::ExpireAfter, {"KEY", "MILLISECONDS"}, "Set a record's time to live"},
      {"get-expiry", Kind::GetExpiry, {"KEY"}, "Print a record's deadline in Unix milliseconds"},
      {"get-time-to-live", Kind::GetTimeToLive, {"KEY"}, "Print the milliseconds until expiry"},
      {"clear-expiry", Kind::ExpireAt, {"KEY"}, "Remove a record's deadline"},
      {"get-field-range",
       Kind::GetFieldRange,
       {"KEY", "PREFIX", "RANGE"},
       "Print a page of the fields with a prefix"},
      {"get-range",
       Kind::GetRange,
       {"KEY", "FIELD", "RANGE"},
       "Print items of a list, set or sorted set"},
      {"count-range", Kind::CountRange, {"KEY", "FIELD", "RANGE"}, "Count items"},
      {"remove-range",
       Kind::RemoveRange,
       {"KEY", "FIELD", "RANGE"},
       "Remove items; print their number"},
      {"pop-range", Kind::PopRange, {"KEY", "FIELD", "RANGE"}, "Remove items and print them"},
      {"keep-range", Kind::KeepRange, {"KEY", "FIELD", "RANGE"}, "Remove all other items"},
      {"add-member", Kind::AddMember, {"KEY", "FIELD", "MEMBER"}, "Add a member to a set"},
      {"set-score",
       Kind::SetScore,
       {"KEY", "FIELD", "MEMBER", "SCORE"},
       "Set a score in a sorted set"},
      {"increment-score",
       Kind::SetScore,
       {"KEY", "FIELD", "MEMBER", "SCORE"},
       "Add to a score",
       ScoreFlags::increment},
      {"remove-member", Kind::RemoveMember, {"KEY", "FIELD", "MEMBER"}, "Remove a member"},
      {"get-member", Kind::GetMember, {"KEY", "FIELD", "MEMBER"}, "Print a member and its score"},
      {"get-rank",
       Kind::GetRank,
       {"KEY", "FIELD", "MEMBER"},
       "Print a member's rank from the lowest"},
      {"get-reverse-rank",
       Kind::GetRank,
       {"KEY", "FIELD", "MEMBER"},
       "Print a member's rank from the highest",
       static_cast<std::int64_t>(Direction::Descending)},
      {"push-front",
       Kind::PushFront,
       {"KEY", "FIELD", "VALUE", "CAPACITY"},
       "Prepend to a list; capacity 0 is unlimited"},
      {"push-back",
       Kind::PushBack,
       {"KEY", "FIELD", "VALUE", "CAPACITY"},
       "Append to a list; capacity 0 is unlimited"},
      {"set-element", Kind::SetElement, {"KEY", "FIELD", "INDEX", "VALUE"}, "Replace an element"},
      {"remove-elements",
       Kind::RemoveElements,
       {"KEY", "FIELD", "VALUE", "COUNT"},
       "Remove elements that equal a value"},
      {"set-next-sequence-number",
       Kind::SetNextSequenceNumber,
       {"KEY", "FIELD", "NUMBER"},
       "Set the number of a list's next push-back"},
      {"get-type", Kind::GetType, {"KEY", "FIELD"}, "Print a field's type"},
      {"require-type", Kind::RequireType, {"KEY", "FIELD", "TYPE"}},
      {"require-member", Kind::RequireMember, {"KEY", "FIELD", "MEMBER"}},
      {"require-no-member", Kind::RequireNoMember, {"KEY", "FIELD", "MEMBER"}},
      {"require-exists", Kind::RequireExists, {"KEY", "FIELD"}},
      {"require-absent", Kind::RequireAbsent, {"KEY", "FIELD"}},
      {"require-equal", Kind::RequireEqual, {"KEY", "FIELD", "VALUE"}},
      {"require-at-least", Kind::RequireAtLeast, {"KEY", "FIELD", "MINIMUM"}},
      {"require-at-most", Kind::RequireAtMost, {"KEY", "FIELD", "MAXIMUM"}},
      {"require-record", Kind::RequirePrefix, {"KEY"}},
      {"require-no-record", Kind::RequireNoPrefix, {"KEY"}},
  };
  return table;
}

struct DataArguments {
  ConnectionOptions connection;
  std::string consistency = "strong";
  std::uint32_t timeout_ms = 5000;
  std::optional<std::string> idempotency_key;
  std::int64_t idempotency_time_to_live_ms = default_idempotency_time_to_live.count();
  bool is_value_a_path = false;
  bool omit_newline = false;
  std::vector<std::string> words;  // Each operation's name, followed by its arguments.
};

// Adds the operation that starts at words[index] to request, and advances index past it.
Status parse_operation(const DataArguments& arguments, std::size_t& index, Request& request) {
  const auto& table = get_operation_table();
  const std::string& name = arguments.words[index++];
  const auto syntax = std::find_if(table.begin(), table.end(),
                                   [&](const OperationSyntax& row) { return row.name == name; });
  if (syntax == table.end()) {
    return make_error(ErrorCode::InvalidArgument, "unknown operation {}; see --help",
                      quote_bytes(name));
  }
  Operation operation{.kind = syntax->kind, .integer = syntax->integer};
  Result<std::string> value = std::string();
  for (const std::string& parameter : syntax->parameters) {
    if (index == arguments.words.size()) {
      return make_error(ErrorCode::InvalidArgument, "{} lacks its {}", name, parameter);
    }
    const std::string& word = arguments.words[index++];
    if (parameter == "KEY") {
      operation.key = word;
    } else if (parameter == "FIELD" || parameter == "PREFIX") {
      operation.field = word;
    } else if (parameter == value_parameter) {
      value = arguments.is_value_a_path ? read_file(word, max_value_bytes) : word;
      if (!value.is_ok()) {
        return value.get_status();
      }
      operation.value = *value;
    } else if (parameter == "MEMBER") {
      operation.value = word;
    } else if (parameter == "SCORE") {
      const Result<ScoreArgument> score = parse_score_argument(word);
      if (!score.is_ok()) {
        return score.get_status();
      }
      value = encode_score(score->score).append(operation.value);
      operation.value = *value;
      operation.integer |= score->flags;
    } else if (parameter == "RANGE") {
      const Result<Range> range = parse_range(word);
      if (!range.is_ok()) {
        return range.get_status();
      }
      value = encode_range(*range);
      operation.value = *value;
    } else if (parameter == "TYPE") {
      operation.integer = std::ranges::find(type_names, word) - type_names.begin();
      if (operation.integer == std::ssize(type_names)) {
        return make_error(ErrorCode::InvalidArgument, "TYPE of {} is {}, not one of {}", name,
                          quote_bytes(word), fmt::join(type_names, ", "));
      }
    } else if (const std::optional<std::int64_t> integer = parse_integer(word)) {
      operation.integer = *integer;
    } else {
      return make_error(ErrorCode::InvalidArgument, "{} of {} is {}, not a 64-bit decimal integer",
                        parameter, name, quote_bytes(word));
    }
  }
  request.add_operation(operation);
  return {};
}

// Keeps each name or element on one line and in one column.
std::string escape_separators(std::string_view bytes) {
  std::string text;
  for (const unsigned char byte : bytes) {
    const bool is_plain = byte >= ' ' && byte != '\\' && byte != 0x7f;
    text += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("\\x{:02x}", byte);
  }
  return text;
}

std::string format_result(OperationKind kind, const OperationResult& result) {
  using enum OperationKind;
  if (kind == SetScore) {
    return result.items.empty() ? "\n" : fmt::format("{}\n", result.items.front().score);
  }
  if (kind == GetType) {
    // A later release may have more types, which are printed as numbers.
    if (const auto index = static_cast<std::size_t>(result.get_integer().value_or(0));
        index < type_names.size()) {
      return fmt::format("{}\n", type_names[index]);
    }
  }
  const bool has_cursor = result.value && (kind == GetRange || kind == GetFieldRange);
  if (has_cursor) {
    print_diagnostic("tandemkv: more follows; add {} to the range\n", format_cursor(*result.value));
  } else if (result.value && kind != PopRange) {
    return *result.value + '\n';
  }
  std::string text;
  for (const CollectionItem& item : result.items) {
    text += escape_separators(item.value) + (item.sequence_number != 0
                                                 ? fmt::format("\t{}\n", item.sequence_number)
                                                 : fmt::format("\t{}\n", item.score));
  }
  for (const std::string& element : result.elements) {
    text += escape_separators(element) + '\n';
  }
  for (const Field& field : result.fields) {
    for (const std::string& value : field.is_list ? field.elements : std::vector{field.value}) {
      text += fmt::format("{}\t{}\n", escape_separators(field.name), escape_separators(value));
    }
  }
  return text;
}

void print_results(const DataArguments& arguments, const Request& request, const Reply& reply) {
  const std::vector<Operation> operations = request.get_operations();
  std::string output;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const OperationKind kind = operations[index].kind;
    const std::string text = format_result(kind, reply.results[index]);
    const bool is_absent =
        text.empty() && (kind == OperationKind::Get || kind == OperationKind::GetSize ||
                         kind == OperationKind::GetMember || kind == OperationKind::GetRank ||
                         kind == OperationKind::GetExpiry || kind == OperationKind::GetTimeToLive);
    if (is_absent && operations.size() == 1) {
      print_diagnostic("tandemkv: no such value\n");
      throw CLI::RuntimeError(absent_value_exit_status);
    }
    output += is_absent ? "\n" : text;
  }
  const std::size_t size = output.size() - (arguments.omit_newline && !output.empty() ? 1 : 0);
  std::fwrite(output.data(), 1, size, stdout);  // set_action reports an error.
}

Status run_operations(const DataArguments& arguments) {
  Request request(arguments.consistency == "causal" ? Consistency::Causal : Consistency::Strong);
  for (std::size_t index = 0; index < arguments.words.size();) {
    if (Status status = parse_operation(arguments, index, request); !status.is_ok()) {
      return status;
    }
  }
  if (arguments.idempotency_key) {
    request.set_idempotency_key(*arguments.idempotency_key,
                                std::chrono::milliseconds(arguments.idempotency_time_to_live_ms));
  }
  Result<Client> client =
      Client::open_cluster(arguments.connection.config_path,
                           {.use_io_thread = false,
                            .default_timeout = std::chrono::milliseconds(arguments.timeout_ms),
                            .credentials_directory = arguments.connection.credentials_directory});
  if (!client.is_ok()) {
    return client.get_status();
  }
  Session session = client->open_session();
  const Reply reply = session.execute_request(request);
  if (reply.is_repeat) {
    print_diagnostic("tandemkv: this is a repeat; the outcome is that of the first request\n");
  }
  if (!reply.is_ok()) {
    return reply.status;
  }
  // The session ends here, so this is its only chance to learn that a causal write was lost.
  if (const Status flush = session.flush_writes().status; !flush.is_ok()) {
    return make_error(flush.code == ErrorCode::RolledBack ? flush.code : ErrorCode::Indeterminate,
                      "the causal write was executed but not confirmed: {}", flush.message);
  }
  print_results(arguments, request, reply);
  return {};
}

CLI::App* add_data_command(CLI::App& program, const std::string& name,
                           const std::string& description, DataArguments& arguments) {
  CLI::App* command = program.add_subcommand(name, description)->group("Data commands");
  add_connection_options(*command, arguments.connection);
  command->add_option("--consistency", arguments.consistency)
      ->check(CLI::IsMember({"causal", "strong"}))
      ->capture_default_str();
  command->add_option("--timeout-ms", arguments.timeout_ms)
      ->check(CLI::Range(1, 3600000))
      ->capture_default_str();
  command->add_flag("--no-newline", arguments.omit_newline, "Omit the output's last newline");
  return command;
}

void add_value_file_flag(CLI::App& command, DataArguments& arguments) {
  command.add_flag("--from-file", arguments.is_value_a_path,
                   "VALUE is the path of a file with the value, such as /dev/stdin");
}

void add_idempotency_options(CLI::App& command, DataArguments& arguments) {
  // Bound directly, an empty argument, as from an unset shell variable, would mean "no key".
  CLI::Option* key_option = command.add_option_function<std::string>(
      "--idempotency-key",
      [&arguments](const std::string& key) { arguments.idempotency_key = key; },
      "Apply at most once; a repeat with this key gets the first outcome");
  command
      .add_option("--idempotency-ttl-ms", arguments.idempotency_time_to_live_ms,
                  "Time to live of the idempotency key")
      ->needs(key_option)
      ->capture_default_str();
}

void add_data_commands(CLI::App& program) {
  std::string usage = "Operations:";
  for (const OperationSyntax& syntax : get_operation_table()) {
    usage += fmt::format("\n  {} {}", syntax.name, fmt::join(syntax.parameters, " "));
    if (syntax.description.empty()) {
      continue;
    }
    const auto arguments = std::make_shared<DataArguments>();
    CLI::App* command = add_data_command(program, syntax.name, syntax.description, *arguments);
    if (Operation{syntax.kind}.is_mutation()) {
      add_idempotency_options(*command, *arguments);
    }
    arguments->words.resize(1 + syntax.parameters.size());
    arguments->words[0] = syntax.name;
    for (std::size_t index = 0; index < syntax.parameters.size(); ++index) {
      command->add_option(syntax.parameters[index], arguments->words[index + 1])->required();
      if (syntax.parameters[index] == value_parameter) {
        add_value_file_flag(*command, *arguments);
      }
    }
    set_action(*command, [arguments] { return run_operations(*arguments); });
  }

  // The words are extras, because CLI11 would split a list argument of the form "[a,b]".
  const auto arguments = std::make_shared<DataArguments>();
  CLI::App* command = add_data_command(
      program, "execute", "Run conditions, writes and reads as one atomic request", *arguments);
  add_value_file_flag(*command, *arguments);
  add_idempotency_options(*command, *arguments);
  command->prefix_command()->footer("The operations follow all options. " + usage);
  set_action(*command, [arguments, command] {
    arguments->words = command->remaining();
    return run_operations(*arguments);
  });
}

const CommandFamily data_family(add_data_commands);

}  // namespace
}  // namespace tandemkv
