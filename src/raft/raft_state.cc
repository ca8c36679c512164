#include "raft/raft_state.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <bit>

#include "common/check.h"
#include "common/instrumentation.h"
#include "raft/entry_checksum.h"

namespace tandemkv {

RaftState::RaftState(const RaftEnvironment& environment, ShardId shard,
                     const std::vector<NodeId>& initial_voters, std::size_t& node_log_bytes)
    : environment_(environment),
      hard_state_{.shard = shard},
      log_(node_log_bytes),
      placement_(initial_voters),
      leader_loss_time_(environment.clock.get_time()) {
  for (const NodeId node : initial_voters) {
    initial_view_.members.push_back({.node = node});
  }
}

void RaftState::set_hard_state(const HardState& hard_state) {
  CHECK_INVARIANT(hard_state.term >= hard_state_.term && hard_state.epoch >= hard_state_.epoch,
                  "term={} and epoch={} of shard={} would fall to {} and {}", hard_state_.term,
                  hard_state_.epoch, get_shard(), hard_state.term, hard_state.epoch);
  CHECK_INVARIANT(hard_state.term > hard_state_.term || hard_state_.voted_node == NodeId::None ||
                      hard_state.voted_node == hard_state_.voted_node,
                  "the vote for node {} in term={} of shard={} would go to node {}",
                  hard_state_.voted_node, hard_state.term, get_shard(), hard_state.voted_node);
  const Trust old_trust = get_trust();
  hard_state_ = hard_state;
  if (get_trust() > old_trust) {
    previous_trust_ = old_trust;
    trust_batch_ = environment_.group_commit.get_open_batch();
  }
  environment_.peers.announce_epoch(hard_state.epoch);
  environment_.group_commit.append_record(hard_state_);
}

void RaftState::set_trust(Trust trust) {
  HardState hard_state = hard_state_;
  hard_state.is_excluded = trust == Trust::Excluded;
  hard_state.is_damaged &= hard_state.is_excluded;
  hard_state.is_exclusion_revocable = false;
  hard_state.lost_position = hard_state.is_excluded ? hard_state.lost_position : Position();
  hard_state.verified_boot_id =
      trust == Trust::Verified ? environment_.peers.get_own_state().boot_id : BootId::None;
  if (trust == Trust::Verified || hard_state.term == Term::None) {
    hard_state.marker_lifetime_s = marker_lifetime.count();
  }
  set_hard_state(hard_state);
}

bool RaftState::has_expiring_marker() const {
  static_assert(marker_lifetime.count() % 2 == 0);
  return hard_state_.marker_lifetime_s == marker_lifetime.count();
}

void RaftState::vouch_for_disk() {
  is_vouched_ = true;
  set_trust(Trust::Verified);
}

// The node has run on another disk or machine since it was verified, and this disk lacks the votes
// and acknowledgements of that boot. The own boot id is unset during recovery.
void RaftState::check_boot_id(BootId boot_id) {
  const BootId own_boot_id = environment_.peers.get_own_state().boot_id;
  if (boot_id != own_boot_id && boot_id != BootId::None && own_boot_id != BootId::None &&
      get_trust() == Trust::Verified && !is_vouched_) {
    COVER_BRANCH("V10_verification_revoked");
    set_trust(Trust::Unverified);
  }
}

void RaftState::check_view(const View& view) {
  if (const Member* member = view.find_member(environment_.node_id)) {
    check_boot_id(member->boot_id);
  }
}

void RaftState::record_announced_view(View view) {
  if (view.position > std::max(log_.get_last_position(), hard_state_.announced_view.position)) {
    hard_state_.announced_view = std::move(view);
    environment_.group_commit.append_record(hard_state_);
  }
}

BootId RaftState::find_announced_boot_id(NodeId node, Position last_entry) const {
  const View& view = hard_state_.announced_view;
  const Member* const member = view.position > last_entry ? view.find_member(node) : nullptr;
  return member != nullptr ? member->boot_id : BootId::None;
}

void RaftState::set_store_generation(std::uint32_t generation) {
  if (std::exchange(hard_state_.store_generation, generation) != generation) {
    environment_.group_commit.append_record(hard_state_);
  }
}

void RaftState::raise_epoch(Epoch epoch) {
  if (epoch > hard_state_.epoch) {
    HardState hard_state = hard_state_;
    hard_state.epoch = epoch;
    set_hard_state(hard_state);
  }
}

bool RaftState::raise_stored_indexes(std::vector<StoredIndex> members) {
  for (StoredIndex& member : members) {
    for (const StoredIndex& known : hard_state_.stored_indexes) {
      member.index = known.node == member.node ? std::max(member.index, known.index) : member.index;
    }
  }
  if (members == hard_state_.stored_indexes) {
    return false;
  }
  hard_state_.stored_indexes = std::move(members);
  environment_.group_commit.append_record(hard_state_);
  return true;
}

Trust RaftState::get_trust() const {
  if (hard_state_.is_excluded) {
    return Trust::Excluded;
  }
  return hard_state_.verified_boot_id == environment_.peers.get_own_state().boot_id
             ? Trust::Verified
             : Trust::Unverified;
}

Trust RaftState::get_durable_trust() const {
  return environment_.group_commit.is_durable(trust_batch_)
             ? get_trust()
             : std::min(previous_trust_, get_trust());
}

std::string_view RaftState::create_entry(Term term, std::string_view entry,
                                         std::string_view suffix) {
  CHECK_INVARIANT(!entry.empty() && !has_entry_checksum(entry),
                  "a new entry of {} bytes in shard={} starts with no kind up to {}", entry.size(),
                  get_shard(), entry_kind_mask);
  // The body is contiguous only in the log, so its checksum is filled in there.
  const EntryHeader blank_header{static_cast<char>(get_entry_kind(entry) | entry_checksum_flag)};
  const std::span<char> bytes =
      append_entry(term, {blank_header.data(), blank_header.size()}, get_entry_body(entry), suffix);
  const std::string_view stored_entry(bytes.data(), bytes.size());
  std::ranges::copy(make_entry_header(get_shard(), log_.get_last_position(), get_entry_kind(entry),
                                      get_entry_body(stored_entry)),
                    bytes.begin());
  return stored_entry;
}

std::span<char> RaftState::append_entry(Term term, std::string_view prefix, std::string_view middle,
                                        std::string_view suffix) {
  CHECK_INVARIANT(!is_frozen_, "an entry follows index={} of shard={}, whose log is frozen",
                  log_.get_last_index(), get_shard());
  const std::span<char> entry = log_.append_entry(term, prefix, middle, suffix);
  if (get_entry_kind(prefix) == view_entry_kind) {
    check_view(pending_views_.emplace_back(decode_view_entry({entry.data(), entry.size()})));
  }
  return entry;
}

LogIndex RaftState::find_bad_entry(LogIndex first_index, LogIndex last_index) const {
  for (LogIndex run_end = first_index - 1; run_end < last_index;) {
    EntryRun run = log_.get_run(run_end + 1, last_index, run_end);
    if (const LogIndex index = cut_run_at_bad_entry(get_shard(), run); index != 0) {
      return index;
    }
  }
  return 0;
}

void RaftState::report_bad_entry(LogIndex index, std::string_view source) const {
  // A sender whose memory keeps failing repeats the entry once per round trip.
  if (std::has_single_bit(++environment_.counters.bad_entries)) {
    spdlog::error(
        "node {} finds that the entry at index={} of shard {} is damaged in {}; this is wrong "
        "checksum {} since its start, so test the memory of the machines",
        environment_.node_id, index, get_shard(), source, environment_.counters.bad_entries);
  }
}

// The replica may have acknowledged the entries up to lost_position, also in this boot, so a view
// that names the boot does not show that it has them again. No other replica can supply those of a
// sole one, so there an operator may accept the loss.
void RaftState::exclude_until_position(Position lost_position) {
  HardState hard_state = hard_state_;
  hard_state.is_exclusion_revocable = environment_.replica_count == 1;
  hard_state.is_excluded = true;
  hard_state.is_damaged = true;
  hard_state.lost_position = std::max(hard_state.lost_position, lost_position);
  set_hard_state(hard_state);
  spdlog::error(
      "node {} lacks the entries of shard {} after index={}, and catches up before it counts",
      environment_.node_id, get_shard(), log_.get_last_index());
}

void RaftState::discard_entries(LogIndex index, View applied_view) {
  COVER_BRANCH("L4_entries_discarded");
  const Position last_position = log_.get_last_position();
  if (commit_index_ >= index) {
    commit_index_ = index - 1;
    committed_view_ = std::move(applied_view);
  }
  truncate_after(index - 1);
  exclude_until_position(last_position);
}

void RaftState::truncate_after(LogIndex index) {
  COVER_BRANCH("log_truncation");
  log_.truncate_after(index);
  std::erase_if(pending_views_, [&](const View& view) { return view.position.index > index; });
}

MergeResult RaftState::merge_run(EntryRun& run) {
  MergeResult result;
  if (log_.has_position(run.previous)) {
    const LogIndex known_index =
        run.previous.index < log_.get_last_index() ? log_.get_last_index_of(run.term) : 0;
    result.bad_index = cut_run_at_bad_entry(get_shard(), run, known_index);
    result.last_index = merge_entries(run, result.has_new_entries);
  }
  return result;
}

std::optional<LogIndex> RaftState::merge_entries(const EntryRun& run, bool& has_new_entries) {
  LogIndex index = run.previous.index;
  for (Decoder decoder(run.entries); !decoder.is_at_end();) {
    if (index == log_.get_last_index() && !is_frozen_) [[likely]] {
      decoder = Decoder(log_.append_entries(run.term, decoder.get_remainder(), view_entry_kind));
      index = log_.get_last_index();
      has_new_entries = true;
      if (decoder.is_at_end()) {
        break;
      }
    }
    std::string_view entry;
    decoder(entry);
    ++index;
    if (index <= log_.get_last_index()) {
      if (log_.get_position(index).term == run.term) {
        continue;
      }
      if (index <= commit_index_) {
        return std::nullopt;
      }
      for (LogIndex lost = index; lost <= log_.get_last_index(); ++lost) {
        const std::string_view lost_entry = log_.get_entry(lost);
        ++environment_.counters
              .truncated_entries[lost_entry.empty() ? 0 : get_entry_kind(lost_entry)];
      }
      truncate_after(index - 1);
    }
    append_entry(run.term, entry);
    has_new_entries = true;
  }
  return index;
}

bool RaftState::commit_entries(LogIndex index) {
  if (index <= commit_index_) {
    return false;
  }
  CHECK_INVARIANT(index <= log_.get_last_index(),
                  "commit index={} of shard={} exceeds last_index={}", index, get_shard(),
                  log_.get_last_index());
  commit_index_ = index;
  if (!log_conflicts_.empty()) [[unlikely]] {
    log_conflicts_.clear();
  }
  while (has_pending_view() && pending_views_.front().position.index <= index) {
    committed_view_ = std::move(pending_views_.front());
    pending_views_.erase(pending_views_.begin());
  }
  return true;
}

// The leader appended that view after this boot began, so the log up to it holds every entry that
// an earlier boot may have acknowledged.
void RaftState::verify_by_view(LogIndex leader_view_index) {
  if (get_trust() == Trust::Verified || log_.get_last_position() < hard_state_.lost_position) {
    return;
  }
  const View& view = get_committed_view();
  const Member* member = view.find_member(environment_.node_id);
  if (member != nullptr && member->boot_id == environment_.peers.get_own_state().boot_id &&
      view.position.index == leader_view_index) {
    COVER_BRANCH("V1_verified");
    set_trust(Trust::Verified);
  }
}

void RaftState::write_entries(LogIndex first_index) {
  CHECK_INVARIANT(first_index > log_.get_base_index(),
                  "first_index={} of shard={} is trimmed; base_index={}", first_index, get_shard(),
                  log_.get_base_index());
  for (LogIndex run_end = first_index - 1; run_end < log_.get_last_index();) {
    const EntryRun run = log_.get_run(run_end + 1, log_.get_last_index(), run_end);
    environment_.group_commit.reserve_record(run.entries.size());
    environment_.group_commit.append_record(WalEntries{get_shard(), commit_index_, run});
  }
}

void RaftState::trim_log(LogIndex index) {
  CHECK_INVARIANT(index <= commit_index_, "trimmed index={} of shard={} exceeds commit_index={}",
                  index, get_shard(), commit_index_);
  log_.trim_through(index);
}

void RaftState::reset_log(LogIndex index, std::vector<Position> term_starts, View view) {
  commit_index_ = index;
  log_.reset_log(index, std::move(term_starts));
  pending_views_.clear();
  committed_view_ = std::move(view);
  is_frozen_ = false;
  log_conflicts_.clear();
  check_view(committed_view_);
}

void RaftState::recover_record(WalEntries record) {
  const std::string_view entries = record.run.entries;
  // The run does not match if a checkpoint or a snapshot has replaced its entries.
  const MergeResult result = merge_run(record.run);
  if (result.last_index) {
    commit_entries(std::min(record.commit_index, *result.last_index));
  }
  if (result.bad_index != 0) [[unlikely]] {
    report_bad_entry(result.bad_index, "its WAL");
  }
  if (result.bad_index != 0 || recovery_end_.is_set()) [[unlikely]] {
    Position end{record.run.term, record.run.previous.index};
    std::string_view entry;
    for (Decoder decoder(entries); !decoder.is_at_end(); ++end.index) {
      decoder(entry);
    }
    recovery_end_ = std::max(recovery_end_, end);
  }
}

// A later record has the intact entry if the replica has already caught up after a bad one.
void RaftState::exclude_if_wal_lacks_entries() {
  if (log_.get_last_position() < recovery_end_) {
    COVER_BRANCH("L4_wal_lacks_entries");
    exclude_until_position(recovery_end_);
  }
}

NodeId RaftState::find_view_leader() const {
  const auto leader = term_leaders_.find(get_last_view().position.term);
  return leader != term_leaders_.end() ? leader->second : NodeId::None;
}

void RaftState::set_leader_node(NodeId node) {
  if (node != NodeId::None) {
    std::erase_if(term_leaders_, [&](const auto& leader) {
      return leader.first != get_last_view().position.term;
    });
    term_leaders_[get_term()] = node;
    leader_boot_id_ = environment_.peers.get_peer(node).boot_id;
    if (announcement_term_ != get_term()) {
      announced_successors_.clear();
    }
  }
  if (std::exchange(leader_node_, node) != NodeId::None && node == NodeId::None) {
    leader_loss_time_ = environment_.clock.get_time();
  }
}

bool RaftState::is_placed(NodeId node) const { return absl::c_linear_search(placement_, node); }

bool RaftState::is_view_settled() const {
  const View& view = get_last_view();
  return !has_pending_view() && view.members.size() == placement_.size() &&
         absl::c_all_of(placement_, [&](NodeId node) { return view.has_voter(node); });
}

std::uint64_t RaftState::get_leader_priority(NodeId node) const {
  const std::uint64_t index = absl::c_find(placement_, node) - placement_.begin();
  return get_last_view().has_voter(node) ? index + (is_placed(node) ? 0 : to_integer(node))
                                         : UINT64_MAX;
}

std::pair<int, std::uint64_t> RaftState::get_succession_order(NodeId node) const {
  std::uint64_t priority = get_leader_priority(node);
  if (priority != UINT64_MAX) {
    const auto position = absl::c_find(announced_successors_, node);
    priority = (position - announced_successors_.begin()) +
               (position == announced_successors_.end() ? priority : 0);
  }
  return {get_fitness_rank(environment_.peers.get_peer(node).fitness), priority};
}

std::size_t RaftState::count_preceding_leaders() const {
  const auto position = absl::c_find(placement_, environment_.node_id);
  return position != placement_.end() ? position - placement_.begin() : SIZE_MAX;
}

bool RaftState::is_fitter(NodeId node) const {
  const PeerState& peer = environment_.peers.get_peer(node);
  return peer.is_alive && !peer.is_stopping &&
         get_fitness_rank(peer.fitness) <
             get_fitness_rank(environment_.peers.get_own_state().fitness);
}

}  // namespace tandemkv
