#include "runtime/memory_budget.h"

#include "common/memory_plan.h"

namespace tandemkv {

namespace {

std::string get_pool_name(MemoryPool pool) {
  switch (pool) {
    case MemoryPool::Connections:
      return "connections";
    case MemoryPool::Input:
      return "input";
    case MemoryPool::LargeInput:
      return "large_input";
    case MemoryPool::WaitingRequests:
      return "waiting_requests";
    case MemoryPool::LargeWaitingRequests:
      return "large_waiting_requests";
    case MemoryPool::PacedWaitingRequests:
      return "paced_waiting_requests";
    case MemoryPool::PendingEntries:
      return "pending_entries";
    case MemoryPool::Output:
      return "output";
    case MemoryPool::ClientTables:
      return "client_tables";
    case MemoryPool::Transactions:
      return "transactions";
    case MemoryPool::Subscriptions:
      return "subscriptions";
    case MemoryPool::WitnessRecords:
      return "witness_records";
  }
  return {};
}

}  // namespace

void MemoryBudget::add_metrics(MetricList& list) const {
  for (std::uint8_t index = 0; index < memory_pool_count; ++index) {
    list.add_gauge("memory_pool_bytes", "Memory reserved in a pool", pools_[index].used_bytes,
                   {{"pool", get_pool_name(MemoryPool{index})}});
  }
  for (std::uint8_t index = 0; index < memory_pool_count; ++index) {
    list.add_gauge("memory_pool_limit_bytes", "Limit of a pool", pools_[index].max_bytes,
                   {{"pool", get_pool_name(MemoryPool{index})}});
  }
}

void MemoryBudget::set_node_limits(const Settings& settings) {
  const MemoryPlan plan(settings);
  cache_bytes_ = settings.cache_bytes;
  client_bytes_ = plan.client_bytes;
  max_borrowed_bytes_ = plan.max_borrowed_bytes;
  set_limit(MemoryPool::Connections, client_bytes_ + max_borrowed_bytes_);
  set_limit(MemoryPool::Input, plan.input_bytes);
  set_limit(MemoryPool::LargeInput, plan.input_bytes);
  set_limit(MemoryPool::WaitingRequests, settings.max_waiting_bytes / 2 + 1);
  set_limit(MemoryPool::LargeWaitingRequests, settings.max_waiting_bytes / 2 + 1);
  set_limit(MemoryPool::PacedWaitingRequests,
            std::min(settings.max_waiting_bytes / 2, cache_bytes_ / 8) + 1);
  set_limit(MemoryPool::PendingEntries, settings.max_pending_bytes);
  set_limit(MemoryPool::Output, plan.output_bytes);
  set_limit(MemoryPool::ClientTables, client_bytes_ + max_borrowed_bytes_);
  set_limit(MemoryPool::Transactions, plan.lock_bytes);
  set_limit(MemoryPool::Subscriptions, cache_bytes_ / 4);
  set_limit(MemoryPool::WitnessRecords, plan.witness_bytes);
}

// These total 7/16, and sockets may have 4/16. A running command has two more copies in the client,
// and the reply that is being translated has three.
void MemoryBudget::set_gateway_limits(std::size_t memory_bytes) {
  pools_.fill({.max_bytes = 0});
  set_limit(MemoryPool::Connections, memory_bytes / 32 * 6);
  set_limit(MemoryPool::Input, memory_bytes / 64);
  set_limit(MemoryPool::LargeInput, memory_bytes / 64);
  set_limit(MemoryPool::WaitingRequests, memory_bytes / 32);
  set_limit(MemoryPool::Output, memory_bytes / 8);
  set_limit(MemoryPool::Transactions, memory_bytes / 16);
  set_socket_limit(memory_bytes / 4);
}

}  // namespace tandemkv
