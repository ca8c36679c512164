// The commands that stock clients send to set up and inspect a connection.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "common/keys.h"
#include "gateway/command_table.h"
#include "gateway/database_prefix.h"
#include "gateway/glob_pattern.h"
#include "gateway/transaction.h"
#include "gateway/waiting_pops.h"

namespace tandemkv::gateway {
namespace {

// The Redis version whose replies the gateway follows. Clients enable features by it.
constexpr std::string_view redis_version = "7.0.0";

void set_connection_name(Command& command, std::string_view name) {
  constexpr std::size_t max_name_bytes = 256;
  if (name.size() > max_name_bytes || std::any_of(name.begin(), name.end(), [](char character) {
        return character < '!' || character > '~';
      })) {
    command.set_error(
        fmt::format("ERR a client name must be at most {} printable characters without spaces",
                    max_name_bytes));
  } else {
    command.state.name = name;
  }
}

void reject_password(Command& command) {
  command.set_error("ERR the gateway has no passwords; it authenticates by TLS client certificate");
}

void reject_subcommand(Command& command) {
  command.set_error(fmt::format("ERR unknown subcommand or wrong number of arguments for {} {}",
                                quote_bytes(command.arguments[0]),
                                quote_bytes(command.arguments[1])));
}

void translate_hello(Command& command) {
  const Arguments arguments = command.arguments;
  if (arguments.size() > 1 && arguments[1] != "2" && arguments[1] != "3") {
    command.set_error("NOPROTO unsupported protocol version");
  } else if (arguments.size() == 4 && is_keyword(arguments[2], "setname")) {
    set_connection_name(command, arguments[3]);
  } else if (arguments.size() > 2 && is_keyword(arguments[2], "auth")) {
    reject_password(command);
  } else if (arguments.size() > 2) {
    command.set_error(syntax_error);
  }
  if (arguments.size() > 1 && command.get_error().empty()) {
    command.state.protocol = arguments[1] == "3" ? Protocol::Resp3 : Protocol::Resp2;
  }
  RespWriter writer = command.get_writer();
  const auto write_text = [&](std::string_view name, std::string_view value) {
    writer.write_bulk(name);
    writer.write_bulk(value);
  };
  constexpr std::size_t entry_count = 7;
  writer.write_map_header(entry_count);
  write_text("server", "tandemkv");
  write_text("version", redis_version);
  writer.write_bulk("proto");
  writer.write_integer(to_integer(command.state.protocol));
  writer.write_bulk("id");
  writer.write_integer(static_cast<std::int64_t>(command.state.id));
  write_text("mode", "standalone");
  write_text("role", "master");
  writer.write_bulk("modules");
  writer.write_array_header(0);
}

void translate_ping(Command& command) {
  if (command.state.is_resp2_subscriber() && command.arguments.size() <= 2) {
    command.get_writer().write_bulk_array(std::array<std::string_view, 2>{
        "pong", command.arguments.size() == 2 ? command.arguments[1] : ""});
  } else if (command.arguments.size() == 1) {
    command.get_writer().write_status("PONG");
  } else if (command.arguments.size() == 2) {
    command.get_writer().write_bulk(command.arguments[1]);
  } else {
    command.set_arity_error();
  }
}

void write_unix_time(ClusterTime::UnixTime time, RespWriter writer) {
  writer.write_bulk_array(std::array{std::to_string(time.count() / std::micro::den),
                                     std::to_string(time.count() % std::micro::den)});
}

Task<> write_cluster_time(Transaction& transaction, const Words& /*arguments*/,
                          RespWriter& writer) {
  const ClusterTime::UnixTime time = co_await transaction.read_time();
  write_unix_time(time, writer);
}

void translate_time(Command& command) {
  if (command.select_legacy_form()) {  // That release did not store this reply.
    write_unix_time(
        std::chrono::floor<ClusterTime::UnixTime>(command.environment.clock.get_wall_time()),
        command.get_writer());
  } else {
    add_procedure(command).body = write_cluster_time;
  }
}

void translate_quit(Command& command) {
  command.plan.action = Plan::Action::Close;
  command.reply_ok();
}

void translate_select(Command& command) {
  const std::int64_t database = command.parse_integer_argument(command.arguments[1]);
  if (database < 0 || database >= database_count) {
    command.set_error("ERR DB index is out of range");
  } else if (command.get_error().empty()) {
    command.state.database = static_cast<int>(database);
  }
  command.reply_ok();
}

void translate_client(Command& command) {
  const auto is_subcommand = [&](std::string_view name, std::size_t argument_count) {
    return command.arguments.size() == argument_count && is_keyword(command.arguments[1], name);
  };
  if (is_subcommand("setname", 3)) {
    set_connection_name(command, command.arguments[2]);
    command.reply_ok();
  } else if (is_subcommand("getname", 2) && command.state.name.empty()) {
    command.get_writer().write_null();
  } else if (is_subcommand("getname", 2)) {
    command.get_writer().write_bulk(command.state.name);
  } else if (is_subcommand("id", 2)) {
    command.get_writer().write_integer(static_cast<std::int64_t>(command.state.id));
  } else if (is_subcommand("setinfo", 4)) {
    command.reply_ok();
  } else {
    reject_subcommand(command);
  }
}

// Returns all sections, whichever the arguments name.
void translate_info(Command& command) {
  const Environment& environment = command.environment;
  command.get_writer().write_bulk(fmt::format(
      "# Server\r\nredis_version:{}\r\nredis_mode:standalone\r\nserver_name:tandemkv\r\n"
      "run_id:{}\r\ntcp_port:{}\r\nshard_count:{}\r\nreplica_count:{}\r\n\r\n"
      "# Clients\r\nconnected_clients:{}\r\nblocked_clients:{}\r\n\r\n"
      "# Persistence\r\nloading:0\r\n\r\n"
      "# Replication\r\nrole:master\r\n\r\n"
      "# Cluster\r\ncluster_enabled:0\r\n",
      redis_version, environment.run_id, environment.port, environment.get_data_shard_count(),
      environment.config.replica_count, environment.connection_count,
      environment.waiting_pops.get_blocked_count()));
}

void translate_config(Command& command) {
  using Parameter = std::pair<std::string_view, std::string_view>;
  const std::string databases = std::to_string(database_count);
  const std::array parameters{Parameter{"save", ""},
                              Parameter{"appendonly", "yes"},
                              Parameter{"databases", databases},
                              Parameter{"timeout", "0"},
                              Parameter{"maxmemory-policy", "noeviction"},
                              Parameter{"replica-read-only", "yes"},
                              Parameter{"slave-read-only", "yes"}};
  const Arguments names = command.arguments.subspan(2);
  if (names.empty() || !is_keyword(command.arguments[1], "get")) {
    reject_subcommand(command);
  }
  std::vector<Field> matches;
  for (const Parameter& parameter : parameters) {
    if (std::any_of(names.begin(), names.end(), [&](std::string_view name) {
          return matches_glob(absl::AsciiStrToLower(std::string(name)), parameter.first);
        })) {
      matches.push_back({std::string(parameter.first), false, std::string(parameter.second)});
    }
  }
  RespWriter writer = command.get_writer();
  write_field_map(matches, writer);
}

void write_definition(const CommandDefinition& definition, RespWriter& writer) {
  constexpr std::size_t element_count = 10;
  writer.write_array_header(element_count);
  writer.write_bulk(definition.name);
  writer.write_integer(definition.arity);
  writer.write_array_header(1);
  if (definition.kind == CommandKind::Read) {
    writer.write_status("readonly");
  } else if (definition.kind == CommandKind::Standalone) {
    writer.write_status("no_multi");
  } else {
    writer.write_status(definition.kind == CommandKind::Write ? "write" : "fast");
  }
  writer.write_integer(definition.keys.first);
  writer.write_integer(definition.keys.last);
  writer.write_integer(definition.keys.step);
  // ACL categories, tips, key specifications and subcommands are empty.
  writer.write_encoded("*0\r\n*0\r\n*0\r\n*0\r\n");
}

void translate_command_info(Command& command) {
  const Arguments arguments = command.arguments;
  const std::span<const CommandDefinition> table = get_command_table();
  RespWriter writer = command.get_writer();
  if (arguments.size() == 1) {
    writer.write_array_header(table.size());
    for (const CommandDefinition& definition : table) {
      write_definition(definition, writer);
    }
  } else if (arguments.size() == 2 && is_keyword(arguments[1], "count")) {
    writer.write_integer(std::ssize(table));
  } else if (arguments.size() == 2 && is_keyword(arguments[1], "list")) {
    writer.write_array_header(table.size());
    for (const CommandDefinition& definition : table) {
      writer.write_bulk(definition.name);
    }
  } else if (arguments.size() > 2 && is_keyword(arguments[1], "info")) {
    writer.write_array_header(arguments.size() - 2);
    for (const std::string_view name : arguments.subspan(2)) {
      if (const CommandDefinition* definition = find_command(name)) {
        write_definition(*definition, writer);
      } else {
        writer.write_null();
      }
    }
  } else {
    reject_subcommand(command);
  }
}

}  // namespace

CommandDefinitions get_server_commands() {
  using enum CommandKind;
  return {
      {"hello", -1, Standalone, {}, translate_hello},
      {"auth", -2, Standalone, {}, reject_password},
      {"ping", -1, Local, {}, translate_ping},
      {"echo", 2, Local, {}, translate_ping},
      {"time", 1, Read, {}, translate_time},
      {"quit", -1, TransactionControl, {}, translate_quit},
      {"select", 2, Local, {}, translate_select},
      {"client", -2, Standalone, {}, translate_client},
      {"info", -1, Local, {}, translate_info},
      {"config", -2, Local, {}, translate_config},
      {"command", -1, Local, {}, translate_command_info},
  };
}

}  // namespace tandemkv::gateway
