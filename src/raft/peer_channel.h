#pragma once

#include <utility>

#include "common/disk_budget.h"
#include "common/fitness.h"
#include "common/types.h"
#include "net/transport.h"
#include "raft/append_stream.h"
#include "raft/send_window.h"
#include "wal/group_commit.h"

namespace tandemkv {

inline constexpr std::uint64_t unlimited_write_rate = UINT64_MAX;

struct PeerState {
  ConnectionId connection = ConnectionId::None;  // For sending.
  BootId boot_id = BootId::None;                 // Of the last Hello.
  bool is_alive = false;                         // Frames pass in both directions.
  bool is_stopping = false;
  Fitness fitness = Fitness::Fit;
  SendWindow* window = nullptr;    // For entries and snapshot chunks. Null for this node itself.
  AppendStream* stream = nullptr;  // Likewise.
  Instant change_time;  // When is_alive last changed, a fault ended, or the link was first needed.
  Duration timeout_extension{};  // Added to the timeouts for silence while the link is congested.
  DiskState disk;
  // B8: the bytes of entries per second that the node can take from each leader.
  std::uint64_t write_rate = unlimited_write_rate;
  NodeLoad load;
};

// How the replicas of a node reach those of other nodes. Messages are encoded straight into the
// connection's buffer, and any of them may be lost.
class PeerChannel {
 public:
  PeerChannel(Transport& transport, GroupCommit& group_commit)
      : transport_(transport), group_commit_(group_commit) {}
  virtual ~PeerChannel() = default;

  // Opens a link if there is none. For this node itself, it returns get_own_state().
  virtual const PeerState& get_peer(NodeId node) = 0;
  // E2: heartbeats spread the highest epoch of any shard.
  virtual void announce_epoch(Epoch epoch) = 0;
  // In any shard that this node has heard of.
  [[nodiscard]] virtual Epoch get_highest_epoch() const = 0;

  [[nodiscard]] const PeerState& get_own_state() const { return own_state_; }
  void set_disk_state(DiskState disk) { own_state_.disk = disk; }
  void set_write_rate(std::uint64_t rate) { own_state_.write_rate = rate; }
  // Returns true once after any number of heartbeats with a limited write_rate.
  bool take_write_rate_notice() { return std::exchange(has_write_rate_notice_, false); }
  [[nodiscard]] NodeLoad& get_own_load() { return own_state_.load; }
  void set_boot_id(BootId boot_id) { own_state_.boot_id = boot_id; }

  void send_message(const PeerState& peer, const auto& message) {
    transport_.send_message(peer.connection, message);
  }
  void send_message(NodeId node, const auto& message) { send_message(get_peer(node), message); }
  // See Transport::get_timed_output.
  void send_within(const PeerState& peer, Duration max_delay, const auto& message) {
    transport_.send_within(peer.connection, max_delay, message);
  }
  // Sends once every WAL record so far is durable. node may be this node.
  void send_after_sync(NodeId node, const auto& message, bool is_awaited = true) {
    group_commit_.send_to_peer_after_sync(get_peer(node).connection, message, is_awaited);
  }

  // B7: adds the plain reply to the Append with sequence to a StreamReply.
  void confirm_append(NodeId node, std::uint64_t sequence, bool is_awaited) {
    if (node != stream_node_ || sequence != stream_reply_.first_sequence + stream_reply_.count) {
      send_stream_reply();
      stream_node_ = node;
      stream_reply_ = {sequence};
      is_stream_reply_awaited_ = false;
    }
    is_stream_reply_awaited_ |= is_awaited;
    ++stream_reply_.count;
  }
  // Call in each iteration, before a WAL write starts.
  void send_stream_reply() {
    if (stream_node_ != NodeId::None) {
      send_after_sync(std::exchange(stream_node_, NodeId::None), stream_reply_,
                      is_stream_reply_awaited_);
    }
  }

 protected:
  Transport& transport_;
  GroupCommit& group_commit_;
  PeerState own_state_{.connection = GroupCommit::own_connection, .is_alive = true};
  bool has_write_rate_notice_ = false;

 private:
  NodeId stream_node_ = NodeId::None;  // The receiver of stream_reply_, unless that has been sent.
  StreamReply stream_reply_;
  bool is_stream_reply_awaited_ = false;
};

}  // namespace tandemkv
