#pragma once

// The messages of subscriptions (Z1 to Z6). A stream is one connection's keys in one shard.

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/shard_table.h"
#include "tandemkv/notification.h"
#include "wire/log_anchor.h"
#include "wire/messages.h"
#include "wire/split_record.h"

namespace tandemkv {

// Added and removed keys of one SubscriptionUpdate, which a leader handles in about 100 us.
inline constexpr std::size_t max_update_key_count = 256;

// The `operations` of a request of kind Subscribe.
struct SubscriptionUpdate {
  // One more than that of the stream's previous update. With is_reset, any higher value.
  std::uint64_t sequence = 0;
  bool is_reset = false;      // Replaces the stream.
  bool has_more = false;      // The stream waits for more keys before it resumes.
  LogIndex resume_index = 0;  // With is_reset: the client has all changes up to it. 0: none.
  std::vector<std::string_view> added_keys;
  std::vector<std::string_view> removed_keys;
  LogAnchor anchor;  // That of the stream's last result.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.sequence, self.is_reset, self.has_more, self.resume_index, self.added_keys,
          self.removed_keys);
    visit.visit_added(self.anchor);
  }
};

// The `result` of its reply, unless the outcome is Conflict: the update is out of sequence.
struct SubscriptionResult {
  LogIndex sent_index = 0;  // The notices of all entries up to it precede this reply.
  bool has_gap = false;     // The leader lacks entries after resume_index.
  bool is_refused = false;  // The node has no memory for added_keys.
  std::uint32_t renewal_interval_ms = 0;
  LogAnchor anchor;  // The leader's last committed entry. The notices that follow are of its term.
  bool has_other_log = false;  // L3: the log lacks the anchor of a reset, which had no effect.
  // SP8: the shard's committed splits and the table of the last, if the stream may have a moved
  // key.
  std::vector<SplitRecord> children;
  std::vector<KeyHash> split_hashes;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.sent_index, self.has_gap, self.is_refused, self.renewal_interval_ms);
    visit.visit_added(self.anchor, self.has_other_log);
    visit.visit_added_if(!self.children.empty(), self.children, self.split_hashes);
  }
};

// A Change whose views do not own their bytes.
struct ChangeView {
  ChangeKind kind = ChangeKind::Set;
  std::string_view field;
  std::string_view value;
  std::int64_t integer = 0;  // For SetScore, the bits of the score.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.kind, self.field, self.value, self.integer);
  }
};

// What one committed entry did to one record. With an empty key, the leader has ended the stream.
struct ChangeNotice {
  static constexpr MessageType type = MessageType::ChangeNotice;
  ShardId shard{};
  Term term = Term::None;
  Epoch epoch = Epoch::None;
  LogIndex index = 0;
  std::string_view key;
  std::vector<ChangeView> changes;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.epoch, self.index, self.key, self.changes);
  }
};

// Replaces the contents of changes, and reuses its memory.
void copy_changes(const std::vector<ChangeView>& views, std::vector<Change>& changes);

Status validate_subscription_key(std::string_view key);
// Returns InvalidArgument unless request has a well-formed update with keys of its shard.
Status validate_subscription_update(const ClientRequest& request, const ShardTable& shards);

}  // namespace tandemkv
