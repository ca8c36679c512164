#include "simulator/cluster/cut_checker.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/keys.h"

namespace tandemkv::simulator {
namespace {

constexpr std::string_view trace_prefix = "traced:";

// Returns the number of the write, and then its causes.
std::vector<std::uint64_t> parse_traced_value(std::string_view bytes) {
  std::vector<std::uint64_t> numbers;
  if (const std::size_t start = bytes.find(trace_prefix); start != std::string_view::npos) {
    bytes.remove_prefix(start + trace_prefix.size());
    const std::vector<std::string> items =
        absl::StrSplit(std::string(bytes.substr(0, bytes.find(';'))), ',', absl::SkipEmpty());
    for (const std::string& item : items) {
      numbers.push_back(std::stoull(item));
    }
  }
  return numbers;
}

}  // namespace

std::string make_traced_value(std::uint64_t number, const std::vector<std::uint64_t>& causes) {
  return fmt::format("{}{},{};", trace_prefix, number, fmt::join(causes, ","));
}

std::uint64_t find_traced_number(std::string_view bytes) {
  const std::vector<std::uint64_t> numbers = parse_traced_value(bytes);
  return numbers.empty() ? 0 : numbers.front();
}

void CutChecker::add_traced_write(Location location, std::string_view effects) {
  if (const std::vector<std::uint64_t> numbers = parse_traced_value(effects); !numbers.empty()) {
    writes_[numbers.front()] = {location, {numbers.begin() + 1, numbers.end()}};
  }
}

void CutChecker::add_entry(ShardId shard, LogIndex index, const Entry& entry) {
  add_traced_write({shard, index}, entry.effects);
  if (entry.kind == EntryKind::Cut) {
    closing_entries_.push_back({{shard, index}, decode_trusted<CutDetail>(entry.detail)});
  } else if (entry.kind == EntryKind::StrongWrite && entry.outcome == ErrorCode::Ok) {
    vote_indexes_[{shard, entry.id}] = index;
  } else if (entry.kind == EntryKind::Prepare && entry.outcome == ErrorCode::Ok) {
    vote_indexes_[{shard, entry.id}] = index;
    const auto detail = decode_trusted<PrepareDetail>(entry.detail);
    parts_[{shard, detail.transaction}].deciding_parts =
        detail.other_parts.empty() ? std::vector{detail.transaction} : detail.other_parts;
  } else if (entry.kind == EntryKind::Decision && !entry.effects.empty()) {
    parts_[{shard, decode_trusted<DecisionDetail>(entry.detail).transaction}].decision_index =
        index;
  } else if (entry.kind == EntryKind::DiscardResults) {
    for (const RequestId& id : decode_trusted<std::vector<RequestId>>(entry.detail)) {
      discard_indexes_.try_emplace({shard, id}, index);
    }
  }
}

std::vector<CutChecker::Dependency> CutChecker::list_dependencies() const {
  std::vector<Dependency> dependencies;
  for (const auto& [number, write] : writes_) {
    for (const std::uint64_t cause : write.causes) {
      if (const auto item = writes_.find(cause); item != writes_.end()) {
        dependencies.push_back(
            {item->second.location, write.location, "a write, but not its cause"});
      }
    }
  }
  for (const auto& [key, part] : parts_) {
    const Location decision{key.first, part.decision_index};
    if (decision.index == 0 ||
        !std::ranges::all_of(part.deciding_parts, [&](const TransactionId& other) {
          return vote_indexes_.contains(other);
        })) {
      continue;
    }
    for (const TransactionId& other : part.deciding_parts) {
      dependencies.push_back(
          {{other.decider, vote_indexes_.at(other)}, decision, "a commit, but not a vote"});
      if (const auto item = discard_indexes_.find(other); item != discard_indexes_.end()) {
        dependencies.push_back(
            {decision, {other.decider, item->second}, "the discard of a vote, but not a commit"});
      }
    }
  }
  return dependencies;
}

// A cut differs from the next only at the end of some entry's epochs.
std::map<Epoch, CutChecker::Cut> CutChecker::list_complete_cuts() const {
  std::set<Epoch> epochs;
  for (const ClosingEntry& entry : closing_entries_) {
    epochs.insert(entry.detail.last_epoch);
  }
  std::map<Epoch, Cut> cuts;
  for (const Epoch epoch : epochs) {
    Cut cut;
    std::uint64_t hash_count = 0;
    for (const auto& [location, detail] : closing_entries_) {
      if (detail.first_epoch <= epoch && epoch <= detail.last_epoch) {
        cut[location.shard] = location.index;
        hash_count += std::uint64_t{detail.hashes.last} - detail.hashes.first + 1;
      }
    }
    if (hash_count > UINT32_MAX) {
      cuts[epoch] = std::move(cut);
    }
  }
  return cuts;
}

std::string CutChecker::check_cuts() const {
  for (const ClosingEntry& first : closing_entries_) {
    for (const ClosingEntry& second : closing_entries_) {
      if (&first != &second && first.detail.hashes.has_hash(second.detail.hashes.first) &&
          first.detail.first_epoch <= second.detail.last_epoch &&
          second.detail.first_epoch <= first.detail.last_epoch) {
        return fmt::format("cut {} is closed twice for a hash of shard {}",
                           second.detail.last_epoch, second.location.shard);
      }
    }
  }
  const std::vector<Dependency> dependencies = list_dependencies();
  for (const auto& item : list_complete_cuts()) {
    // A shard that has not closed it was created by a later split.
    const auto has_entry = [&cut = item.second](const Location& location) {
      return cut.contains(location.shard) && location.index < cut.at(location.shard);
    };
    for (const auto& [cause, effect, description] : dependencies) {
      if (has_entry(effect) && !has_entry(cause)) {
        return fmt::format("cut {} has {}: index={} of shard {} without index={} of shard {}",
                           item.first, description, effect.index, effect.shard, cause.index,
                           cause.shard);
      }
    }
  }
  return {};
}

}  // namespace tandemkv::simulator
