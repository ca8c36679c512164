#pragma once

#include <vector>

#include "client/client_core.h"
#include "data/evaluator.h"
#include "raft/raft_environment.h"
#include "runtime/memory_budget.h"
#include "shard/admission/admission_control.h"
#include "shard/admission/fair_queue.h"
#include "shard/admission/work_scheduler.h"
#include "shard/counters.h"
#include "shard/request/commit_notices.h"
#include "shard/shard_info_sender.h"
#include "shard/shard_services.h"
#include "shard/snapshot/snapshot_pacer.h"
#include "shard/state/entry.h"
#include "shard/state/shared_generations.h"
#include "shard/time/cluster_clock.h"
#include "store/prefetcher.h"
#include "store/record_store.h"

namespace tandemkv {

// Memory that the replicas of a worker reuse. No value in it outlives the call that wrote it.
struct ScratchBuffers {
  Evaluator evaluator;
  Workspace expiry_workspace;
  std::vector<Operation> resumed_operations;
  std::vector<Operation> lock_operations;
  std::vector<Record*> records;
  ByteBuffer encoded_record;  // An entry or a witness record.
  ByteBuffer encoded_detail;
  std::vector<Entry> entries;
  std::vector<LogIndex> freed_results;
  Prefetcher prefetcher;
};

// The services that are injected into a Replica. They must outlive it.
struct ShardEnvironment : RaftEnvironment {
  Transport& transport;  // To clients.
  RecordStore& store;
  ClusterClock& cluster_clock;
  ClientCore& client;  // For requests to other shards (T4).
  const ShardInfoSender& info_sender;
  CommitNotices& commit_notices;
  MemoryBudget& memory_budget;
  AdmissionControl& admission;
  CacheAccount& cache_account;
  CheckpointSignals& checkpoint_signals;
  WorkScheduler& work_scheduler;
  SnapshotPacer& snapshot_pacer;
  FairQueue& fair_queue;
  MarkerListener& marker_listener;
  const RetainedWal& retained_wal;
  Counters& counters;
  ScratchBuffers& scratch;
  const ShardTable& shards;
  SharedGenerations& shared_generations;
  SplitListener& split_listener;
};

}  // namespace tandemkv
