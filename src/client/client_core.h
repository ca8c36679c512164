#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/fence_result.h"
#include "client/interruption.h"
#include "client/session_token.h"
#include "common/config.h"
#include "common/metric_list.h"
#include "common/shard_table.h"
#include "common/types.h"
#include "net/transport.h"
#include "runtime/memory_budget.h"
#include "tandemkv/client.h"
#include "wire/messages.h"

namespace tandemkv {

// The session logic of a client, without I/O or threads. The client library, the simulator and a
// node's own requests (T4, the cluster map) all run it. Callbacks run only inside run_pending_work
// and inside the transport's calls, and may call any function here.
class ClientCore {
 public:
  // placement is the first guess of each shard's replicas, indexed by shard.
  ClientCore(const ClusterConfig& config, const std::vector<std::vector<NodeId>>& placement,
             ClientOptions options, const Clock& clock, Transport& transport,
             std::uint64_t random_seed);
  // Closes its connections, so transport must still exist. Runs no callback.
  ~ClientCore();

  // The caller chooses session ids, which it never reuses, and request numbers. A session begins
  // with its first request. Closing it drops the record of its lost writes.
  void close_session(SessionId session);
  void submit_request(SessionId session, RequestNumber number, Request request,
                      ReplyCallback callback, Delivery delivery = Delivery::AtCallback);
  // Like submit_request, for a write that was built from get_strong_only_fields. Unless
  // settings_version_bound is 0, it fails with Unavailable if the stored settings have reached it.
  // is_from_reader says that the request is that of a gateway's client with reader credentials.
  // With is_unlocked_read, a request without a mutation is one strong read per shard, to which the
  // size limits apply. A causal one is still validated if a split has separated its keys (SP8).
  void submit_bounded_request(SessionId session, RequestNumber number, Request request,
                              std::uint64_t settings_version_bound, ReplyCallback callback,
                              bool is_from_reader = false, bool is_unlocked_read = false);
  // May precede submit_request. is_independent says that the program has so many other sessions
  // that a short wait of this request would not delay its next submission.
  void record_submission(bool is_independent);
  // Like submit_request, but every key is in the metadata shard.
  void submit_metadata_request(SessionId session, RequestNumber number, Request request,
                               ReplyCallback callback);
  void submit_flush(SessionId session, RequestNumber number, ReplyCallback callback,
                    Delivery delivery = Delivery::AtCallback);
  // Answers a request with error, in its turn, as if it were a write that failed.
  void refuse_request(SessionId session, RequestNumber number, Status error, ReplyCallback callback,
                      Delivery delivery);
  // L2: the application has received the reply to a request with Delivery::Deferred. Needed only
  // if the reply is_interruption().
  void acknowledge_reply(SessionId session, RequestNumber number);
  // Needed for Delivery::ByHandler.
  void set_interruption_handler(InterruptionHandler handler);

  // See Client::subscribe_key. The caller chooses ids, which it never reuses.
  void subscribe_key(SubscriptionId id, std::string key, NotificationCallback callback);
  // No later call of the subscription's callback follows.
  void cancel_subscription(SubscriptionId id);

  void raise_epoch(Epoch epoch);
  // E4. Valid for a session after its flush.
  [[nodiscard]] SessionToken make_token() const;
  // Fails if token is known to be of another cluster. Any thread may call it.
  [[nodiscard]] Status check_token(const SessionToken& token) const;
  // Precondition: check_token has accepted token. It replaces an earlier token of session.
  void import_token(SessionId session, const SessionToken& token);

  // R11, for shards and all that were split from them (SP9). It also raises the epoch to that of
  // each shard's present leader (E4). Precondition: shards is not empty.
  void fence_shards(const std::vector<ShardId>& shards, Duration timeout, FenceCallback callback);

  // Sends a Cancel, decision, ConfirmRelease or DiscardResults to the leader of request.shard, with
  // retries. Fills in tag, term, epoch and timeout_ms. callback, which may be empty, gets the final
  // reply, or one of kind TimedOut, also if the table lacks the shard. DiscardResults has no reply.
  void send_control_request(ClientRequest request, Duration timeout,
                            std::function<void(const ClientReply&)> callback);
  // For a node's own client. Any other has the id of its configuration (N4).
  void set_cluster_id(ClusterId cluster_id);
  // See ClientContext::has_cluster_version.
  [[nodiscard]] bool has_cluster_version(ClusterVersion version) const;
  // SP8: it has the splits that this client has met, and grows inside the transport's calls.
  [[nodiscard]] const ShardTable& get_shard_table() const;
  // Calls read with that table. Any thread may call it.
  void read_shard_table(const std::function<void(const ShardTable&)>& read) const;
  // split_hashes are committed. placement, which may be empty, is a first guess as at construction.
  void add_splits(const std::vector<KeyHash>& split_hashes,
                  const std::vector<std::vector<NodeId>>& placement = {});
  // Whether a request to shard would be sent now.
  [[nodiscard]] bool has_ready_leader(ShardId shard) const;
  // As a node last reported them in refusing a bounded request, or else as in the configuration.
  [[nodiscard]] const StrongOnlyFields& get_strong_only_fields() const;
  // Transactions then reserve their partial results in MemoryPool::Transactions, and fail with
  // Overloaded if it is full. budget must outlive this.
  void set_result_budget(MemoryBudget& budget);
  // N4, N6: an error if the cluster is known to have been replaced.
  [[nodiscard]] Status get_cluster_status() const;
  void set_node_address(NodeId node, const std::string& address);
  // Closes all connections, and opens later ones on transport, which must outlive this.
  void replace_transport(Transport& transport);
  void add_metrics(MetricList& list) const;

  // Whether an indeterminate write of session can still take effect.
  [[nodiscard]] bool has_unresolved_write(SessionId session) const;
  // Whether a request waits for an earlier one of its session.
  [[nodiscard]] bool has_queued_request() const;
  // Call after each batch of events and submissions. Returns the latest time for the next call:
  // the current time if work remains, and Instant::max() if the client is idle.
  Instant run_pending_work();
  // For a caller that drives many cores and calls run_pending_work only when it is due: handler
  // gets the new time whenever that becomes earlier, Instant::min() for "at once".
  void set_wake_handler(std::function<void(Instant)> handler);
  // Answers every request, and all later ones, with Unavailable or Indeterminate. Must not be
  // called from a callback.
  void fail_unanswered_requests();
  // R7: tells each shard on which no request is unresolved that it may forget this client. A later
  // request gets a new client id.
  void close_client_ids();
  // Calls wait_for_events until every causal write is committed or lost, or until it returns false,
  // and then warns of those that are neither. Call it after fail_unanswered_requests.
  void resolve_causal_writes(const std::function<bool()>& wait_for_events);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tandemkv
