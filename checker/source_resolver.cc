#include "checker/source_resolver.h"

#include <fmt/format.h>

#include <algorithm>

namespace tandemkv::checker {
namespace {

using Kind = Value::Kind;

constexpr std::size_t max_unknown_sum_count = 64;
// Request limits for the search of a causal past: if a newer version is known to exist, and if not.
constexpr std::size_t max_stale_search_length = 4096;
constexpr std::size_t max_search_length = 64;

}  // namespace

void SourceResolver::load_cell(Index cell) {
  cell_ = cell;
  index_.load_cell(model_.cells[cell]);
  is_increasing_ = true;
  unknown_sums_.emplace();
  for (const Index index : model_.cells[cell].versions) {
    const Version& version = model_.versions[index];
    if (version.is_void || version.writer == initial_request ||
        model_.get_writer(index).final_status == FinalStatus::Lost) {
      continue;
    }
    is_increasing_ &= version.is_increasing;
    if (version.value.kind == Kind::UnknownInteger && unknown_sums_) {
      std::vector<std::int64_t>& sums = *unknown_sums_;
      for (std::size_t count = sums.size(); count > 0; --count) {
        sums.push_back(add_integers(sums[count - 1], version.value.number));
      }
      sums.push_back(version.value.number);
      std::sort(sums.begin(), sums.end());
      sums.erase(std::unique(sums.begin(), sums.end()), sums.end());
      if (sums.size() > max_unknown_sum_count) {
        unknown_sums_.reset();
      }
    }
  }
}

bool SourceResolver::resolve_observations(Index cell, bool searches_causal_past) {
  bool is_loaded = false;
  bool has_new_source = false;
  for (Observation& observation : model_.cells[cell].observations) {
    if (model_.requests[observation.reader].final_status != FinalStatus::Effective ||
        (observation.source != no_index && observation.is_searched) ||
        !model_.has_violation_capacity()) {
      continue;
    }
    if (!std::exchange(is_loaded, true)) {
      load_cell(cell);
    }
    if (observation.source == no_index) {
      has_new_source |= resolve_observation(observation, searches_causal_past);
    } else {
      compare_causal_past(observation);
    }
  }
  return has_new_source;
}

bool SourceResolver::resolve_observation(Observation& observation, bool searches_causal_past) {
  const RequestState& reader = model_.requests[observation.reader];
  Index newer_version = no_index;
  const auto raise_floor = [&](Index version) {
    if (model_.get_writer(version).interval.earliest >= observation.floor) {
      observation.floor = model_.get_writer(version).interval.earliest;
      newer_version = version;
    }
  };
  if (reader.is_linearizable) {
    raise_floor(index_.find_newest_version(reader.interval.earliest));
  }
  Candidates candidates = find_candidates(observation, {observation.floor, reader.interval.latest});
  if (candidates.is_ambiguous && !reader.is_linearizable && searches_causal_past &&
      !std::exchange(observation.is_searched, true)) {
    for (const Index version : causal_past_.find_versions(observation.reader, cell_,
                                                          Timestamp::min(), max_search_length)) {
      raise_floor(version);
    }
    candidates = find_candidates(observation, {observation.floor, reader.interval.latest});
  }
  if (candidates.is_ambiguous) {
    return false;
  }
  if (candidates.version == no_index) {
    report_missing_source(observation, newer_version);
    return false;
  }
  set_source(observation, candidates.version);
  return true;
}

SourceResolver::Candidates SourceResolver::find_candidates(const Observation& observation,
                                                           Interval window) const {
  Candidates candidates;
  const Predicate& predicate = observation.predicate;
  candidates.is_ambiguous =
      !index_.visit_versions(predicate.get_exact_value(), window, [&](Index index) {
        const Version& version = model_.versions[index];
        if (version.is_void || version.writer == observation.reader ||
            model_.get_writer(index).final_status == FinalStatus::Lost ||
            !may_satisfy(index, predicate)) {
          return true;
        }
        // An Unknown version of a request may have changed nothing, so it proves no order.
        return std::exchange(candidates.version, index) == no_index &&
               (version.value.kind != Kind::Unknown || version.writer == initial_request);
      });
  return candidates;
}

bool SourceResolver::may_satisfy(Index version, const Predicate& predicate) const {
  const Value& value = model_.versions[version].value;
  if (!predicate.may_accept(value)) {
    return false;
  }
  const std::optional<Value> exact_value = predicate.get_exact_value();
  if (value.is_known() || !exact_value) {
    return true;
  }
  if (value.kind == Kind::UnknownInteger) {
    return may_be_unknown_sum(*exact_value);
  }
  if (model_.versions[version].writer != initial_request ||
      model_.history.header.initial_state != InitialState::Distinct ||
      (exact_value->kind != Kind::Bytes && exact_value->kind != Kind::List)) {
    return true;
  }
  bool is_written = false;
  std::ignore = index_.visit_versions(exact_value, {}, [&](Index other) {
    const Value& written = model_.versions[other].value;
    is_written = written.kind == exact_value->kind && written.text == exact_value->text;
    return !is_written;
  });
  return !is_written;
}

// Returns false if no increment without a reply can have produced value.
bool SourceResolver::may_be_unknown_sum(const Value& value) const {
  const auto has_no_version = [&](std::int64_t number, bool must_be_effective) {
    const Predicate predicate{
        .kind = Predicate::Kind::IntegerRange, .minimum = number, .maximum = number};
    bool is_found = false;
    const bool is_complete = index_.visit_versions(predicate.get_exact_value(), {}, [&](Index id) {
      const Version& version = model_.versions[id];
      is_found = !version.is_void && version.value.kind != Kind::UnknownInteger &&
                 predicate.may_accept(version.value) &&
                 (!must_be_effective || (version.value.is_known() && model_.is_effective(id)));
      return !is_found;
    });
    return must_be_effective ? !is_found : is_complete;
  };
  // An increasing counter holds each value once.
  if (is_increasing_ && !has_no_version(value.number, true)) {
    return false;
  }
  return !unknown_sums_ ||
         !std::all_of(unknown_sums_->begin(), unknown_sums_->end(), [&](std::int64_t sum) {
           return has_no_version(subtract_integers(value.number, sum), false);
         });
}

void SourceResolver::set_source(Observation& observation, Index version) {
  observation.source = version;
  observation.is_searched = false;
  Version& source = model_.versions[version];
  auto& sources = model_.requests[observation.reader].sources;
  if (source.writer != initial_request && (sources.empty() || sources.back() != source.writer)) {
    sources.push_back(source.writer);
  }
  model_.confirm_request(source.writer);
  const std::optional<Value> value = observation.predicate.get_exact_value();
  const bool may_be_absent = observation.predicate.kind == Predicate::Kind::IntegerRange &&
                             observation.predicate.minimum == 0 &&
                             source.value.kind == Kind::Unknown;
  if (!source.value.is_known() && value && !may_be_absent) {
    source.value = *value;
  }
}

void SourceResolver::compare_causal_past(Observation& observation) {
  observation.is_searched = true;
  const RequestState& reader = model_.requests[observation.reader];
  const Interval source = model_.get_writer(observation.source).interval;
  // Intervals have been propagated along causal order, so neither bound decreases along a path.
  Timestamp horizon = Timestamp::max();
  bool is_stale = false;
  const bool is_complete = index_.visit_versions(
      std::nullopt, {source.earliest, reader.interval.earliest}, [&](Index id) {
        const Interval other = model_.get_writer(id).interval;
        if (id != observation.source && model_.is_effective(id) &&
            model_.versions[id].writer != observation.reader &&
            other.latest <= reader.interval.latest) {
          horizon = std::min(horizon, other.latest);
          is_stale |= other.latest > source.latest;
        }
        return true;
      });
  if (!is_complete) {
    horizon = std::min(horizon, source.earliest);
  }
  if (horizon == Timestamp::max()) {
    return;
  }
  is_stale &= !reader.is_linearizable;
  for (const Index version :
       causal_past_.find_versions(observation.reader, cell_, horizon,
                                  is_stale ? max_stale_search_length : max_search_length)) {
    const Interval interval = model_.get_writer(version).interval;
    if (interval.earliest > source.latest) {
      report_stale_read(observation, observation.source, version);
      return;
    }
    if (version != observation.source && interval.latest >= source.earliest) {
      model_.cells[cell_].causal_orders.push_back(
          {version, observation.source, observation.reader});
    }
  }
  if (is_stale && causal_past_.is_truncated()) {
    ++model_.report.coverage.truncated_search_count;
  }
}

void SourceResolver::report_stale_read(const Observation& observation, Index version,
                                       Index newer_version) {
  const RequestState& reader = model_.requests[observation.reader];
  const bool is_causal = !reader.is_linearizable || reader.final_status != FinalStatus::Effective;
  const Index writer = model_.versions[version].writer;
  const Index newer_writer =
      newer_version == no_index ? no_index : model_.versions[newer_version].writer;
  std::vector<Index> involved_requests;
  if (is_causal && reader.final_status == FinalStatus::Effective && newer_version != no_index) {
    involved_requests = causal_past_.get_path(newer_version);
  }
  involved_requests.insert(involved_requests.end(),
                           {writer, newer_writer, observation.reader, observation.witness});
  model_.add_violation(
      is_causal ? ViolationKind::CausalOrder : ViolationKind::NotLinearizable,
      fmt::format("{} observed {} as written by {}, but it follows the later write {}.",
                  model_.format_request_name(observation.reader), model_.format_cell_name(cell_),
                  model_.format_request_name(writer),
                  newer_writer == no_index ? "of another request"
                                           : model_.format_request_name(newer_writer)),
      std::move(involved_requests));
}

// Reports the matching version that began last before the reader ended.
void SourceResolver::report_missing_source(const Observation& observation, Index newer_version) {
  const Timestamp read_time = model_.requests[observation.reader].interval.latest;
  const auto get_rank = [&](Index version) {
    const Timestamp earliest = model_.get_writer(version).interval.earliest;
    return std::pair(earliest <= read_time, earliest);
  };
  Index closest_version = no_index;
  for (const Index version : model_.cells[cell_].versions) {
    if (model_.versions[version].value.is_known() &&
        model_.versions[version].writer != observation.reader &&
        observation.predicate.may_accept(model_.versions[version].value) &&
        (closest_version == no_index || get_rank(version) > get_rank(closest_version))) {
      closest_version = version;
    }
  }
  auto kind = ViolationKind::WrongResult;
  std::string origin = "in a state that no single execution of each request produces";
  const Index writer =
      closest_version == no_index ? no_index : model_.versions[closest_version].writer;
  if (closest_version != no_index) {
    origin = "as written by " + model_.format_request_name(writer);
    if (!get_rank(closest_version).first) {
      kind = ViolationKind::NotLinearizable;
      origin += ", which takes effect later";
    } else if (model_.requests[writer].final_status == FinalStatus::Lost) {
      kind = ViolationKind::LostValueRead;
      origin += ", which was lost";
    } else if (model_.versions[closest_version].is_void) {
      kind = ViolationKind::RefusedEffect;
      origin += ", whose reply says that this write did not take effect";
    } else {
      report_stale_read(observation, closest_version, newer_version);
      return;
    }
  }
  model_.add_violation(
      kind,
      fmt::format("{} observed {} {}.", model_.format_request_name(observation.reader),
                  model_.format_cell_name(cell_), origin),
      {writer, observation.reader, observation.witness,
       newer_version == no_index ? no_index : model_.versions[newer_version].writer});
}

void SourceResolver::check_unconfirmed_observations(Index cell) {
  bool is_loaded = false;
  for (const Observation& observation : model_.cells[cell].observations) {
    const RequestState& reader = model_.requests[observation.reader];
    const std::optional<Value> value = observation.predicate.get_exact_value();
    // A lost execution of an increment or append may have had another result than the recorded one.
    if (reader.final_status == FinalStatus::Effective || !reader.is_answered() || !value ||
        value->kind == Kind::Integer || observation.witness != no_index) {
      continue;
    }
    if (!std::exchange(is_loaded, true)) {
      load_cell(cell);
    }
    Index own_version = no_index;
    Index earlier = reader.previous;
    for (std::size_t count = 0;
         count < max_search_length && own_version == no_index && earlier != no_index &&
         model_.requests[earlier].final_status == reader.final_status;
         ++count, earlier = model_.requests[earlier].previous) {
      own_version = model_.find_version(earlier, cell);
    }
    Index stale_version = no_index;
    const Predicate predicate{.value = *value};
    const bool is_unexplained = index_.visit_versions(value, {}, [&](Index version) {
      if (!predicate.may_accept(model_.versions[version].value)) {
        return true;
      }
      stale_version = version;
      const Index writer = model_.versions[version].writer;
      return own_version != no_index && model_.is_effective(version) &&
             (writer == initial_request ||
              model_.get_recorded_interval(writer).latest <
                  model_.get_recorded_interval(model_.versions[own_version].writer).earliest);
    });
    if (is_unexplained && stale_version != no_index) {
      report_stale_read(observation, stale_version, own_version);
    } else if (is_unexplained) {
      report_missing_source(observation, no_index);
    }
  }
}

}  // namespace tandemkv::checker
