#include <absl/container/flat_hash_map.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <mutex>

#include "client/c_api/batch_client.h"
#include "client/c_api/last_error.h"
#include "common/check.h"
#include "tandemkv/batch.h"

namespace tandemkv {
namespace {

// Gives each client an id. A binding's threads can thus use a client while another frees it.
class ClientRegistry {
 public:
  // It is never destroyed, since a binding's threads still run during the exit.
  static ClientRegistry& get_instance() {
    static auto* const registry = new ClientRegistry;
    return *registry;
  }

  std::uint64_t add_client(std::shared_ptr<BatchClient> client) {
    const std::lock_guard lock(mutex_);
    clients_.emplace(++last_id_, std::move(client));
    return last_id_;
  }
  std::shared_ptr<BatchClient> find_client(std::uint64_t id) {
    const std::lock_guard lock(mutex_);
    const auto found = clients_.find(id);
    return found != clients_.end() ? found->second : nullptr;
  }
  std::shared_ptr<BatchClient> get_client(std::uint64_t id) {
    std::shared_ptr<BatchClient> client = find_client(id);
    CHECK_INVARIANT(client != nullptr, "no batch client has client_id={}", id);
    return client;
  }
  void remove_client(std::uint64_t id) {
    const std::lock_guard lock(mutex_);
    clients_.erase(id);
  }

 private:
  ClientRegistry() {
    std::atexit([] { get_instance().close_clients(); });
  }

  void close_clients() {
    // A forked process inherits the handler, but not the clients' threads.
    if (process_id_ == ::getpid()) {
      std::unique_lock lock(mutex_);
      const auto clients = clients_;
      lock.unlock();
      for (const auto& [id, client] : clients) {
        client->close_detached();
      }
    }
  }

  const pid_t process_id_ = ::getpid();
  std::mutex mutex_;
  std::uint64_t last_id_ = 0;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<BatchClient>> clients_;
};

}  // namespace
}  // namespace tandemkv

using namespace tandemkv;

uint64_t tandemkv_create_batch_client(uint32_t version) {
  if (version != TANDEMKV_BATCH_VERSION) {
    record_error(make_error(ErrorCode::InvalidArgument,
                            "the binding has batch version {}, but libtandemkv.so has version {}",
                            version, TANDEMKV_BATCH_VERSION));
    return 0;
  }
  auto client = std::make_shared<BatchClient>();
  if (client->get_output().get_descriptor() < 0) {
    record_error(
        make_error(ErrorCode::IoError, "cannot create an eventfd: {}", std::strerror(errno)));
    return 0;
  }
  return ClientRegistry::get_instance().add_client(std::move(client));
}

bool tandemkv_submit_batch(uint64_t client_id, const char* data, size_t size) {
  const std::shared_ptr<BatchClient> client = ClientRegistry::get_instance().find_client(client_id);
  const Status status = client ? client->run_batch({data, size}) : Status{};
  if (!status.is_ok()) {
    record_error(status);
  }
  return status.is_ok();
}

size_t tandemkv_take_batch(uint64_t client_id, int32_t timeout_ms, const char** data) {
  const std::string_view batch =
      ClientRegistry::get_instance().get_client(client_id)->get_output().take_batch(timeout_ms);
  *data = batch.data();
  return batch.size();
}

int tandemkv_get_batch_descriptor(uint64_t client_id) {
  return ClientRegistry::get_instance().get_client(client_id)->get_output().get_descriptor();
}

void tandemkv_free_batch_client(uint64_t client_id) {
  ClientRegistry& registry = ClientRegistry::get_instance();
  if (const std::shared_ptr<BatchClient> client = registry.find_client(client_id)) {
    client->close_detached();
    registry.remove_client(client_id);
  }
}
