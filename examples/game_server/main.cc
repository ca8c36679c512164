// A game server that reads one player command per line from stdin and writes one reply per line.
// examples/README.md lists the commands.

#include <exception>
#include <iostream>
#include <map>
#include <sstream>
#include <string>

#include "player.h"
#include "tandemkv/client.h"

namespace game {
namespace {

using tandemkv::ErrorCode;
using tandemkv::Status;

std::string format_status(const Status& status) {
  return status.is_ok() ? "ok" : std::string(get_error_name(status.code)) + ": " + status.message;
}

std::string format_record(const tandemkv::Reply& reply) {
  std::string text = format_status(reply.status);
  for (const tandemkv::OperationResult& result : reply.results) {
    for (const tandemkv::Field& field : result.fields) {
      text += " " + field.name + "=" + field.value;
      for (const std::string& element : field.elements) {
        text += "[" + element + "]";
      }
    }
  }
  return text;
}

// Reads the remaining words into arguments. Returns false unless their number and types match.
bool read_arguments(std::istream& words, auto&... arguments) {
  std::string extra_word;
  return (words >> ... >> arguments) && !(words >> extra_word);
}

std::string run_action(Player& player, const std::string& action, std::istream& words) {
  std::string name;
  std::string text;
  std::int64_t amount = 0;
  if (action == "show" && read_arguments(words)) {
    return format_record(player.read_state());
  }
  if (action == "read" && read_arguments(words, name)) {
    return format_record(player.read_messages(name));
  }
  Status status{ErrorCode::InvalidArgument, "unknown action or wrong arguments"};
  if (action == "move" && read_arguments(words, text)) {
    status = player.set_position(text);
  } else if (action == "say" && std::getline(words >> name >> std::ws, text)) {
    status = player.send_message(name, text);
  } else if (action == "buy" && read_arguments(words, name)) {
    status = player.buy_item(name);
  } else if (action == "offer" && read_arguments(words, name, amount) && amount > 0) {
    status = player.offer_item(name, amount);
  } else if (action == "trade" && read_arguments(words, name, text, amount) && amount > 0) {
    status = player.accept_offer(name, text, amount);
  } else if (action == "auction" && read_arguments(words, name, text)) {
    status = player.open_auction(name, text);
  } else if (action == "bid" && read_arguments(words, name, amount) && amount > 0) {
    status = player.place_bid(name, amount);
  } else if (action == "close" && read_arguments(words, name)) {
    status = player.close_auction(name);
  } else if (action == "settle" && read_arguments(words, name)) {
    status = player.settle_bids(name);
  }
  return format_status(status);
}

std::string run_line(tandemkv::Client& client, std::map<std::string, Player>& players,
                     const std::string& line) {
  std::istringstream words(line);
  std::string name;
  std::string action;
  // A brace in a name would move the login lock to another shard than the player's record.
  if (!(words >> name >> action) || name.find_first_of("{}") != std::string::npos) {
    return format_status({ErrorCode::InvalidArgument, "expected PLAYER ACTION, without braces"});
  }
  if (action == "order") {
    std::string order_id;
    std::string item;
    return read_arguments(words, order_id, item)
               ? format_record(Player(client, name).fulfill_order(order_id, item))
               : format_status({ErrorCode::InvalidArgument, "expected PLAYER order ID ITEM"});
  }
  const auto entry = players.find(name);
  if (entry == players.end()) {
    Player player(client, name);
    const Status status = action == "login"
                              ? player.log_in()
                              : Status{ErrorCode::InvalidArgument, "the player is not logged in"};
    if (status.is_ok()) {
      players.emplace(name, std::move(player));
    }
    return format_status(status);
  }
  const Status status = action == "logout" ? entry->second.log_out() : entry->second.renew_login();
  if (status.is_ok() && action != "logout") {
    return run_action(entry->second, action, words);
  }
  // ConditionFailed means that another server has logged the player in.
  if (status.is_ok() || status.code == ErrorCode::ConditionFailed) {
    players.erase(entry);
  }
  return format_status(status);
}

int run_server(const std::string& config_path) {
  tandemkv::Result<tandemkv::Client> client = tandemkv::Client::open_cluster(config_path);
  if (!client.is_ok()) {
    std::cerr << format_status(client.get_status()) << '\n';
    return 1;
  }
  std::map<std::string, Player> players;
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << run_line(*client, players, line) << std::endl;
  }
  int exit_status = 0;
  for (auto& [name, player] : players) {
    if (const Status status = player.log_out(); !status.is_ok()) {
      std::cerr << "cannot log out " << name << ": " << format_status(status) << '\n';
      exit_status = 1;
    }
  }
  return exit_status;
}

}  // namespace
}  // namespace game

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) {
    std::cerr << "usage: game-server CLUSTER_CONFIG\n";
    return 2;
  }
  return game::run_server(arguments[1]);
} catch (const std::exception& error) {
  std::cerr << "game-server: " << error.what() << '\n';
  return 1;
}
