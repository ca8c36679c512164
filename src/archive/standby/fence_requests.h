#pragma once

// CB14: a promotion reaches the primary only through objects of the archive. It creates a request,
// and an archiver creates the reply. The nonce proves that the reply follows the request.

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "archive/catalog/sequence_follower.h"
#include "archive/standby/role_client.h"
#include "archive/standby/standby_cursor.h"
#include "backup/record_stream.h"

namespace tandemkv {

struct FenceRequestIndex {
  std::uint64_t nonce = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.nonce); }
};

struct FenceReplyIndex {
  std::string problem;  // Why this archiver can confirm no fence, or empty.
  // If the archive has a promotion, every shard is fenced, and this is compute_fence_digest.
  std::uint64_t fence_digest = 0;
  // Otherwise the primary serves, and these are the commit indexes of its leaders.
  std::vector<StandbyCursor::Source> commit_indexes;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.problem, self.fence_digest, self.commit_indexes);
  }
};

// Returns Unavailable if no archiver replies within timeout, or if the reply has a problem.
Result<FenceReplyIndex> request_fence_reply(ArchiveCatalog& catalog, Duration timeout,
                                            const ProgressHandler& report_progress);

// An archiver's side. Every part does it for all shards, since the others may be down. It keeps
// them fenced while the archive has a promotion, since both clusters would serve after an unfence.
class FenceResponder {
 public:
  static constexpr std::chrono::milliseconds step_interval{100};

  FenceResponder(RoleClient& client, ArchiveCatalog& catalog)
      : client_(client), catalog_(catalog), requests_(catalog, fence_request_directory) {}

  Status run_step();
  // For an archiver that cannot start. It replies to no request, since no later reply would follow.
  Status fence_after_promotion();

 private:
  Result<bool> has_promotion();
  Status fence_cluster(FenceReplyIndex& reply);
  Status read_commit_indexes(FenceReplyIndex& reply);
  Status create_replies(const FenceReplyIndex& reply);

  RoleClient& client_;
  ArchiveCatalog& catalog_;
  SequenceFollower<FenceRequestIndex> requests_;
  NumberedIndex<FenceRequestIndex> answered_request_;
  std::chrono::steady_clock::time_point test_time_;           // Of the next test for a promotion.
  std::chrono::steady_clock::time_point fast_poll_end_time_;  // Further requests follow a first.
  bool has_logged_fence_ = false;
};

}  // namespace tandemkv
