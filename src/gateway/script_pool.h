#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "gateway/transaction.h"

namespace tandemkv {
class EventLoop;
}  // namespace tandemkv

namespace tandemkv::gateway {

// The processes of script_worker.h. They start on demand, and each runs one script at a time.
class ScriptPool {
 public:
  // A script mostly waits for its commands, so this is not related to the number of cores.
  static constexpr std::size_t max_worker_count = 16;

  // memory_bytes is for all workers together.
  ScriptPool(EventLoop& loop, std::size_t memory_bytes);
  ~ScriptPool();

  // Sends a message to a worker, runs its commands in transaction, and returns the encoded reply.
  // The message has no reservation, so make_message is called only once a worker is free.
  Task<std::string> run_script(Transaction& transaction,
                               const std::function<Task<Words>()>& make_message, bool is_read_only,
                               int database = 0);

 private:
  class Worker;

  EventLoop& loop_;
  const std::size_t script_memory_bytes_;
  std::vector<std::unique_ptr<Worker>> idle_workers_;
};

}  // namespace tandemkv::gateway
