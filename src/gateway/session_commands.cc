// The consistency and the session of a connection.

#include <utility>

#include "client/client_core.h"
#include "client/session_token.h"
#include "common/keys.h"
#include "gateway/command_table.h"
#include "gateway/fence_rounds.h"

namespace tandemkv::gateway {
namespace {

void translate_consistency(Command& command) {
  Consistency& consistency = command.state.default_consistency;
  if (command.arguments.size() == 1) {
    command.get_writer().write_bulk(consistency == Consistency::Causal ? "causal" : "strong");
  } else if (const auto level = parse_consistency(command.arguments[1]);
             level && command.arguments.size() == 2) {
    consistency = *level;
    command.reply_ok();
  } else {
    command.set_error("ERR expected CONSISTENCY [CAUSAL | STRONG]");
  }
}

// translate_command removes one prefix that precedes a command.
void reject_prefix(Command& command) {
  command.set_error("ERR a command takes only one CAUSAL or STRONG prefix");
}

// No other connection, of any gateway process, has the same id.
std::string get_session_id(const Command& command) {
  return fmt::format("{}-{}", command.environment.run_id, command.state.id);
}

void translate_import(Command& command, std::string_view text) {
  ClientCore& client = command.environment.client;
  const Result<SessionToken> token = decode_session_token(
      text,
      std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()));
  if (const Status status = token.is_ok() ? client.check_token(*token) : token.get_status();
      !status.is_ok()) {
    command.set_error("ERR " + status.message);
    return;
  }
  client.raise_epoch(token->epoch);
  command.plan.imported_token = *token;
  command.plan.action = Plan::Action::FlushSession;
  command.plan.format_reply = [](Results /*results*/, RespWriter& writer) {
    writer.write_status("OK");
  };
}

// Directly after SESSION REQUIRE, the client has shown that it has used only this connection, whose
// writes the gateway knows.
void plan_flush(Command& command, std::uint64_t fence_round) {
  command.plan.action = Plan::Action::FlushSession;
  command.plan.fence_round = command.follows_session_require ? 0 : fence_round;
}

// The client may have got its error just now, on another connection of its pool.
void plan_global_flush(Command& command) {
  plan_flush(command, command.environment.fence_rounds.get_next_round());
}

// E4: the client may have used another gateway, which has seen a later election of any shard. The
// reply to a fence carries the epoch of its shard's present leader.
void translate_export(Command& command) {
  plan_global_flush(command);
  command.plan.format_reply = [&client = command.environment.client](Results /*results*/,
                                                                     RespWriter& writer) {
    writer.write_bulk(encode_session_token(client.make_token()));
  };
}

void translate_session(Command& command) {
  const Arguments arguments = command.arguments;
  if (arguments.size() == 3 && is_keyword(arguments[1], "require")) {
    command.state.is_session_required = arguments[2] == get_session_id(command);
    if (!command.state.is_session_required) {
      command.set_error(
          fmt::format("UNCONFIRMED this connection is not session {}, whose unanswered commands "
                      "may have been applied",
                      quote_bytes(arguments[2])));
    }
    command.reply_ok();
  } else if (command.state.transaction) {
    command.set_error(standalone_error);
  } else if (arguments.size() == 2 && is_keyword(arguments[1], "id")) {
    command.get_writer().write_bulk(get_session_id(command));
  } else if (arguments.size() == 2 && is_keyword(arguments[1], "flush")) {
    plan_global_flush(command);
    command.reply_ok();
  } else if (arguments.size() == 2 && is_keyword(arguments[1], "export")) {
    translate_export(command);
  } else if (arguments.size() == 3 && is_keyword(arguments[1], "import")) {
    translate_import(command, arguments[2]);
  } else {
    command.set_error("ERR expected SESSION FLUSH | EXPORT | IMPORT token | ID | REQUIRE id");
  }
}

// Replies with the follower count of a majority, whatever the arguments ask for. As in Redis it
// concerns one connection, and programs send it after each write. So one round suffices, for the
// connections that this one may have replaced.
void translate_wait(Command& command) {
  command.parse_integer_argument(command.arguments[1]);
  command.parse_integer_argument(command.arguments[2]);
  plan_flush(command, command.state.first_fence_round);
  command.get_writer().write_integer(command.environment.config.replica_count / 2);
}

}  // namespace

CommandDefinitions get_session_commands() {
  using enum CommandKind;
  return {
      {"causal", -2, Local, {}, reject_prefix},
      {"strong", -2, Local, {}, reject_prefix},
      {"consistency", -1, Standalone, {}, translate_consistency},
      {"session", -2, Local, {}, translate_session},
      {"wait", 3, Standalone, {}, translate_wait},
  };
}

}  // namespace tandemkv::gateway
