#include "worker/file_purger.h"

#include <string>

#include "raft/wal_records.h"

namespace tandemkv {
namespace {

constexpr std::size_t padding_bytes = mebibyte;

// Every reader of the WAL skips a record of this type.
struct WalPadding {
  static constexpr WalRecordType type = WalRecordType::Checkpoint;
  std::string bytes;

  static void visit_fields(auto& self, auto& visit) { visit(self.bytes); }
};

}  // namespace

void FilePurger::start_purge() {
  phase_ = Phase::LeavingSegments;
  first_new_segment_ = wal_.retire_segments();
}

FilePurger::Phase FilePurger::continue_purge() {
  const std::uint64_t checkpoint_count = environment_.counters.checkpoints;
  switch (phase_) {
    case Phase::LeavingSegments:
      // The WAL's format has no way to skip the rest of a segment.
      if (wal_.get_durable_end().position.segment >= first_new_segment_) {
        phase_ = Phase::Checkpointing;
        min_checkpoint_count_ =
            checkpoint_count + 2;  // One may be running, with an earlier cursor.
      } else if (environment_.group_commit.get_open_bytes() < padding_bytes) {
        environment_.group_commit.append_record(WalPadding{std::string(padding_bytes, '\0')});
      }
      break;
    case Phase::Checkpointing:
      if (checkpoint_count < min_checkpoint_count_) {
        environment_.checkpoint_signals.request_checkpoint();
      } else {
        phase_ = Phase::Rewriting;
        is_store_rewritten_ = std::make_shared<bool>(false);
        environment_.store.rewrite_files([is_done = is_store_rewritten_] { *is_done = true; });
      }
      break;
    case Phase::Rewriting:
      history_.discard_segments(first_new_segment_);
      if (*is_store_rewritten_ && !wal_.has_retired_segments()) {
        phase_ = Phase::Finished;
      }
      break;
    case Phase::NotStarted:
    case Phase::Finished:
      break;
  }
  return phase_;
}

}  // namespace tandemkv
