#include <cstdio>
#include <memory>

#include "cli/change_json.h"
#include "cli/command.h"
#include "common/file_error.h"
#include "tandemkv/client.h"

namespace tandemkv {
namespace {

struct SubscribeArguments {
  ConnectionOptions connection;
  std::vector<std::string> keys;
  std::uint64_t max_change_count = UINT64_MAX;
};

Status run_subscribe(const SubscribeArguments& arguments) {
  Result<Client> client =
      Client::open_cluster(arguments.connection.config_path,
                           {.use_io_thread = false,
                            .credentials_directory = arguments.connection.credentials_directory});
  if (!client.is_ok()) {
    return client.get_status();
  }
  Status status;
  std::uint64_t remaining_count = arguments.max_change_count;
  const auto print_notification = [&](const Notification& notification) {
    if (!status.is_ok() || remaining_count == 0) {
      return;
    }
    remaining_count -= notification.kind == NotificationKind::Changed ? 1 : 0;
    status = notification.status;
    if (status.is_ok() && (std::fputs(format_notification(notification).c_str(), stdout) < 0 ||
                           std::fflush(stdout) != 0)) {
      status = make_file_error("cannot write to", "standard output");
    }
  };
  std::vector<Subscription> subscriptions;
  subscriptions.reserve(arguments.keys.size());
  for (const std::string& key : arguments.keys) {
    subscriptions.push_back(client->subscribe_key(key, print_notification));
  }
  while (status.is_ok() && remaining_count > 0) {
    client->poll_events(std::chrono::seconds(1));
  }
  return status;
}

void add_subscribe_command(CLI::App& program) {
  auto arguments = std::make_shared<SubscribeArguments>();
  CLI::App& command =
      *program.add_subcommand("subscribe", "Print the changes of records as they commit");
  add_connection_options(command, arguments->connection);
  command.add_option("key", arguments->keys, "Keys of the records")->required();
  command.add_option("--count", arguments->max_change_count, "Exit after this many writes")
      ->check(CLI::PositiveNumber);
  set_action(command, [arguments] { return run_subscribe(*arguments); });
}

const CommandFamily subscribe_family(add_subscribe_command);

}  // namespace
}  // namespace tandemkv
