#pragma once

// CHECK_FAST_REPLY({...}) lets the simulator compare a fast reply with the replays that a failover
// could make of its request (S2). It compiles to nothing without TANDEMKV_SIMULATION.

#ifdef TANDEMKV_SIMULATION

#include "shard/recovery/witness.h"
#include "shard/request/executor.h"

namespace tandemkv {

// The last entry of the log is that of the reply.
struct FastReply {
  const ShardEnvironment& environment;
  const RaftState& raft;
  const ControlState& committed;
  const Executor& executor;
  const Witness& witness;
  const ClientRequest& request;
  const Evaluation& evaluation;
};

// Defined by the simulator. A difference terminates the process.
void check_fast_reply(const FastReply& reply);

}  // namespace tandemkv

#define CHECK_FAST_REPLY(...) ::tandemkv::check_fast_reply(__VA_ARGS__)

#else

#define CHECK_FAST_REPLY(...) static_cast<void>(0)

#endif
