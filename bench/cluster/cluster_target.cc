#include "bench/cluster/cluster_target.h"

#include <fmt/format.h>

#include "cluster/admin/admin_client.h"
#include "cluster/discovery/cluster_locator.h"
#include "common/shard_table.h"

namespace tandemkv::bench {
namespace {

constexpr std::chrono::milliseconds sample_timeout(500);

class ClusterBackend final : public Backend {
 public:
  ClusterBackend(const std::filesystem::path& config_path,
                 const std::filesystem::path& credentials_directory,
                 const BackendOptions& options) {
    for (std::size_t index = 0; index < options.client_count; ++index) {
      ClientOptions client_options = options.client_options;
      client_options.use_io_thread = false;
      client_options.credentials_directory = credentials_directory;
      client_options.on_lost_writes = translate_ids(index, client_options.on_lost_writes);
      client_options.on_resolved = translate_ids(index, client_options.on_resolved);
      clients_.push_back(get_or_throw(index == 0 ? Client::open_cluster(config_path, client_options)
                                                 : clients_[0].open_sibling(client_options)));
    }
    sessions_.reserve(options.session_count);
    for (std::size_t index = 0; index < options.session_count; ++index) {
      sessions_.push_back(clients_[index % clients_.size()].open_session());
    }
  }

  ~ClusterBackend() override { is_closing_ = true; }

  RequestNumber submit_request(std::size_t session_index, Request request,
                               ReplyCallback callback) override {
    return sessions_[session_index].submit_request(std::move(request), std::move(callback));
  }
  RequestNumber submit_flush(std::size_t session_index, ReplyCallback callback) override {
    return sessions_[session_index].submit_flush(std::move(callback));
  }
  void poll_events(std::chrono::microseconds timeout) override { clients_[0].poll_events(timeout); }
  void subscribe_key(std::size_t session_index, const std::string& key,
                     const NotificationCallback& callback) override {
    subscriptions_.push_back(
        clients_[session_index % clients_.size()].subscribe_key(key, callback));
  }
  [[nodiscard]] bool has_met_split() const override {
    return std::ranges::any_of(clients_, [](const Client& client) {
      return get_shard_table(client).get_split_count() > 0;
    });
  }
  void prefetch_session(std::size_t session_index) const override {
    __builtin_prefetch(&sessions_[session_index]);
  }

 private:
  // Makes callback receive the index of a session in place of its id.
  template <typename Argument>
  std::function<void(SessionId, Argument)> translate_ids(
      std::size_t client_index, std::function<void(SessionId, Argument)> callback) {
    return [=, this](SessionId id, Argument argument) {
      if (callback && !is_closing_) {
        callback(find_session_index(client_index, id), argument);
      }
    };
  }

  // A client's session ids ascend in the order of opening.
  [[nodiscard]] std::size_t find_session_index(std::size_t client_index, SessionId id) const {
    const std::size_t stride = clients_.size();
    std::size_t index = client_index;
    for (std::size_t step = std::bit_ceil(sessions_.size()); step > 0; step /= 2) {
      const std::size_t candidate = index + step * stride;
      if (candidate < sessions_.size() && sessions_[candidate].get_id() <= id) {
        index = candidate;
      }
    }
    return index;
  }

  bool is_closing_ = false;
  std::vector<Client> clients_;
  std::vector<Session> sessions_;
  std::vector<Subscription> subscriptions_;
};

class ClusterTarget final : public Target {
 public:
  ClusterTarget(const std::filesystem::path& config_path,
                const std::filesystem::path& credentials_directory)
      : config_path_(config_path),
        credentials_directory_(credentials_directory),
        config_(get_or_throw(
                    locate_cluster(config_path, {.credentials_directory = credentials_directory}))
                    .config) {}

  std::unique_ptr<Backend> open_backend(BackendOptions options) override {
    return std::make_unique<ClusterBackend>(config_path_, credentials_directory_, options);
  }

  [[nodiscard]] std::uint32_t get_shard_count() const override { return config_.shard_count; }

  std::vector<ServerSample> sample_servers() override {
    std::vector<ServerSample> samples;
    for (const auto& [node, usage] : get_admin_client().get_process_usage(sample_timeout)) {
      samples.push_back({fmt::format("{}/{}", node, usage.process_id), usage.cpu_seconds,
                         usage.resident_bytes, usage.pending_entry_count, usage.wal_sync_latency});
    }
    return samples;
  }

  void throttle_replication(std::uint32_t shard,
                            std::optional<std::uint64_t> entries_per_second) override {
    throw_on_error(get_admin_client().throttle_replication(ShardId{shard}, entries_per_second));
  }

 private:
  // Opened on demand, so that only the first worker needs an operator's credentials.
  AdminClient& get_admin_client() {
    if (!admin_client_) {
      admin_client_ = get_or_throw(AdminClient::open_cluster(config_, credentials_directory_));
    }
    return *admin_client_;
  }

  std::filesystem::path config_path_;
  std::filesystem::path credentials_directory_;
  ClusterConfig config_;
  std::unique_ptr<AdminClient> admin_client_;
};

}  // namespace

std::unique_ptr<Target> open_cluster_target(const std::filesystem::path& config_path,
                                            const std::filesystem::path& credentials_directory) {
  return std::make_unique<ClusterTarget>(config_path, credentials_directory);
}

}  // namespace tandemkv::bench
