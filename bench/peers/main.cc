#include <fmt/format.h>

#include <ctime>

#include "bench/command_line.h"
#include "bench/peers/peer_backend.h"
#include "bench/run_monitor.h"

namespace tandemkv::bench {
namespace {

struct PeerOptions {
  std::string system_name;
  std::vector<std::string> addresses;
  int durable_replica_count = 0;
  std::vector<int> process_ids;
};

class PeerTarget final : public Target {
 public:
  explicit PeerTarget(PeerOptions options) : options_(std::move(options)) {}

  std::unique_ptr<Backend> open_backend(BackendOptions options) override {
    // Among many clients, the WAITAOF of one prompts the replicas for all.
    const ValkeyDurability durability{options_.durable_replica_count,
                                      options.client_count < 100 ? 2 : 0};
    return open_peer_backend(
        std::move(options), options_.addresses,
        [&](TcpStreams& streams, const std::string& address, Consistency consistency) {
          const bool is_strong = consistency == Consistency::Strong;
          // Only WAITAOF blocks a connection to Valkey.
          if (is_strong && options_.system_name == "valkey" &&
              options_.durable_replica_count == 0) {
            return std::unique_ptr<PeerConnection>();
          }
          return options_.system_name == "etcd"
                     ? connect_to_etcd(streams, address, is_strong)
                     : connect_to_valkey(streams, address,
                                         is_strong ? durability : ValkeyDurability{});
        });
  }

  [[nodiscard]] std::uint32_t get_shard_count() const override { return 1; }

  std::vector<ServerSample> sample_servers() override {
    std::vector<ServerSample> samples;
    for (const int process_id : options_.process_ids) {
      clockid_t clock = 0;
      timespec time{};
      if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &time) != 0) {
        throw std::runtime_error(fmt::format("--server-pid {} is not running", process_id));
      }
      samples.push_back({std::to_string(process_id),
                         static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9,
                         read_resident_bytes(process_id)});
    }
    return samples;
  }

  void throttle_replication(std::uint32_t, std::optional<std::uint64_t>) override {
    throw std::runtime_error("the replication of a peer cannot be throttled");
  }

 private:
  PeerOptions options_;
};

}  // namespace
}  // namespace tandemkv::bench

int main(int argument_count, char** arguments) {
  using namespace tandemkv::bench;
  CLI::App app("Drives Valkey or etcd with the generator and the checks of tandemkv-bench");
  PeerOptions options;
  app.add_option("--system", options.system_name)
      ->check(CLI::IsMember({"valkey", "etcd"}))
      ->required();
  app.add_option("--address", options.addresses, "HOST:PORT of the primary or leader of each shard")
      ->required();
  app.add_option("--durable-replicas", options.durable_replica_count,
                 "Valkey replicas that must sync a strong write. Default: no WAITAOF");
  app.add_option("--server-pid", options.process_ids, "Local processes whose CPU time counts");
  return run_command_line(app, argument_count, arguments,
                          [&] { return std::make_unique<PeerTarget>(options); });
}
