#include "store/tables/key_groups.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace tandemkv {
namespace {

// Returns null if there are no slices.
std::shared_ptr<const Run> make_run(RunNumber number, std::vector<Slice> slices) {
  std::uint64_t byte_count = 0;
  absl::flat_hash_set<FileNumber> files;
  std::string_view end_key;
  for (const Slice& slice : slices) {
    CHECK_INVARIANT(end_key <= slice.first_key && slice.first_key < slice.end_key,
                    "the slice of table {} at {} is empty or overlaps another of run {}",
                    slice.file, quote_bytes(slice.first_key), number);
    end_key = slice.end_key;
    byte_count += files.insert(slice.file).second ? slice.table->count_bytes() : 0;
  }
  return slices.empty() ? nullptr
                        : std::make_shared<const Run>(Run{number, std::move(slices), byte_count});
}

// Passes a copy of the group, or an empty one, to change_group, which may leave null runs.
void replace_group(GroupList& groups, std::string_view prefix, const auto& change_group) {
  auto position = seek_group(groups, prefix);
  KeyGroup group{std::string(prefix)};
  if (position != groups.end() && (*position)->prefix == prefix) {
    group = **position;
    position = groups.erase(position);
  }
  change_group(group);
  if (std::erase(group.runs, nullptr); !group.runs.empty()) {
    groups.insert(position, std::make_shared<const KeyGroup>(std::move(group)));
  }
}

}  // namespace

void Table::set_samples(const TableInfo& info) {
  const auto get_share = [](const std::vector<Sample>& all_samples, Sample sample) {
    return static_cast<double>(std::ranges::count(all_samples, sample)) /
           static_cast<double>(std::max<std::size_t>(all_samples.size(), 1));
  };
  samples = info.samples;
  record_samples = info.record_samples;
  for (Sample sample = 0; sample < sample_shares.size(); ++sample) {
    sample_shares[sample] = get_share(samples, sample);
  }
  scattered_share = get_share(record_samples, overwritten_sample);
}

std::span<const Slice> Run::find_slices(std::string_view first_key,
                                        std::string_view end_key) const {
  const auto first = std::ranges::partition_point(
      slices, [&](const Slice& slice) { return slice.end_key <= first_key; });
  return {first, std::partition_point(first, slices.end(), [&](const Slice& slice) {
            return slice.first_key < end_key;
          })};
}

RunSpan KeyGroup::find_runs(RunNumber first_run, RunNumber last_run) const {
  const auto first = std::ranges::lower_bound(runs, first_run, {}, &Run::number);
  return {first, std::ranges::upper_bound(first, runs.end(), last_run, {}, &Run::number)};
}

Region KeyGroup::get_region() const {
  std::string_view end_key;
  for (const auto& run : runs) {
    end_key = std::max<std::string_view>(end_key, run->slices.back().end_key);
  }
  return {prefix, runs.front()->number, runs.back()->number, prefix, std::string(end_key)};
}

GroupList::const_iterator seek_group(const GroupList& groups, std::string_view key) {
  return std::ranges::partition_point(
      groups, [prefix = get_key_group(key)](const auto& group) { return group->prefix < prefix; });
}

const KeyGroup* find_group(const GroupList& groups, std::string_view key) {
  const auto group = seek_group(groups, key);
  return group != groups.end() && (*group)->prefix == get_key_group(key) ? group->get() : nullptr;
}

std::uint64_t count_run_bytes(RunSpan runs) {
  std::uint64_t byte_count = 0;
  for (const auto& run : runs) {
    byte_count += run->byte_count;
  }
  return byte_count;
}

std::uint64_t count_store_bytes(const GroupList& groups) {
  std::uint64_t byte_count = 0;
  for (const auto& group : groups) {
    byte_count += count_run_bytes(group->runs);
  }
  return byte_count;
}

void remove_region(GroupList& groups, const Region& region,
                   std::vector<std::shared_ptr<Table>>& retired_tables) {
  const auto list_remainders = [&](const Run& run) {
    std::vector<Slice> remainders;
    for (const Slice& slice : run.slices) {
      const std::size_t old_count = remainders.size();
      if (slice.first_key < region.first_key) {
        remainders.emplace_back(slice).end_key = std::min(slice.end_key, region.first_key);
      }
      if (slice.end_key > region.end_key) {
        remainders.emplace_back(slice).first_key = std::max(slice.first_key, region.end_key);
      }
      slice.table->slice_count += remainders.size() - old_count;
      if (--slice.table->slice_count == 0) {
        retired_tables.push_back(slice.table);
      }
    }
    return remainders;
  };
  replace_group(groups, region.group, [&](KeyGroup& group) {
    for (std::shared_ptr<const Run>& run : group.runs) {
      if (run->number >= region.first_run && run->number <= region.last_run &&
          !run->find_slices(region.first_key, region.end_key).empty()) {
        run = make_run(run->number, list_remainders(*run));
      }
    }
  });
}

void set_deleted_hashes(GroupList& groups, const DeletedHashes& hashes) {
  if (const KeyGroup* const old_group = find_group(groups, hashes.group);
      old_group != nullptr && old_group->deleted_hashes != hashes) {
    replace_group(groups, hashes.group, [&](KeyGroup& group) { group.deleted_hashes = hashes; });
  }
}

void add_slices(GroupList& groups, std::span<const Slice> slices_of_one_run) {
  const Slice& first = slices_of_one_run.front();
  for (const Slice& slice : slices_of_one_run) {
    ++slice.table->slice_count;
  }
  replace_group(groups, get_key_group(first.first_key), [&](KeyGroup& group) {
    auto run = std::ranges::lower_bound(group.runs, first.run, {}, &Run::number);
    std::vector<Slice> slices;
    if (run != group.runs.end() && (*run)->number == first.run) {
      slices = (*run)->slices;
      run = group.runs.erase(run);
    }
    slices.insert(std::ranges::lower_bound(slices, first.first_key, {}, &Slice::first_key),
                  slices_of_one_run.begin(), slices_of_one_run.end());
    group.runs.insert(run, make_run(first.run, std::move(slices)));
  });
}

}  // namespace tandemkv
