#include "server/local_cluster.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <random>
#include <thread>
#include <tuple>

#include "cluster/admin/cluster_creator.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/config_file.h"
#include "common/files.h"
#include "common/keys.h"
#include "common/shard_table.h"
#include "net/socket.h"
#include "server/data_directory.h"
#include "tandemkv/client.h"

namespace tandemkv {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr std::chrono::seconds recovery_timeout{120};
constexpr std::chrono::milliseconds exit_timeout{15000};
constexpr std::chrono::milliseconds probe_timeout{5000};
constexpr std::chrono::milliseconds retry_delay{20};

bool wait_for_event(const FileDescriptor& file, short events, std::chrono::milliseconds timeout) {
  pollfd request{file.get_number(), events, 0};
  return ::poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

// A killed process keeps its lock and its listener until the kernel has freed its memory. Only a
// running one accepts a connection, and closes it without a reset when its input ends.
bool is_accepting_connections(const std::string& address) {
  const Result<Endpoint> endpoint = resolve_endpoint(address);
  const Result<FileDescriptor> socket =
      endpoint.is_ok() ? start_connecting(*endpoint) : endpoint.get_status();
  char byte = 0;
  return socket.is_ok() && wait_for_event(*socket, POLLOUT, probe_timeout) &&
         ::shutdown(socket->get_number(), SHUT_WR) == 0 &&
         wait_for_event(*socket, POLLIN, probe_timeout) &&
         ::recv(socket->get_number(), &byte, 1, 0) >= 0;
}

// Unlike kill, this cannot reach a later process with the same pid.
void signal_process(const FileDescriptor& process, int signal_number) {
  ::syscall(SYS_pidfd_send_signal, process.get_number(), signal_number, nullptr, 0);
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line;
  }
  return last_line;
}

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& directory, ClusterConfig config,
                           std::vector<std::string> server_command,
                           std::optional<unsigned> first_loop_core)
    : directory_(std::filesystem::absolute(directory)),
      config_(std::move(config)),
      server_command_(std::move(server_command)),
      first_loop_core_(first_loop_core) {}

std::filesystem::path LocalCluster::get_node_directory(NodeId node) const {
  return directory_ / fmt::format("node-{}", node);
}

std::optional<pid_t> LocalCluster::find_process(NodeId node) const {
  return find_lock_holder(get_node_directory(node) / "data");
}

std::vector<NodeId> LocalCluster::get_node_ids() const {
  std::vector<NodeId> ids;
  for (const NodeConfig& node : config_.nodes) {
    ids.push_back(node.id);
  }
  return ids;
}

Result<pid_t> LocalCluster::spawn_node(NodeId node) const {
  const std::filesystem::path node_directory = get_node_directory(node);
  std::filesystem::create_directories(node_directory);
  std::vector<std::string> arguments = server_command_;
  arguments.insert(arguments.end(),
                   {"--config", get_config_path(directory_), "--node-id", fmt::format("{}", node),
                    "--data-directory", node_directory / "data"});
  if (first_loop_core_) {
    arguments.push_back(fmt::format("--loop-core={}", *first_loop_core_ + to_integer(node) - 1));
  }
  std::vector<char*> pointers(arguments.size() + 1);
  std::transform(arguments.begin(), arguments.end(), pointers.begin(),
                 [](std::string& argument) { return argument.data(); });

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, (node_directory / "log").c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0644);
  ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t process = 0;
  errno = ::posix_spawn(&process, pointers[0], &actions, &attributes, pointers.data(), environ);
  const Status status = errno == 0 ? Status() : make_file_error("cannot run", arguments[0]);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  return status.is_ok() ? Result<pid_t>(process) : status;
}

Status LocalCluster::wait_until_accepting(const NodeConfig& node,
                                          std::optional<pid_t> child) const {
  const std::filesystem::path node_directory = get_node_directory(node.id);
  for (const auto deadline = SteadyClock::now() + recovery_timeout; SteadyClock::now() < deadline;
       std::this_thread::sleep_for(retry_delay)) {
    if (child && ::waitpid(*child, nullptr, WNOHANG) != 0) {
      return make_error(ErrorCode::Unavailable, "node {} exited; the last line of {} is: {}",
                        node.id, (node_directory / "log").native(),
                        read_last_line(node_directory / "log"));
    }
    if (const std::optional<pid_t> process = find_process(node.id)) {
      if (is_accepting_connections(node.address)) {
        return replace_file(node_directory / "pid", fmt::format("{}\n", *process));
      }
    } else if (!child) {
      return start_nodes({node.id});  // The process that held the lock was exiting.
    }
  }
  return make_error(ErrorCode::Unavailable,
                    "node {} accepts no connection on {} after {} s; see {}", node.id, node.address,
                    recovery_timeout.count(), (node_directory / "log").native());
}

Status LocalCluster::start_nodes(const std::vector<NodeId>& nodes) const {
  std::map<NodeId, std::optional<pid_t>> children;
  for (const NodeId node : nodes) {
    if (children[node] = std::nullopt; !find_process(node)) {
      const Result<pid_t> child = spawn_node(node);
      if (!child.is_ok()) {
        return child.get_status();
      }
      children[node] = *child;
    }
  }
  // Waits for the others after a failure too, so that stop_nodes finds all of them.
  Status first_error;
  for (const NodeConfig& node : config_.nodes) {
    if (const auto child = children.find(node.id); child != children.end()) {
      const Status status = wait_until_accepting(node, child->second);
      first_error = first_error.is_ok() ? status : first_error;
    }
  }
  return first_error;
}

Status LocalCluster::stop_nodes(const std::vector<NodeId>& nodes, int signal_number) const {
  std::map<pid_t, FileDescriptor> processes;
  for (const NodeId node : nodes) {
    if (const std::optional<pid_t> pid = find_process(node)) {
      FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, *pid, 0)));
      if (process.is_open() && find_process(node) == pid) {
        signal_process(process, signal_number);
        signal_process(process, SIGCONT);
        processes.emplace(*pid, std::move(process));
      }
    }
  }
  for (const auto& [pid, process] : processes) {
    if (!wait_for_event(process, POLLIN, exit_timeout)) {
      signal_process(process, SIGKILL);
      wait_for_event(process, POLLIN, exit_timeout);
    }
    ::waitpid(pid, nullptr, WNOHANG);  // In case it is a child of this process.
  }
  for (const NodeId node : nodes) {
    if (const std::optional<pid_t> pid = find_process(node)) {
      return make_error(ErrorCode::IoError, "cannot stop process {} of node {}", *pid, node);
    }
    std::filesystem::remove(get_node_directory(node) / "pid");
  }
  return {};
}

Status LocalCluster::store_cluster_id(ClusterId cluster_id) {
  if (config_.cluster_id == any_cluster_id) {
    return {};
  }
  config_.cluster_id = format_cluster_id(cluster_id);
  return write_cluster_id(get_config_path(directory_), cluster_id);
}

Status LocalCluster::create_if_empty(Duration timeout) {
  const auto admin = AdminClient::open_cluster(config_);
  if (!admin.is_ok()) {
    return admin.get_status();
  }
  for (const auto& [node, report] : (*admin)->fetch_identities()) {
    if (report.is_ok() && report->cluster_id != ClusterId::None) {
      return {};
    }
  }
  const Result<CreationOutcome> outcome = create_cluster(**admin, timeout, [&] {
    // store_cluster_id reports a file that cannot be written.
    std::ignore = write_cluster_id(get_config_path(directory_), ClusterId::None);
  });
  return outcome.is_ok() ? store_cluster_id(outcome->cluster_id) : outcome.get_status();
}

Status LocalCluster::add_missing_id(Duration timeout) {
  if (!config_.cluster_id.empty()) {
    return {};
  }
  const auto admin = AdminClient::open_cluster(config_);
  if (!admin.is_ok()) {
    return admin.get_status();
  }
  for (const auto deadline = SteadyClock::now() + timeout;
       (*admin)->find_cluster_id() == ClusterId::None; std::this_thread::sleep_for(retry_delay)) {
    if (SteadyClock::now() >= deadline) {
      return {ErrorCode::Unavailable, "no node has a cluster id yet; see `tandemkv status`"};
    }
  }
  std::vector<NodeId> empty_nodes;
  for (const auto& [node, report] : (*admin)->fetch_identities()) {
    if (report.is_ok() && report->cluster_id == ClusterId::None) {
      empty_nodes.push_back(node);
    }
  }
  Status status = store_cluster_id((*admin)->find_cluster_id());
  if (status.is_ok()) {
    status = stop_nodes(empty_nodes, SIGTERM);
  }
  return status.is_ok() ? start_nodes(empty_nodes) : status;
}

Status LocalCluster::wait_until_serving(Duration timeout) const {
  Result<Client> client = Client::open_cluster(
      get_config_path(directory_),
      {.use_io_thread = false,
       .credentials_directory = config_.credentials_directory.empty()
                                    ? ""
                                    : std::filesystem::path(config_.credentials_directory) /
                                          role_names[to_integer(Role::Operator)],
       .uses_reserved_connections = true});
  if (!client.is_ok()) {
    return client.get_status();
  }
  const auto deadline = SteadyClock::now() + timeout;
  // The client learns the splits from its first requests.
  for (std::uint32_t count = 0; count != client->get_shard_count();) {
    count = client->get_shard_count();
    for (const std::string& key : get_shard_table(*client).make_key_per_shard()) {
      while (!key.empty()) {  // The metadata shard has none.
        // A standby and a fenced cluster answer no other read.
        const Reply reply = client->open_session().execute_request(
            Request().get_field(std::string(history_probe_prefix) + key, "field"));
        if (reply.is_ok()) {
          break;
        }
        if (SteadyClock::now() >= deadline) {
          return make_error(reply.status.code, "shard {} does not serve: {}",
                            client->get_shard(key), reply.status.message);
        }
        std::this_thread::sleep_for(retry_delay);
      }
    }
  }
  return {};
}

ClusterConfig make_local_config(const std::vector<std::uint16_t>& ports) {
  ClusterConfig config;
  config.name = fmt::format("local-{:08x}", std::random_device()());
  config.replica_count = ports.size() >= 5 ? 5 : ports.size() >= 3 ? 3 : 1;
  for (const std::uint16_t port : ports) {
    config.nodes.push_back({.id = static_cast<NodeId>(config.nodes.size() + 1),
                            .address = fmt::format("127.0.0.1:{}", port)});
  }
  return config;
}

}  // namespace tandemkv
