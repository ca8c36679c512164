#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

#include "common/prefetch.h"
#include "raft/messages.h"

namespace tandemkv {

// B7: numbers the Appends of all shards to one node, and keeps the reply that each expects. The
// follower then confirms any number of those replies with one StreamReply.
class AppendStream {
 public:
  // Bounds the memory for a follower whose disk hangs.
  static constexpr std::size_t max_reply_count = 32768;

  // random_bits keep a reply to an earlier process of this node from matching.
  explicit AppendStream(std::uint64_t random_bits) : first_sequence_((random_bits >> 9) + 1) {}

  // Returns the sequence of the Append, or 0 if it needs a reply of its own.
  std::uint64_t add_append(const Append& append, LogIndex last_index) {
    if (replies_.size() == max_reply_count) {
      return 0;
    }
    replies_.push_back(make_plain_reply(append, last_index));
    return first_sequence_ + replies_.size() - 1;
  }

  // Replaces the contents of confirmed_replies. Earlier Appends were lost, or have had their own
  // replies.
  void take_replies(const StreamReply& reply, std::vector<AppendReply>& confirmed_replies) {
    confirmed_replies.clear();
    const std::uint64_t end_sequence = reply.first_sequence + reply.count;
    if (end_sequence > first_sequence_ + replies_.size()) {
      return;
    }
    std::for_each_n(replies_.begin(), end_sequence - std::min(end_sequence, first_sequence_),
                    [](const AppendReply& expected_reply) { prefetch_line(&expected_reply); });
    for (; first_sequence_ < end_sequence; ++first_sequence_, replies_.pop_front()) {
      if (first_sequence_ >= reply.first_sequence) {
        confirmed_replies.push_back(replies_.front());
      }
    }
  }

  void discard_replies() {
    first_sequence_ += replies_.size();
    replies_.clear();
  }

 private:
  std::uint64_t first_sequence_;  // That of replies_.front().
  std::deque<AppendReply> replies_;
};

}  // namespace tandemkv
