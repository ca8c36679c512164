#include "checker/version_index.h"

#include <algorithm>

namespace tandemkv::checker {
namespace {

constexpr std::size_t min_indexed_version_count = 8;
constexpr std::size_t max_scan_length = 2048;

}  // namespace

void VersionIndex::load_cell(const Cell& cell) {
  unindexed_versions_.clear();
  entries_by_value_.clear();
  entries_by_time_.clear();
  completions_.clear();
  for (const Index version : cell.versions) {
    const Value& value = model_.versions[version].value;
    const auto [earliest, latest] = model_.get_writer(version).interval;
    if (cell.versions.size() < min_indexed_version_count || !value.is_known() ||
        latest == Timestamp::max()) {
      unindexed_versions_.push_back(version);
    } else {
      entries_by_value_.push_back({value.compute_token(), earliest, version, latest});
      entries_by_time_.push_back({0, earliest, version, latest});
    }
    if (model_.is_effective(version)) {
      completions_.push_back({latest, version});
    }
  }
  sort_entries(entries_by_value_);
  sort_entries(entries_by_time_);
  std::sort(completions_.begin(), completions_.end());
  for (std::size_t index = 1; index < completions_.size(); ++index) {
    const Index previous = completions_[index - 1].newest_version;
    Index& current = completions_[index].newest_version;
    if (model_.get_writer(previous).interval.earliest >
        model_.get_writer(current).interval.earliest) {
      current = previous;
    }
  }
}

void VersionIndex::sort_entries(std::vector<Entry>& entries) {
  std::sort(entries.begin(), entries.end());
  for (std::size_t index = 1; index < entries.size(); ++index) {
    if (entries[index - 1].token == entries[index].token) {
      entries[index].max_latest =
          std::max(entries[index].max_latest, entries[index - 1].max_latest);
    }
  }
}

bool VersionIndex::visit_versions(const std::optional<Value>& value, Interval window,
                                  Visitor visitor) const {
  std::size_t scan_length = 0;
  const auto visit_version = [&](Index version) {
    const auto [earliest, latest] = model_.get_writer(version).interval;
    return ++scan_length <= max_scan_length &&
           (earliest > window.latest || latest < window.earliest || visitor(version));
  };
  const std::vector<Entry>& entries = value ? entries_by_value_ : entries_by_time_;
  const std::uint64_t token = value && !entries.empty() ? value->compute_token() : 0;
  for (auto entry = std::make_reverse_iterator(std::upper_bound(
           entries.begin(), entries.end(), Entry{token, window.latest, no_index, {}}));
       entry != entries.rend() && entry->token == token && entry->max_latest >= window.earliest;
       ++entry) {
    if (!visit_version(entry->version)) {
      return false;
    }
  }
  return std::all_of(unindexed_versions_.begin(), unindexed_versions_.end(), visit_version);
}

Index VersionIndex::find_newest_version(Timestamp time) const {
  const auto end = std::lower_bound(completions_.begin(), completions_.end(), Completion{time, 0});
  return end == completions_.begin() ? completions_.front().newest_version
                                     : std::prev(end)->newest_version;
}

}  // namespace tandemkv::checker
