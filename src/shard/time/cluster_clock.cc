#include "shard/time/cluster_clock.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using Durations = absl::InlinedVector<Duration, 8>;

// Event loops cache their clocks, so samples have errors that must not move a correct clock.
constexpr Duration sample_tolerance = 2ms;
// Wall clocks agree if they differ by at most this, a message delay included.
constexpr Duration agreement_tolerance = 250ms;
constexpr Duration max_wall_clock_error = 1s;
// Y4: the steady time steps by the skew of the clocks whenever a peer leaves or returns.
constexpr Duration max_uncorrected_step = 150ms;

// The lowest value has rank 1.
Duration select_lowest(Durations& values, std::size_t rank) {
  auto* const value = values.begin() + rank - 1;
  std::nth_element(values.begin(), value, values.end());
  return *value;
}

Duration select_highest(Durations& values, std::size_t rank) {
  return select_lowest(values, values.size() + 1 - rank);
}

// Returns value if it is in the range up to sample_tolerance, and otherwise the nearest end.
Duration limit_offset(Duration value, Duration lower, Duration upper) {
  if (value < lower - sample_tolerance) {
    return lower;
  }
  return value > upper + sample_tolerance ? upper : value;
}

std::int64_t to_milliseconds(Duration time) {
  return std::chrono::floor<std::chrono::milliseconds>(time).count();
}

}  // namespace

// A pause advances both clocks.
Duration estimate_elapsed_time(Duration monotonic_advance, Duration wall_advance) {
  const bool has_jumped =
      monotonic_advance < 0s ||
      (wall_advance >= 0s && monotonic_advance - wall_advance > agreement_tolerance);
  return has_jumped ? std::max<Duration>(wall_advance, 0s) : monotonic_advance;
}

ClusterClock::ClusterClock(const Clock& clock, Duration failure_timeout)
    : clock_(clock),
      steady_offset_(clock.get_wall_time() - get_monotonic_time()),
      last_monotonic_time_(get_monotonic_time()),
      last_wall_time_(clock.get_wall_time()) {
  set_failure_timeout(failure_timeout);
}

void ClusterClock::set_sample(NodeId peer, const ClockSample& sample) {
  const auto source = sources_.clock_by_node.find(peer);
  if (source == sources_.clock_by_node.end()) {
    return;
  }
  // Another node of the machine may have answered a later heartbeat.
  if (PeerSample& stored = samples_[source->second];
      stored.peer == peer || stored.sequence <= sample.sequence) {
    stored = {sample, peer};
    // A sequence that was never allocated is of this node's previous boot.
    if (sample.sequence > allocate_sequence()) {
      stored.sequence = 0;
    }
  }
}

void ClusterClock::erase_sample(NodeId peer) {
  if (const auto source = sources_.clock_by_node.find(peer);
      source != sources_.clock_by_node.end()) {
    const auto entry = samples_.find(source->second);
    if (entry != samples_.end() && entry->second.peer == peer) {
      samples_.erase(entry);
    }
  }
}

void ClusterClock::set_sources(ClockSources sources) {
  const bool had_only_own_clock = has_only_own_clock();
  is_half_quorum_ &= sources.clock_count == sources_.clock_count;
  sources_ = std::move(sources);
  // No peer limits the lower bound yet, or none has ever agreed with the clock that remains.
  if ((had_only_own_clock && !has_only_own_clock()) || is_synchronization_pending()) {
    steady_range_.reset();
  }
  for (const auto& [clock, sample] : std::exchange(samples_, {})) {
    set_sample(sample.peer, sample);
  }
}

void ClusterClock::set_failure_timeout(Duration failure_timeout) {
  max_uncertainty_ = std::max<Duration>(1s, 2 * failure_timeout);
}

void ClusterClock::set_uptime_reader(std::function<Duration()> read_uptime) {
  set_steady_time(get_steady_time());
  read_uptime_ = std::move(read_uptime);
  last_uptime_ = read_uptime_();
}

// X1: the time since the last readings that the wall clock and the uptime have both counted, but
// the monotonic clock has not. The cached clocks decide first, so most calls read no uptime.
Duration ClusterClock::measure_suspension() const {
  if (!read_uptime_) {
    return 0s;
  }
  const Duration advance = get_monotonic_time() - last_monotonic_time_;
  const Duration wall_advance = clock_.get_wall_time() - last_wall_time_;
  if (wall_advance - advance <= sample_tolerance || advance < 0s) [[likely]] {
    return 0s;
  }
  const Duration suspension = std::min(wall_advance, read_uptime_() - last_uptime_) - advance;
  return suspension > sample_tolerance ? suspension : 0s;
}

Duration ClusterClock::get_steady_time() const {
  const Duration now = get_monotonic_time();
  const Duration offset = steady_offset_ + measure_suspension();
  if (!has_only_own_clock()) {
    return now + offset;
  }
  // X1: no peer outvotes a jump of the monotonic clock.
  return last_monotonic_time_ + offset +
         estimate_elapsed_time(now - last_monotonic_time_,
                               clock_.get_wall_time() - last_wall_time_);
}

void ClusterClock::note_time_step(Duration previous_time, Duration time) {
  if (time - previous_time > max_uncorrected_step) {
    COVER_BRANCH("Y4_times_corrected");
    corrections_.add_correction(to_milliseconds(time));
  }
}

void ClusterClock::set_steady_time(Duration time) {
  note_time_step(get_steady_time(), time);
  last_uptime_ = read_uptime_ ? read_uptime_() : 0s;
  last_monotonic_time_ = get_monotonic_time();
  last_wall_time_ = clock_.get_wall_time();
  steady_offset_ = time - last_monotonic_time_;
}

void ClusterClock::set_synchronization_check(std::function<bool()> is_synchronized) {
  set_steady_time(get_steady_time());
  is_synchronized_ = std::move(is_synchronized);
}

bool ClusterClock::is_elapsed_time_ambiguous() const {
  if (!has_only_own_clock() || !is_synchronized_ || !synchronization_problem_.empty()) {
    return false;
  }
  const Duration advance = get_monotonic_time() - last_monotonic_time_;
  return estimate_elapsed_time(advance, clock_.get_wall_time() - last_wall_time_) < advance &&
         !is_synchronized_();
}

// X2. Half of the clocks are more than any minority, so one of them is correct. They may still all
// be wrong, above all in one zone, so a majority decides whenever the node can hear one, and must
// have confirmed this node's time since its start.
void ClusterClock::choose_quorum_size() {
  const std::size_t heard_count = samples_.size() + 1;
  if (heard_count >= get_majority_size()) {
    majority_loss_time_.reset();
  } else if (!majority_loss_time_) {
    majority_loss_time_ = clock_.get_time();
  }
  is_half_quorum_ =
      is_confirmed_ && 2 * heard_count == sources_.clock_count && majority_loss_time_ &&
      clock_.get_time() - *majority_loss_time_ >= max_uncertainty_ &&
      std::ranges::any_of(
          samples_, [&](const auto& item) { return !sources_.zone_clocks.contains(item.first); });
}

ClusterClock::OffsetRange ClusterClock::find_range(Duration ClockSample::*time, Duration own_offset,
                                                   std::size_t quorum_size) const {
  Durations min_offsets{own_offset};
  Durations max_offsets{own_offset};
  for (const auto& [clock, sample] : samples_) {
    min_offsets.push_back(sample.*time - sample.max_read_time.time_since_epoch());
    max_offsets.push_back(sample.*time - sample.min_read_time.time_since_epoch());
  }
  return {select_highest(min_offsets, quorum_size), select_lowest(min_offsets, quorum_size),
          select_lowest(max_offsets, quorum_size)};
}

void ClusterClock::adjust_steady_time(std::size_t quorum_size) {
  const Duration wall_offset = clock_.get_wall_time() - get_monotonic_time();
  if ((quorum_size == 1 || is_half_quorum_) &&
      abs(wall_offset - steady_offset_) > agreement_tolerance) {
    COVER_BRANCH("X1_jump_of_only_clock_ignored");
    return;
  }
  const OffsetRange range = find_range(&ClockSample::wall_time, wall_offset, quorum_size);
  const bool is_agreed = range.max_upper - range.lower <= agreement_tolerance;
  const bool is_wall_clock_correct =
      is_agreed && limit_offset(wall_offset, range.lower, range.max_upper) == wall_offset;
  if (is_agreed) {
    is_confirmed_ = true;
    synchronization_problem_.clear();
  }
  steady_offset_ = is_wall_clock_correct
                       ? wall_offset
                       : limit_offset(steady_offset_, range.lower, range.max_upper);
}

void ClusterClock::update_bounds() {
  // The last readings stay, so that a correction of the wall clock ends the ambiguity.
  if (is_elapsed_time_ambiguous()) [[unlikely]] {
    return;
  }
  if (measure_suspension() > 0s) [[unlikely]] {
    samples_.clear();  // The monotonic clock has not measured their age.
  }
  set_steady_time(is_synchronization_pending() ? clock_.get_wall_time() : get_steady_time());
  choose_quorum_size();
  const std::size_t quorum_size = get_quorum_size();
  if (samples_.size() + 1 < quorum_size || is_synchronization_pending()) {
    steady_range_.reset();
    return;
  }
  const Duration previous_time = get_steady_time();
  adjust_steady_time(quorum_size);
  note_time_step(previous_time, get_steady_time());
  const OffsetRange range = find_range(&ClockSample::steady_time, steady_offset_, quorum_size);
  steady_range_ = range;
  latest_offset_ = limit_offset(steady_offset_, range.min_upper, range.max_upper);
  // X7: the peers that answer promptly must be able to confirm the upper bound, although a slow one
  // may be right and they slightly ahead.
  Durations prompt_offsets{steady_offset_};
  for (const auto& [clock, sample] : samples_) {
    if (clock_.get_time() - sample.min_read_time <= max_uncertainty_ / 4) {
      prompt_offsets.push_back(sample.steady_time - sample.max_read_time.time_since_epoch());
    }
  }
  if (prompt_offsets.size() >= quorum_size) {
    if (const Duration offset = select_lowest(prompt_offsets, quorum_size);
        offset > latest_offset_ + sample_tolerance &&
        offset <= latest_offset_ + max_uncertainty_ / 2) {
      latest_offset_ = offset;
    }
  }
  // The lower bound adds nothing for the age of a sample, which this node's clock alone measures.
  Durations times;
  for (const auto& [clock, sample] : samples_) {
    times.push_back(sample.steady_time);
  }
  min_earliest_time_ =
      quorum_size <= times.size() ? select_highest(times, quorum_size) : Duration::min();
  max_earliest_time_ = quorum_size > 1 ? select_highest(times, quorum_size - 1) : Duration::max();
  confirm_history_times();
}

// A lone node's ignored jump may have been the correction after an unnoticed suspension.
bool ClusterClock::is_steady_time_doubtful() const {
  const TimeBounds time = get_bounds();
  return !time.is_precise || (has_only_own_clock() ? get_wall_clock_error()
                                                   : std::chrono::milliseconds(time.latest_ms) -
                                                         get_steady_time()) > agreement_tolerance;
}

// Y4. As in X7, only samples that were read after a time was noted can confirm it.
void ClusterClock::confirm_history_times() {
  if (is_steady_time_doubtful()) {
    return;
  }
  const std::int64_t time_ms = to_milliseconds(get_steady_time());
  corrections_.finish_start(time_ms);
  if (!is_time_confirmed(time_ms + to_milliseconds(max_uncorrected_step),
                         pending_history_sequence_)) {
    return;
  }
  if (has_only_own_clock()) {
    corrections_.confirm_times_before(time_ms);
  } else if (pending_history_time_ms_ != 0) {
    corrections_.confirm_times_before(std::min(pending_history_time_ms_, time_ms));
  }
  pending_history_time_ms_ = time_ms;
  pending_history_sequence_ = allocate_sequence();
}

std::int64_t ClusterClock::find_first_doubtful_time_ms() const {
  return is_steady_time_doubtful() ? corrections_.get_first_unconfirmed_ms() : INT64_MAX;
}

std::int64_t ClusterClock::allocate_sequence() {
  last_sequence_ = std::max(last_sequence_ + 1, get_monotonic_time().count());
  return last_sequence_;
}

bool ClusterClock::is_time_confirmed(std::int64_t latest_ms, std::int64_t sequence) const {
  const auto is_within_bound = [&](Duration time) {
    return to_milliseconds(time - sample_tolerance) <= latest_ms;
  };
  std::size_t clock_count = is_within_bound(get_steady_time()) ? 1 : 0;
  for (const auto& [clock, sample] : samples_) {
    clock_count += sample.sequence > sequence && is_within_bound(sample.steady_time) ? 1 : 0;
  }
  return clock_count >= get_quorum_size();
}

// The nearest clocks, one more than a quorum needs beside the node's own. If the previous round has
// not confirmed the time, or this one repeats it, one of those clocks may be silent or wrong.
std::vector<NodeId> ClusterClock::begin_round() {
  const std::int64_t previous_sequence = std::exchange(round_sequence_, allocate_sequence());
  const std::int64_t latest_ms = get_bounds().latest_ms;
  if (requested_sequence_ <= previous_sequence ||
      !is_time_confirmed(latest_ms, previous_sequence)) {
    return {};
  }
  std::vector<std::tuple<bool, Duration, NodeId>> candidates;
  for (const auto& [clock, sample] : samples_) {
    const bool has_confirmed = sample.sequence > previous_sequence &&
                               to_milliseconds(sample.steady_time - sample_tolerance) <= latest_ms;
    candidates.emplace_back(!has_confirmed, sample.max_read_time - sample.min_read_time,
                            sample.peer);
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), get_quorum_size()));
  std::vector<NodeId> peers;
  for (const auto& candidate : candidates) {
    peers.push_back(std::get<NodeId>(candidate));
  }
  return peers;
}

// The bound at the arrival is right if the monotonic clock runs fast, and the present one less the
// wait if that clock stood still. 1 ms undoes the rounding of the bounds.
Anchor ClusterClock::make_anchor(const TimeBounds& time, const ArrivalStamp& arrival) const {
  if (!time.is_precise) {
    return {};
  }
  const std::int64_t wait_ms = to_milliseconds(clock_.get_time() - arrival.time);
  const std::int64_t anchor_ms =
      std::max(std::min(arrival.latest_ms, time.latest_ms), time.latest_ms - wait_ms) + 1;
  return {anchor_ms, time.latest_ms - anchor_ms};
}

bool ClusterClock::is_confirmed_by_client(const TimeBounds& time, std::int64_t time_bound_ms,
                                          MachineId client_machine) const {
  // One suspension would stop both clocks. With one machine, it stops those of the peers too.
  const MachineId own_machine = clock_.get_machine_id();
  const bool is_other_machine = client_machine != own_machine &&
                                client_machine != MachineId::Unknown &&
                                own_machine != MachineId::Unknown;
  return time_bound_ms > 0 && time.is_precise && (is_other_machine || sources_.has_one_machine) &&
         time_bound_ms <= time.latest_ms + to_milliseconds(sample_tolerance) &&
         measure_suspension() == 0s;
}

// Followers elect another leader well within twice max_uncertainty_, unless they are no majority.
// On one machine, a round would ask only clocks that stood still too.
std::int64_t ClusterClock::get_max_hidden_suspension_ms(std::size_t voter_count) const {
  if (sources_.has_one_machine) {
    return 0;
  }
  return voter_count < 3 ? INT64_MAX : to_milliseconds(2 * max_uncertainty_);
}

TimeBounds ClusterClock::get_bounds() const {
  if (!steady_range_) {
    return {};
  }
  if (has_only_own_clock()) {
    if (is_elapsed_time_ambiguous()) [[unlikely]] {
      // Whichever clock has jumped, the monotonic one is not behind.
      return {.latest_ms = to_milliseconds(get_monotonic_time() + steady_offset_)};
    }
    const std::int64_t time_ms = to_milliseconds(get_steady_time());
    return {time_ms, time_ms, true};
  }
  const Duration now = get_monotonic_time();
  const Duration earliest =
      std::clamp(now + steady_offset_, min_earliest_time_, max_earliest_time_);
  const bool is_precise = abs(now + steady_range_->max_upper - earliest) <= max_uncertainty_;
  const Duration latest = now + (is_precise ? latest_offset_ : steady_range_->max_upper);
  return {to_milliseconds(earliest), to_milliseconds(std::max(latest, earliest)), is_precise};
}

std::int64_t ClusterClock::get_history_time_ms() const {
  if (is_confirmed_) [[likely]] {
    return to_milliseconds(get_steady_time());
  }
  // A leader's first sample precedes its entries.
  Duration time = get_steady_time();
  for (const auto& [clock, sample] : samples_) {
    time = std::max(time, sample.steady_time + (clock_.get_time() - sample.max_read_time));
  }
  return std::max(to_milliseconds(time), corrections_.get_first_new_time_ms());
}

Duration ClusterClock::get_wall_clock_error() const {
  return clock_.get_wall_time() - get_steady_time();
}

std::string ClusterClock::describe_problem() const {
  if (needs_confirmation()) {
    return fmt::format(
        "{}, and NTP has not synchronized it; check that it is correct, and run `tandemkv clock "
        "confirm`",
        is_synchronization_pending() ? synchronization_problem_
                                     : "its clock has advanced less than its monotonic clock");
  }
  if (const Duration error = get_wall_clock_error(); abs(error) > max_wall_clock_error) {
    return fmt::format(
        "its clock is {:.1f} s {} the cluster time{}",
        std::chrono::duration<double>(abs(error)).count(), error > 0s ? "ahead of" : "behind",
        has_only_own_clock() ? "; if the clock is correct, run `tandemkv clock confirm`" : "");
  }
  if (get_bounds().is_precise) {
    return {};
  }
  if (!steady_range_) {
    return "it reaches too few nodes to check its clock";
  }
  return fmt::format(
      "its clock and those of the nodes that it reaches agree only within {:.1f} s",
      std::chrono::duration<double>(steady_range_->max_upper - steady_range_->lower).count());
}

}  // namespace tandemkv
