// SCRIPT LOAD stores a script in the cluster, so that every gateway finds it. EVAL only caches it.

#include <absl/strings/ascii.h>

#include "common/keys.h"
#include "gateway/command_table.h"
#include "gateway/record_layout.h"
#include "gateway/script_cache.h"
#include "gateway/script_pool.h"

namespace tandemkv::gateway {
namespace {

std::string get_script_record() { return std::string(gateway_record_prefix) + "scripts"; }

Task<std::optional<std::string>> find_source(ProcedureContext& context, std::string sha1) {
  absl::AsciiStrToLower(&sha1);
  ScriptCache& cache = context.environment.script_cache;
  if (const std::string* source = cache.find_source(sha1)) {
    co_return *source;
  }
  Request request;
  request.get_field(get_script_record(), sha1.substr(0, max_field_bytes));
  const Reply reply = co_await context.require_success(std::move(request));
  if (reply.results[0].value) {
    cache.add_source(sha1, *reply.results[0].value);
  }
  co_return reply.results[0].value;
}

Task<std::string> require_source(ProcedureContext& context, const std::string& sha1) {
  std::optional<std::string> source = co_await find_source(context, sha1);
  if (!source) {
    throw CommandError{"NOSCRIPT No matching script. Please use EVAL.", /*is_final=*/false};
  }
  co_return std::move(*source);
}

template <bool has_source>
Task<Words> make_script_message(ProcedureContext& context, const Words& arguments,
                                const std::string& sha1, bool is_resp3) {
  Words message = arguments;
  if (has_source) {
    message[0] = std::move(message[1]);
  } else {
    message[0] = co_await require_source(context, sha1);
  }
  message[1] = is_resp3 ? "3" : "2";
  co_return message;
}

template <bool has_source, bool is_read_only>
Task<> run_eval(Transaction& transaction, const Words& arguments, RespWriter& writer,
                const std::string& sha1, int database) {
  const Environment& environment = transaction.context.environment;
  if (has_source) {
    environment.script_cache.add_source(sha1, arguments[1]);
  } else if (environment.script_cache.find_source(sha1) == nullptr) {
    co_await require_source(transaction.context, sha1);  // It fills the cache without a worker.
  }
  const std::function<Task<Words>()> make_message = [&] {
    return make_script_message<has_source>(transaction.context, arguments, sha1, writer.is_resp3());
  };
  const std::string reply = co_await environment.script_pool.run_script(transaction, make_message,
                                                                        is_read_only, database);
  // A client cannot tell a returned error from a raised one, so neither has an effect.
  if (reply.starts_with('-')) {
    throw CommandError{parse_resp_value(reply).text};
  }
  writer.write_encoded(reply);
}

template <bool has_source, bool is_read_only>
void translate_eval(Command& command) {
  const std::int64_t key_count = command.parse_integer_argument(command.arguments[2]);
  const Arguments words = command.arguments.subspan(3);
  if (key_count < 0) {
    command.set_error("ERR Number of keys can't be negative");
  } else if (key_count > std::ssize(words)) {
    command.set_error("ERR Number of keys can't be greater than number of args");
  } else {
    Procedure& procedure = add_procedure(command);
    const std::string sha1 =
        has_source ? compute_sha1(command.arguments[1]) : std::string(command.arguments[1]);
    const int database = command.state.database;
    procedure.body = [=](Transaction& transaction, const Words& arguments, RespWriter& writer) {
      return run_eval<has_source, is_read_only>(transaction, arguments, writer, sha1, database);
    };
    for (const std::string_view key : words.first(is_read_only ? 0 : key_count)) {
      procedure.keys.emplace_back(command.get_record_key(key));
    }
    procedure.fingerprint =
        compute_script_fingerprint(sha1, database, command.arguments.subspan(2));
  }
}

// It needs no idempotency key, since the hash determines the stored value.
Task<> load_script(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  ProcedureContext& context = transaction.context;
  const std::string& source = arguments[2];
  const std::string sha1 = compute_sha1(source);
  const std::function<Task<Words>()> make_message = [&]() -> Task<Words> {
    Words message{source};
    co_return message;
  };
  co_await context.environment.script_pool.run_script(transaction, make_message, true);
  if (!context.state.is_read_only) {
    Request request;
    request.set_field(get_script_record(), sha1, source);
    co_await context.require_success(std::move(request));
  }
  context.environment.script_cache.add_source(sha1, source);
  writer.write_bulk(sha1);
}

Task<> test_scripts(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  writer.write_array_header(arguments.size() - 2);
  for (const std::string& sha1 : std::span(arguments).subspan(2)) {
    const std::optional<std::string> source = co_await find_source(transaction.context, sha1);
    writer.write_integer(source ? 1 : 0);
  }
}

Task<> flush_scripts(Transaction& transaction, const Words& /*arguments*/, RespWriter& writer) {
  const std::string record = get_script_record();
  co_await transaction.run_command("del", record);
  transaction.context.environment.script_cache.clear_sources();
  writer.write_status("OK");
}

void translate_script(Command& command) {
  const Arguments arguments = command.arguments;
  if (arguments.size() == 3 && is_keyword(arguments[1], "load")) {
    add_procedure(command).body = load_script;
  } else if (arguments.size() >= 3 && is_keyword(arguments[1], "exists")) {
    add_procedure(command).body = test_scripts;
  } else if (arguments.size() <= 3 && is_keyword(arguments[1], "flush")) {
    translate_write_procedure<flush_scripts, 0>(command);
  } else if (arguments.size() == 2 && is_keyword(arguments[1], "kill")) {
    command.set_error("NOTBUSY No script blocks the gateway; each ends at --script-timeout-ms");
  } else {
    command.set_error("ERR expected SCRIPT LOAD script | EXISTS sha1... | FLUSH [mode] | KILL");
  }
}

}  // namespace

CommandDefinitions get_script_commands() {
  using enum CommandKind;
  return {
      {"eval", -3, Script, {}, translate_eval<true, false>},
      {"evalsha", -3, Script, {}, translate_eval<false, false>},
      {"eval_ro", -3, Script, {}, translate_eval<true, true>},
      {"evalsha_ro", -3, Script, {}, translate_eval<false, true>},
      {"script", -2, Script, {}, translate_script},
  };
}

}  // namespace tandemkv::gateway
