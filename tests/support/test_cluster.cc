#include "tests/support/test_cluster.h"

#include <gtest/gtest.h>

#include <csignal>
#include <exception>
#include <numeric>
#include <stdexcept>

#include "common/config_file.h"
#include "net/certificate_authority.h"

namespace tandemkv {
namespace {

void throw_on_error(const Status& status) {
  if (!status.is_ok()) {
    throw std::runtime_error(fmt::format("{}: {}", get_error_name(status.code), status.message));
  }
}

std::FILE* start_watchdog(const std::filesystem::path& directory) {
  const std::string stop_command =
      quote_command({TANDEMKV_PROGRAM_PATH, "cluster", "stop", "--data-directory", directory});
  return ::popen(fmt::format("exec >/dev/null 2>&1; cat; {}", stop_command).c_str(), "we");
}

}  // namespace

TestCluster::TestCluster(const TestClusterOptions& options)
    : watchdog_(start_watchdog(get_directory()), ::pclose) {
  std::vector<std::uint16_t> ports(options.node_count);
  std::iota(ports.begin(), ports.end(), reserve_ports(ports.size()));
  ClusterConfig config = make_local_config(ports);
  config.shard_count = options.shard_count;
  config.settings.wal_segment_bytes = mebibyte;
  if (options.use_tls) {
    config.credentials_directory = get_directory() / "credentials";
    throw_on_error(create_credentials(config.credentials_directory));
  }
  if (options.adjust_config) {
    options.adjust_config(config);
  }
  throw_on_error(write_config(get_config_path(), config));
  processes_.reset(new LocalCluster(
      get_directory(), config,
      {TANDEMKV_PROGRAM_PATH, "server", "--runtime-directory", get_runtime_directory()}));
  create_cluster();
}

void TestCluster::ProcessKiller::operator()(LocalCluster* processes) const {
  EXPECT_EQ(processes->stop_nodes(processes->get_node_ids(), SIGKILL).message, "");
  // The other replicas hide the crash of one node from the test itself.
  for (const NodeId node : processes->get_node_ids()) {
    const std::filesystem::path log_path = processes->get_node_directory(node) / "log";
    EXPECT_EQ(
        run_program({"grep", "-E", ": invariant .* is violated|runtime error:", log_path}).output,
        "");
  }
  if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0) {
    for (const NodeId node : processes->get_node_ids()) {
      const std::filesystem::path log_path = processes->get_node_directory(node) / "log";
      fmt::print(stderr, "Log of node {}:\n{}", node,
                 run_program({"tail", "-n", "40", log_path}).output);
    }
  }
  delete processes;
}

std::filesystem::path TestCluster::get_config_path() const {
  return LocalCluster::get_config_path(get_directory());
}

std::filesystem::path TestCluster::get_node_directory(NodeId node) const {
  return processes_->get_node_directory(node);
}

bool TestCluster::is_running(NodeId node) const {
  return processes_->find_process(node).has_value();
}

Client TestCluster::open_client(ClientOptions options) const {
  if (options.default_timeout == ClientOptions().default_timeout) {
    options.default_timeout = std::chrono::seconds(20);
  }
  Result<Client> client = Client::open_cluster(get_config_path(), std::move(options));
  throw_on_error(client.get_status());
  return std::move(*client);
}

ProgramResult TestCluster::run_command(const std::vector<std::string>& arguments) const {
  std::vector<std::string> command = {"env", "TANDEMKV_CONFIG=" + get_config_path().native(),
                                      TANDEMKV_PROGRAM_PATH};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return run_program(command);
}

void TestCluster::kill_node(NodeId node) {
  throw_on_error(processes_->stop_nodes({node}, SIGKILL));
}

void TestCluster::stop_node(NodeId node) {
  throw_on_error(processes_->stop_nodes({node}, SIGTERM));
}

void TestCluster::signal_node(NodeId node, int signal_number) {
  ::kill(processes_->find_process(node).value(), signal_number);
}

void TestCluster::start_node(NodeId node) { throw_on_error(processes_->start_nodes({node})); }

void TestCluster::kill_all_nodes() {
  throw_on_error(processes_->stop_nodes(processes_->get_node_ids(), SIGKILL));
}

void TestCluster::start_all_nodes() {
  throw_on_error(processes_->start_nodes(processes_->get_node_ids()));
  wait_until_serving();
}

void TestCluster::create_cluster() {
  throw_on_error(processes_->start_nodes(processes_->get_node_ids()));
  throw_on_error(processes_->create_if_empty(std::chrono::seconds(30)));
  wait_until_serving();
}

void TestCluster::wait_until_serving() {
  throw_on_error(processes_->wait_until_serving(std::chrono::seconds(30)));
}

void TestCluster::clear_runtime_directory() {
  std::filesystem::remove_all(get_runtime_directory());
}

}  // namespace tandemkv
