#include "archive/standby/fence_requests.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "cluster/admin/cluster_status.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

std::string make_reply_name(const FenceRequestIndex& request) {
  return fmt::format("{}/{:016x}", fence_reply_directory, request.nonce);
}

Status create_request(ArchiveCatalog& catalog, const FenceRequestIndex& request) {
  while (true) {
    const Result<std::uint64_t> last_number = catalog.find_last_number(fence_request_directory);
    const Result<bool> is_created =
        last_number.is_ok()
            ? catalog.create_object(make_numbered_name(fence_request_directory, *last_number + 1),
                                    request)
            : last_number.get_status();
    if (!is_created.is_ok() || *is_created) {
      return is_created.get_status();
    }
  }
}

}  // namespace

Result<FenceReplyIndex> request_fence_reply(ArchiveCatalog& catalog, Duration timeout,
                                            const ProgressHandler& report_progress) {
  const FenceRequestIndex request{make_random_seed() | 1};
  if (Status status = create_request(catalog, request); !status.is_ok()) {
    return status;
  }
  for (const auto deadline = SteadyClock::now() + timeout;; std::this_thread::sleep_for(50ms)) {
    report_progress("waiting for the reply of an archiver");
    const bool is_last_attempt = SteadyClock::now() > deadline;
    auto reply = catalog.find_object<FenceReplyIndex>(make_reply_name(request));
    if (!reply.is_ok()) {
      return reply.get_status();
    }
    if (*reply) {
      return (*reply)->index.problem.empty()
                 ? Result(std::move((*reply)->index))
                 : Status{ErrorCode::Unavailable, (*reply)->index.problem};
    }
    if (is_last_attempt) {
      return make_error(ErrorCode::Unavailable,
                        "no archiver has replied within {} s; one of release 0.5.0 or later must "
                        "use this URL, not a copy, and reach the leader of every shard",
                        timeout / 1s);
    }
  }
}

Status FenceResponder::run_step() {
  client_.get_admin().poll_connections();
  const SteadyClock::time_point start_time = SteadyClock::now();
  const bool is_test_due = start_time >= test_time_;
  if (!is_test_due && start_time > fast_poll_end_time_) {
    return {};
  }
  // In this order, so that a request from after the promotion's creation finds that. An unreadable
  // request must not prevent the fence.
  Status request_status = requests_.read_new_objects();
  const bool has_request = requests_.get_last().index.nonce != answered_request_.index.nonce;
  if (!is_test_due && !has_request) {
    return request_status;
  }
  const Result<bool> is_fence_needed = has_promotion();
  FenceReplyIndex reply;
  Status status = !is_fence_needed.is_ok() ? is_fence_needed.get_status()
                  : *is_fence_needed       ? fence_cluster(reply)
                  : has_request            ? read_commit_indexes(reply)
                                           : Status();
  if (status.is_ok() && has_request) {
    if (constexpr ClusterVersion label_version = 5; client_.get_cluster_version() < label_version) {
      reply.problem =
          fmt::format("the primary needs cluster version {} to confirm a fence", label_version);
    }
    status = create_replies(reply);
    fast_poll_end_time_ = SteadyClock::now() + 1min;
  }
  if (status.is_ok()) {
    test_time_ = SteadyClock::now() + 1s;
  }
  return status.is_ok() ? request_status : status;
}

Status FenceResponder::fence_after_promotion() {
  const Result<bool> is_fence_needed = has_promotion();
  FenceReplyIndex reply;
  return is_fence_needed.is_ok() && *is_fence_needed ? fence_cluster(reply)
                                                     : is_fence_needed.get_status();
}

// The object's existence suffices, so that a damaged or unreadable one fences too.
Result<bool> FenceResponder::has_promotion() {
  ObjectStore& store = catalog_.get_store();
  const Result<std::optional<std::string>> bytes = store.read_object(promotion_name);
  if (bytes.is_ok()) {
    return bytes->has_value();
  }
  const Result<DirectoryListing> listing = store.list_directory("");
  return listing.is_ok() && std::ranges::count(listing->objects, promotion_name) > 0
             ? Result(true)
             : bytes.get_status();
}

Status FenceResponder::fence_cluster(FenceReplyIndex& reply) {
  const Result<std::uint64_t> digest =
      set_cluster_role(client_, ShardRole::Fenced,
                       FenceLabel{.archive_id = catalog_.get_identity().archive_id,
                                  .request_number = requests_.get_last().number});
  if (!digest.is_ok()) {
    return digest.get_status();
  }
  if (!std::exchange(has_logged_fence_, true)) {
    spdlog::warn("the cluster is fenced, since a standby takes over");
  }
  reply.fence_digest = *digest;
  return {};
}

Status FenceResponder::read_commit_indexes(FenceReplyIndex& reply) {
  const Status status = client_.fetch_shard_table().get_status();
  const Result<ClusterStatus> cluster =
      status.is_ok() ? fetch_cluster_status(client_.get_admin()) : status;
  if (!cluster.is_ok()) {
    return cluster.get_status();
  }
  for (const ShardStatus& shard : cluster->shards) {
    if (!shard.is_available) {
      return make_error(ErrorCode::Unavailable, "shard {} cannot be fenced: {}", shard.shard,
                        shard.problem);
    }
    reply.commit_indexes.push_back({{shard.first_hash, shard.last_hash}, shard.commit_index});
  }
  return {};
}

// The earlier requests are those of concurrent commands.
Status FenceResponder::create_replies(const FenceReplyIndex& reply) {
  constexpr std::uint64_t max_earlier_count = 16;
  const NumberedIndex<FenceRequestIndex>& last = requests_.get_last();
  Status status = last.number == 0
                      ? Status()
                      : catalog_.create_object(make_reply_name(last.index), reply).get_status();
  for (std::uint64_t number = last.number; status.is_ok() &&
                                           number > answered_request_.number + 1 &&
                                           last.number - --number <= max_earlier_count;) {
    if (const auto request = catalog_.read_object<FenceRequestIndex>(
            make_numbered_name(fence_request_directory, number));
        request.is_ok()) {
      status = catalog_.create_object(make_reply_name(request->index), reply).get_status();
    }
  }
  if (status.is_ok()) {
    answered_request_ = last;
  }
  return status;
}

}  // namespace tandemkv
