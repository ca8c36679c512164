#pragma once

// Messages between a client and a node. String views point into the received frame.

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/config.h"
#include "common/hash_range.h"
#include "common/quorum.h"
#include "common/types.h"
#include "tandemkv/status.h"
#include "wire/cluster_version.h"
#include "wire/log_anchor.h"
#include "wire/refusal_reason.h"

namespace tandemkv {

inline constexpr std::uint32_t wire_version = 3;

// A request waits at a leader for at most this long. A client repeats one with a longer timeout_ms.
inline constexpr std::uint32_t max_leader_wait_ms = 10000;

enum class MessageType : std::uint8_t {
  Hello = 1,
  Refusal = 2,
  ShardLookup = 3,
  ShardInfo = 4,
  ClientRequest = 5,
  ClientReply = 6,
  CommitNotice = 7,
  AdminRequest = 8,
  AdminReply = 9,
  UnreachableNode = 10,
  Ping = 11,
  PingReply = 12,
  ClusterDescription = 14,  // See cluster/cluster_description.h.
  ChangeNotice = 20,        // See wire/subscriptions.h.
  StreamMove = 24,          // See net/stream_mover.h.
  // Between nodes; see node/heartbeat.h, raft/messages.h and shard/messages.h.
  Heartbeat = 32,
  Append = 33,
  AppendReply = 34,
  VoteRequest = 35,
  VoteReply = 36,
  SnapshotChunk = 37,
  SnapshotReply = 38,
  ShardSignal = 39,
  StaleRecord = 40,
  StoredIndexes = 41,
  SettingsNotice = 42,
  // See raft/window_messages.h.
  WindowProbe = 43,
  WindowReply = 44,
  FrameFragment = 45,
  StreamReply = 46,  // See raft/messages.h.
  // See worker/scrub_messages.h.
  ScrubRequest = 48,
  ScrubReply = 49,
  // See worker/cache_warmer.h.
  WarmRequest = 50,
  WarmReply = 51,
  MissingEntries = 52,    // See raft/messages.h.
  SplitRound = 53,        // See worker/shard_splitter.h.
  SuccessionNotice = 54,  // See worker/succession_planner.h.
  RetentionNotice = 60,   // See shard/messages.h.
  // Between nodes, outside replication links; see node/identity_poll.h.
  IdentityLookup = 64,
  IdentityReply = 65,
  WalEndNotice = 66,
};

// The first frame of the connecting side, which need not wait for an answer. There is none unless
// it is a Refusal, or the ClusterDescription that a Hello without a target requests.
struct Hello {
  static constexpr MessageType type = MessageType::Hello;
  std::uint32_t version = wire_version;
  std::string_view cluster_name;
  std::uint32_t shard_count = 0;
  NodeId target = NodeId::None;            // The node that the sender expects at this address.
  ClusterId cluster_id = ClusterId::None;  // None if the sender does not know it yet.
  bool accepts_legacy_target = false;  // N5: the sender's map has target among its legacy_nodes.
  // These four are set only by nodes.
  NodeId sender = NodeId::None;  // Makes the connection a replication link.
  BootId boot_id = BootId::None;
  std::uint64_t placement_hash = 0;  // Of the initial placement, on which all nodes must agree.
  std::string_view sender_address;

  bool uses_reserve = false;  // ClientOptions::uses_reserved_connections.
  ClusterVersion max_cluster_version = current_cluster_version;  // Of the sender's program.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.version, self.cluster_name, self.shard_count, self.target, self.cluster_id,
          self.accepts_legacy_target, self.sender, self.boot_id, self.placement_hash,
          self.sender_address, self.uses_reserve, self.max_cluster_version);
  }
};

// The answer to an unacceptable Hello, or to the first lookup or request at a node that serves no
// client. The node has executed no request of this connection, and closes it.
struct Refusal {
  static constexpr MessageType type = MessageType::Refusal;
  ErrorCode code = ErrorCode::InvalidArgument;
  std::string_view message;
  bool is_other_cluster = false;  // The Hello and the node have two different ids.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.code, self.message);
    visit.visit_added(self.is_other_cluster);
  }
};

// The Refusal of a Hello of another wire version. Every version can decode these two fields alone.
struct VersionRefusal : Refusal {
  static void visit_fields(auto& self, auto& visit) { visit(self.code, self.message); }
};

// Any node answers at once with a ShardInfo.
struct ShardLookup {
  static constexpr MessageType type = MessageType::ShardLookup;
  ShardId shard{};
  bool is_from_node = false;  // H4: the sender does not count as a client that reaches the node.
  std::uint32_t split_count = 0;  // SP8: of the sender's table.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.is_from_node);
    visit.visit_added_if(self.split_count != 0, self.split_count);
  }
};

// H4: the client cannot reach node, a leader. The receiver passes that on, and does not answer.
struct UnreachableNode {
  static constexpr MessageType type = MessageType::UnreachableNode;
  // While no request waits for node.
  static constexpr Duration repeat_interval = std::chrono::seconds(2);
  NodeId node = NodeId::None;

  static void visit_fields(auto& self, auto& visit) { visit(self.node); }
};

template <MessageType Type>
struct EmptyMessage {
  static constexpr MessageType type = Type;

  static void visit_fields(auto& /*self*/, auto& /*visit*/) {}
};
// H4: a node may send a Ping at any time after a ShardLookup, and the client answers at once.
using Ping = EmptyMessage<MessageType::Ping>;
using PingReply = EmptyMessage<MessageType::PingReply>;

struct NodeAddress {
  NodeId node = NodeId::None;
  std::string address;  // Empty if the sender does not know it.

  static void visit_fields(auto& self, auto& visit) { visit(self.node, self.address); }
};

// Also sent unasked before a NotLeader reply.
struct ShardInfo {
  static constexpr MessageType type = MessageType::ShardInfo;
  // H8: this many clients that poll at the shortest interval load a shard like its requests.
  static constexpr std::uint32_t large_watcher_count = 32;
  ShardId shard{};
  Term term = Term::None;
  // The leader of term. None if the sender knows of none that is alive.
  NodeId leader = NodeId::None;
  // The last view entry in the sender's log, and its voters. If the sender has no view entry, view
  // is unset and voters is the placement in its cluster map.
  Position view;
  std::vector<NodeAddress> voters;
  ClientId client_floor;     // R7: a new client id must be greater.
  std::int64_t time_ms = 0;  // R7: the cluster time, or 0 if the sender does not know it.
  ClusterId cluster_id = ClusterId::None;
  // What a client needs of the stored settings.
  std::int64_t client_expiry_us = Settings().client_expiry.count();
  bool has_strong_only_fields = false;
  std::uint32_t leaderless_ms = 0;  // H6: for how long the sender's replica has known no leader.
  std::uint32_t unused_level = 3;
  std::uint32_t unused_sender_level = 3;
  ClusterVersion cluster_version = min_cluster_version;  // Of the sender's map.
  TermLeaders recent_leaders;  // N6: the last ones in the sender's log, and that of term.
  std::string_view advice;     // What an operator may have to do before the shard serves, or empty.
  Term logged_term = Term::None;  // N6: the last of recent_leaders whose entry has committed.
  // H8: the clients to which the sender announces the next leader, if the receiver has just become
  // one of them. Otherwise 0.
  std::uint32_t watcher_count = 0;
  // SP8: those of the sender's table, in the answer to a lookup that has fewer. Otherwise empty.
  std::vector<KeyHash> split_hashes;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.leader, self.view, self.voters, self.client_floor,
          self.time_ms, self.cluster_id, self.client_expiry_us, self.has_strong_only_fields,
          self.leaderless_ms, self.unused_level, self.unused_sender_level);
    visit.visit_added(self.cluster_version);
    visit.visit_added(self.recent_leaders);
    visit.visit_added(self.advice);
    visit.visit_added(self.logged_term);
    visit.visit_added(self.watcher_count);
    visit.visit_added_if(!self.split_hashes.empty(), self.split_hashes);
  }
};

// The comments list the replies of a serving leader, besides the refusals in ReplyKind.
enum class RequestKind : std::uint8_t {
  // Executed.
  CausalRead = 1,
  // Executed (index becomes the dependency, also if a condition failed), or Committed for a retry.
  CausalWrite = 2,
  // Executed, which counts as the probe of the leader, a verified voter (S5).
  StrongRead = 3,
  // Fast if S2 holds, and in any case Committed. With participants, it is a decider's part (T2).
  StrongWrite = 4,
  // A copy of a StrongWrite or a Prepare for a follower: Accepted or Rejected (S1).
  Witness = 5,
  // To any replica: ProbeAnswer (S5). Only shard and tag are read.
  Probe = 6,
  // Committed once dependency has committed; flushes the batch at once (R4). If the dependency is
  // of a past term, the index of the Committed or RolledBack reply is that term's last index (L1).
  // Without a dependency it only flushes, and there is no reply.
  Flush = 7,
  // For id (R5, T4): Committed with the stored result, Cancelled, Forgotten or Expired. A
  // participant names its transaction, and gets only the outcome, or during a deferral (T10)
  // TimedOut with the outcome Conflict.
  Cancel = 8,
  // For transactions[0] (T1): as for StrongWrite. Outcome Ok is a yes. id is the prepare's own.
  // With further transactions, the items are the ids of all parts, on distinct shards (T4, T6).
  Prepare = 9,
  // For transactions[0] (T2): Committed once no failover can restore its lock. An abort with
  // part_outcomes stores that failure under the lock's idempotency key (I7).
  CommitTransaction = 10,
  AbortTransaction = 11,
  // T4: Committed, with outcome Ok if no failover can restore a lock of any of transactions,
  // or else Conflict. It cancels those that name an unexecuted part of this shard (I7).
  ConfirmRelease = 12,
  // T4: discards the kept results of transactions, whose participants have all answered a decision
  // or ConfirmRelease; epoch covers those answers. There is no reply.
  DiscardResults = 13,
  // R7: id.client has no unresolved request and will send no other. There is no reply.
  CloseClient = 14,
  // Z2: operations is a SubscriptionUpdate. Committed, with a SubscriptionResult.
  Subscribe = 15,
  // T10: no shard may cancel id for the next max_lock_wait_ms. There is no reply.
  DeferCancellation = 16,
  // R11: Committed once a fence entry that follows the request's arrival has committed. operations
  // is the client's number of splits. If the shard has split since, the result has the split hashes
  // (SP9).
  Fence = 17,
  // X9: TimeAnswer. Only a client that has got an anchor sends it.
  ReadTime = 18,
};

constexpr bool is_causal(RequestKind kind) {
  return kind == RequestKind::CausalRead || kind == RequestKind::CausalWrite;
}

constexpr bool has_operations(RequestKind kind) {
  return kind <= RequestKind::Witness || kind == RequestKind::Prepare;
}

constexpr bool has_reply(RequestKind kind) {
  return kind != RequestKind::DiscardResults && kind != RequestKind::CloseClient &&
         kind != RequestKind::DeferCancellation;
}

// R11: each fence makes the fenceable writes in flight repeat, so a leader's are this far apart.
inline constexpr Duration min_fence_interval = std::chrono::milliseconds(250);

// R9: a shard keeps the larger results of writes as records, and a client releases them.
inline constexpr std::size_t max_small_result_bytes = 256;

// T10: suffices for the prepares and then the decider's part.
inline constexpr std::uint32_t max_cancellation_deferral_ms = 2 * max_leader_wait_ms;
inline constexpr Duration deferral_renewal_interval = std::chrono::milliseconds(100);
// The lists of a transaction, and the cancellations of T4, grow with the square of this count.
inline constexpr std::size_t max_listed_part_count = 16;
// I5. Kept results are in the control state, which every checkpoint copies.
inline constexpr std::size_t max_shared_outcome_bytes = 16384;

// T4: of the transactions in a ConfirmRelease or DiscardResults.
inline constexpr std::size_t max_transaction_id_count = 4096;

// R8: how far a session token or a reader may raise the epoch. It grows faster than elections raise
// the epoch, so later tokens stay valid, and it is 17 years behind the limit of other requests.
inline Epoch get_max_untrusted_epoch(std::int64_t wall_time_ms) {
  return static_cast<Epoch>(
      std::max(wall_time_ms - (std::int64_t{1} << 39), std::int64_t{1} << 40));
}

// What a Cancel does with an id that has no entry.
enum class CancelMode : std::uint8_t {
  Bar,      // R5, T4: the id never executes.
  Inquire,  // T12: the answer awaits the part's vote if that part waits for a lock.
  Wound,    // T7: the same, and the part votes no if it waits for an older transaction.
};

// T7: how long a part waits for older transactions in its first attempt.
inline constexpr std::uint32_t initial_lock_wait_ms = 20;

struct ClientRequest {
  static constexpr MessageType type = MessageType::ClientRequest;
  RequestKind kind = RequestKind::CausalRead;
  ShardId shard{};
  std::uint64_t tag = 0;  // Chosen by the client and repeated in every reply.
  Term term = Term::None;
  Epoch epoch = Epoch::None;
  // The leader stops waiting after this time, and replies TimedOut if it has executed nothing.
  std::uint32_t timeout_ms = 0;
  Position dependency;       // The session's, if it is on this shard.
  Position fast_completion;  // C3: term and index of a Fast reply that the client has completed.
  std::string_view operations;

  // The remaining fields are not encoded for the two kinds of read.
  RequestId id;
  std::uint64_t watermark = 0;  // R3: every sequence below it is resolved.
  Position view;                // S1: the stamp. Unset if the client skips the witnesses.
  std::vector<ShardId> participants;
  std::vector<TransactionId> transactions;
  // X5: in a witness record, INT64_MAX. Release 0.2 stores its upper bound of the cluster time.
  std::int64_t witness_time_ms = 0;
  // T7: this part queues for conflicting locks. Otherwise it waits once if it has a start time, and
  // then fails with Conflict.
  bool waits_for_lock = false;
  // T5: no part of the transaction has a mutation, so the shard need not store a large result.
  bool is_read_only = false;
  // Unless it is 0, a node whose stored settings have this version or a later one refuses the
  // write.
  std::uint64_t settings_version_bound = 0;
  // I5: this is the Prepare of an idempotency key, or a Cancel that asks for a shared outcome.
  bool collects_outcomes = false;
  // I5: encoded PartOutcomes, in the key's decision. A part that has any shares them,
  // after it has completed the last one with its own outcome and result.
  std::string_view part_outcomes;
  // T7: unless it is 0, a queued part fails with Conflict after this long a wait for older ones.
  std::uint32_t max_lock_wait_ms = 0;
  // T10: the client repeats this DeferCancellation every deferral_renewal_interval.
  bool is_renewed = false;
  std::int64_t unused_lease_id = 0;  // A witness record of 0.3.3 can have one.
  // R10: one more than a commit index that the client knew when it sent this attempt, so a fence
  // that is requested afterwards has at least this index. 0 if no fence applies to the attempt.
  LogIndex fence_bound = 0;
  // X9, only for the causal kinds: an upper bound of the cluster time at the submission, or 0.
  std::int64_t time_bound_ms = 0;
  MachineId machine_id = MachineId::Unknown;  // Whose clock has measured that bound.
  std::uint32_t checksum = 0;                 // S7: of a write or prepare, or else 0.
  // T7: the cluster time at which a part's transaction was first attempted, or 0. It only orders
  // waits, so a wrong clock changes no answer.
  std::int64_t start_time_us = 0;
  CancelMode cancel_mode = CancelMode::Bar;
  // I7: this many operations of a parallel prepare precede all of the other parts, and a failure of
  // one of them is stored under the idempotency key. transactions[0] is then the key's part.
  std::uint32_t leading_operation_count = 0;

  [[nodiscard]] bool is_transaction_part() const {
    return kind == RequestKind::Prepare || !participants.empty();
  }
  // T12: the client sends the transaction's other parts once the leader has replied Dequeued.
  [[nodiscard]] bool is_leading_prepare() const {
    return is_parallel_prepare() && waits_for_lock && max_lock_wait_ms == 0;
  }
  [[nodiscard]] bool is_fenced(LogIndex fence_index) const {
    return fence_bound != 0 && fence_index >= fence_bound;
  }
  [[nodiscard]] bool is_outdated(std::uint64_t settings_version) const {
    return settings_version_bound != 0 && settings_version >= settings_version_bound;
  }
  [[nodiscard]] bool is_parallel_prepare() const {
    return kind == RequestKind::Prepare && transactions.size() > 1;
  }

  static void visit_fields(auto& self, auto& visit) {
    visit(self.kind, self.shard, self.tag, self.term, self.epoch, self.timeout_ms, self.dependency,
          self.fast_completion, self.operations);
    if (self.kind != RequestKind::CausalRead && self.kind != RequestKind::StrongRead) {
      visit(self.id, self.watermark, self.view, self.participants, self.transactions,
            self.witness_time_ms, self.waits_for_lock, self.is_read_only);
    }
    // Most requests have none of these, and stored witness records may lack them.
    const bool has_order = self.start_time_us != 0 || self.cancel_mode != CancelMode::Bar ||
                           self.leading_operation_count != 0;
    const bool has_fence_bound =
        self.fence_bound != 0 || self.checksum != 0 || has_order || self.time_bound_ms != 0;
    const bool has_lease_fields = self.is_renewed || self.unused_lease_id != 0 || has_fence_bound;
    const bool has_outcomes = self.collects_outcomes || !self.part_outcomes.empty() ||
                              self.max_lock_wait_ms != 0 || has_lease_fields;
    visit.visit_added_if(self.settings_version_bound != 0 || has_outcomes,
                         self.settings_version_bound);
    visit.visit_added_if(has_outcomes, self.collects_outcomes, self.part_outcomes,
                         self.max_lock_wait_ms);
    visit.visit_added_if(has_lease_fields, self.is_renewed, self.unused_lease_id);
    visit.visit_added_if(has_fence_bound, self.fence_bound);
    if (is_causal(self.kind)) {
      visit.visit_added_if(self.time_bound_ms != 0 || self.checksum != 0, self.time_bound_ms,
                           self.machine_id);
      visit.visit_added_if(self.checksum != 0, self.checksum);
      return;
    }
    visit.visit_added_if(self.checksum != 0 || has_order, self.checksum);
    visit.visit_added_if(has_order, self.start_time_us, self.cancel_mode);
    visit.visit_added_if(self.leading_operation_count != 0, self.leading_operation_count);
  }
};

enum class ReplyKind : std::uint8_t {
  // These three carry outcome and result.
  Executed = 1,
  Fast = 2,
  Committed = 3,
  // Final verdicts, which hold for every attempt of the request.
  Cancelled = 4,   // The id is barred by a committed entry, and was never executed.
  Forgotten = 5,   // The id is below the committed watermark.
  Expired = 6,     // R7: the outcome is unknowable. A ShardInfo with the floor precedes it.
  RolledBack = 7,  // R2: index is the last index of the dependency's term, or 0.
  Invalid = 8,     // outcome is InvalidArgument or Unauthorized; result is a message.
  // Refusals: this attempt had no effect at this node. Other attempts and witness records may.
  NotLeader = 9,  // The node does not lead the request's term.
  Overloaded = 10,
  TimedOut = 11,
  // The node stopped leading after it executed this attempt. Retry with the same id.
  Interrupted = 12,
  // From any replica. epoch, commit_index and index are not set.
  Accepted = 13,
  Rejected = 14,
  ProbeAnswer = 15,
  // A refusal (D1): the leader cannot read a record, and no other replica can take over.
  Damaged = 16,
  // A refusal for settings_version_bound. result holds the node's StrongOnlyFields.
  OutdatedSettings = 17,
  // A refusal for fence_bound (R10). commit_index covers the fence.
  Fenced = 18,
  // T12: a leading prepare is the next to get its lock, or has it. Another reply follows.
  Dequeued = 19,
  // X9: to ReadTime. It has only an anchor.
  TimeAnswer = 20,
  // A final verdict (SP4): a committed split has given one of the keys to another shard. result
  // has the split hashes.
  Moved = 21,
  // A refusal (SP8): the node has yet to learn of a shard that the transaction names.
  UnknownShard = 22,
};

struct StrongOnlyFields {
  std::uint64_t settings_version = 0;
  std::vector<std::string> patterns;

  static void visit_fields(auto& self, auto& visit) { visit(self.settings_version, self.patterns); }
};

// A connection delivers each request at most once. A retry is a new attempt.
struct ClientReply {
  static constexpr MessageType type = MessageType::ClientReply;
  ReplyKind kind = ReplyKind::Executed;
  ShardId shard{};
  std::uint64_t tag = 0;
  Term term = Term::None;  // The sender's current term.
  Epoch epoch = Epoch::None;
  // R4: confirms dependencies of this term. It is 0 unless the sender is the serving leader.
  LogIndex commit_index = 0;
  LogIndex index = 0;  // Of the request's entry in this term.
  // The last view entry in the sender's log. Set in a reply to StrongRead, StrongWrite or Witness.
  Position view;
  Trust trust = Trust::Verified;
  bool is_contended = false;  // S3: the request's cells are hot, or the shard is overloaded.
  ErrorCode outcome = ErrorCode::Ok;
  std::string_view result;                                // See wire/results.h.
  std::int64_t unused_time_ms = 0;                        // Encoded only for Fast and Accepted.
  RefusalReason refusal_reason = RefusalReason::Unknown;  // Encoded only for Overloaded.
  std::uint32_t unused_level = 0;                         // Encoded only for Fast and Committed.
  // X9, only for Executed: a time bound saves, or would have saved, this causal request a round.
  bool depends_on_time = false;
  // X9: a confirmed upper bound of the cluster time at the request's arrival, or 0.
  std::int64_t anchor_ms = 0;
  std::int64_t anchor_age_ms = 0;  // The leader's upper bound at its reply, less anchor_ms.
  // R7: client_expiry, if the leader's node has not shortened it lately, and will not within
  // min_client_retention. Otherwise 0.
  std::uint32_t client_expiry_seconds = 0;

  // T10: the answer to a participant's Cancel during a deferral.
  [[nodiscard]] bool is_deferred_cancellation() const {
    return kind == ReplyKind::TimedOut && outcome == ErrorCode::Conflict;
  }

  static void visit_fields(auto& self, auto& visit) {
    visit(self.kind, self.shard, self.tag, self.term, self.epoch, self.commit_index, self.index,
          self.view, self.trust, self.is_contended, self.outcome, self.result);
    if (self.kind == ReplyKind::Fast || self.kind == ReplyKind::Accepted) {
      visit(self.unused_time_ms);
    } else if (self.kind == ReplyKind::Overloaded) {
      visit(self.refusal_reason);
    }
    if (self.kind == ReplyKind::Fast || self.kind == ReplyKind::Committed) {
      visit.visit_added(self.unused_level);
    } else if (self.kind == ReplyKind::Executed) {
      visit.visit_added_if(self.depends_on_time || self.client_expiry_seconds != 0,
                           self.depends_on_time, self.anchor_ms, self.anchor_age_ms);
    } else if (self.kind == ReplyKind::TimeAnswer) {
      visit(self.anchor_ms, self.anchor_age_ms);
    }
    visit.visit_added_if(self.client_expiry_seconds != 0, self.client_expiry_seconds);
  }
};

// R4: sent unasked to a connection whose causal writes have committed.
struct CommitNotice {
  static constexpr MessageType type = MessageType::CommitNotice;
  ShardId shard{};
  Position commit;

  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.commit); }
};

// An operator's command. arguments and the reply's body are JSON objects.
struct AdminRequest {
  static constexpr MessageType type = MessageType::AdminRequest;
  std::uint64_t tag = 0;
  std::string_view command;
  std::string_view arguments;
  std::string_view payload;  // The bytes of the argument "payload".

  static void visit_fields(auto& self, auto& visit) {
    visit(self.tag, self.command, self.arguments);
    visit.visit_added_if(!self.payload.empty(), self.payload);
  }
};

struct AdminReply {
  static constexpr MessageType type = MessageType::AdminReply;
  std::uint64_t tag = 0;
  ErrorCode code = ErrorCode::Ok;
  std::string_view body;  // An error message unless code is Ok.

  static void visit_fields(auto& self, auto& visit) { visit(self.tag, self.code, self.body); }
};

}  // namespace tandemkv
