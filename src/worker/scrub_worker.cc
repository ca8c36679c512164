#include "worker/scrub_worker.h"

#include "store/store_keys.h"

namespace tandemkv {
namespace {

// D4: a move waits for the scrub that confirms its learner.
Activity choose_activity(const Replica& replica) {
  const View& view = replica.get_raft_state().get_last_view();
  return view.members.size() > view.get_voter_count() ? Activity::Snapshot : Activity::Scrub;
}

// B9: the event loop hashes a chunk in one step.
std::size_t get_chunk_bytes(const ShardEnvironment& environment) {
  return ShardHasher::default_chunk_bytes /
         (SnapshotPacer::is_serving_players(environment.peers.get_own_state().load) ? 4 : 1);
}

}  // namespace

void ScrubWorker::handle_request(NodeId sender, const ScrubRequest& request) {
  Replica* const replica = replicas_.find_replica(request.shard);
  auto item = jobs_.find(request.shard);
  if (replica != nullptr && !request.has_verdict &&
      (item == jobs_.end() || item->second.reply.id < request.id)) {
    start_job(*replica, sender, request.id);
    item = jobs_.find(request.shard);
  }
  if (item == jobs_.end() || item->second.reply.id != request.id) {
    environment_.peers.send_after_sync(sender,
                                       ScrubReply{request.shard, request.id, 0, ScrubStage::Ended});
    return;
  }
  Job& job = item->second;
  job.expiry_time = environment_.clock.get_time() + 2 * environment_.settings.get_shard_timeout();
  // The hash says nothing about the cells of a snapshot that was installed meanwhile.
  const bool is_current = job.replica->get_state().get_generation() == job.generation;
  if (is_current && request.has_verdict && job.reply.stage == ScrubStage::Hashed) {
    damage_handler_.apply_verdict(*job.replica, request, job.reply.hash, job.marker_index);
  }
  enter_stage(job, is_current && !request.has_verdict && !must_end(job) ? job.reply.stage
                                                                        : ScrubStage::Ended);
}

// W4, W6: its leader runs no other scrub meanwhile, and its hasher pins files.
bool ScrubWorker::must_end(const Job& job) const {
  const Instant now = environment_.clock.get_time();
  const Duration timeout = environment_.settings.get_stall_timeout();
  if (job.reply.stage == ScrubStage::AwaitingMarker) {
    return now - job.start_time > timeout;
  }
  const DiskBudget& budget = environment_.admission.get_disk_budget();
  return job.hasher && ((is_reading_ && now - read_start_time_ > timeout) ||
                        budget.needs_pinned_space(job.initial_disk_budget));
}

void ScrubWorker::start_job(Replica& replica, NodeId leader, ScrubId id) {
  const ShardId shard = replica.get_shard();
  jobs_[shard] = {&replica,
                  replica.get_state().get_generation(),
                  leader,
                  {shard, id, environment_.random.draw_bits() | 1, ScrubStage::AwaitingMarker},
                  environment_.clock.get_time(),
                  environment_.admission.get_disk_budget()};
  // Only a restart would read these otherwise, when memory no longer has a copy of them.
  for (const std::string& key : {get_shard_metadata_key(shard), get_integrity_key(shard)}) {
    environment_.store.load_value(key, [](const Result<std::string>& /*value*/) {});
  }
  for (const std::string_view key : node_store_keys) {
    environment_.store.load_value(std::string(key), [](const Result<std::string>& /*value*/) {});
  }
}

void ScrubWorker::enter_stage(Job& job, ScrubStage stage) {
  if (stage != ScrubStage::Hashing) {
    job.hasher.reset();
  }
  if (stage != ScrubStage::Hashed) {
    job.reply.bucket_hashes = {};
  }
  job.reply.stage = stage;
  job.reply.condition = job.replica->get_integrity().get_condition();
  job.reply.has_disputed_entries = job.replica->get_integrity().has_disputed_entries();
  environment_.peers.send_after_sync(job.leader, job.reply);
}

bool ScrubWorker::is_awaiting_marker(ShardId shard, std::string_view label) const {
  const auto item = jobs_.find(shard);
  return item != jobs_.end() && item->second.reply.stage == ScrubStage::AwaitingMarker &&
         item->second.reply.id.get_marker_label() == label;
}

void ScrubWorker::handle_frozen_shard(const FrozenShard& frozen) {
  if (!is_awaiting_marker(frozen.shard, frozen.label)) {
    return;
  }
  Job& job = jobs_.at(frozen.shard);
  if (frozen.is_exact && job.replica->get_state().get_generation() == job.generation) {
    job.hasher = std::make_shared<ShardHasher>(environment_.store, frozen);
    job.marker_index = frozen.position.index;
  }
  enter_stage(job, job.hasher ? ScrubStage::Hashing : ScrubStage::Ended);
}

void ScrubWorker::run_pending_work() {
  if (jobs_.empty()) [[likely]] {
    return;
  }
  const Instant now = environment_.clock.get_time();
  std::erase_if(jobs_, [&](const auto& item) { return item.second.expiry_time < now; });
  const Job* next_job = nullptr;
  for (const auto& [shard, job] : jobs_) {
    // Round robin, so that a small shard does not wait for a large one.
    if (job.hasher && environment_.work_scheduler.may_run(choose_activity(*job.replica)) &&
        (next_job == nullptr || (next_job->reply.shard <= read_shard_ && shard > read_shard_))) {
      next_job = &job;
    }
  }
  if (next_job != nullptr && !is_reading_ &&
      environment_.snapshot_pacer.take_turn(next_job->reply.shard, get_chunk_bytes(environment_))) {
    hash_next_chunk(*next_job);
  }
}

void ScrubWorker::hash_next_chunk(const Job& job) {
  is_reading_ = true;
  read_shard_ = job.reply.shard;
  read_start_time_ = environment_.clock.get_time();
  job.hasher->hash_next_chunk(
      [this, hasher = job.hasher](const Result<std::size_t>& byte_count) {
        is_reading_ = false;
        const auto item = jobs_.find(read_shard_);
        if (item == jobs_.end() || item->second.hasher != hasher) {
          return;
        }
        if (!byte_count.is_ok()) {
          enter_stage(item->second, ScrubStage::Ended);
          return;
        }
        environment_.work_scheduler.charge_activity(choose_activity(*item->second.replica),
                                                    static_cast<std::int64_t>(*byte_count));
        if (hasher->is_complete()) {
          if (Replica& replica = *item->second.replica;
              replica.get_state().get_generation() == item->second.generation) {
            replica.get_integrity().record_complete_read();
          }
          item->second.reply.hash = hasher->get_hashes().state_hash;
          item->second.reply.cell_count = hasher->get_hashes().cell_count;
          item->second.reply.bucket_hashes = hasher->get_bucket_hashes();
          enter_stage(item->second, ScrubStage::Hashed);
        }
      },
      get_chunk_bytes(environment_));
}

}  // namespace tandemkv
