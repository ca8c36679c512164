#include "store/tables/table_merger.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "store/tables/store_reads.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t merge_readahead_bytes = 8 * mebibyte;
// Ends a step that finds almost only garbage, so that its space is freed gradually.
constexpr std::uint64_t max_transferred_tables_per_step = 8;

// Returns the first slice of region if no other overlaps it, as in the sorted batches of a
// snapshot.
const Slice* find_isolated_slice(RunSpan runs, const Region& region) {
  std::vector<const Slice*> first_slices;
  for (const auto& run : runs) {
    if (const auto slices = run->find_slices(region.first_key, region.end_key); !slices.empty()) {
      first_slices.push_back(slices.data());
    }
  }
  std::ranges::sort(first_slices, {}, &Slice::first_key);
  const bool is_isolated =
      first_slices.size() == 1 || first_slices.at(0)->end_key <= first_slices.at(1)->first_key;
  return is_isolated ? first_slices.front() : nullptr;
}

// Returns the index of about the first sample from key on.
std::ptrdiff_t find_sample_index(StoreFiles& files, const Table& table, std::string_view key) {
  TableReader reader(files, table, {});
  const std::uint64_t offset = reader.seek_block(key) ? reader.get_offset() : table.file_bytes;
  return static_cast<std::ptrdiff_t>(offset * table.samples.size() / table.file_bytes);
}

// Adds the tables that may keep a slice outside region to edit, with the samples inside it merged.
void mark_merged_samples(StoreFiles& files, const KeyGroup& group, const Region& region,
                         CatalogEdit& edit) {
  for (const auto& run : group.find_runs(region.first_run, region.last_run)) {
    for (const Slice& slice : run->find_slices(region.first_key, region.end_key)) {
      const Table& table = *slice.table;
      if (table.slice_count == 1 && slice.first_key >= region.first_key &&
          slice.end_key <= region.end_key) {
        continue;
      }
      const auto added = std::ranges::find(edit.tables, table.file, &TableInfo::file);
      const auto samples =
          (added != edit.tables.end() ? *added : edit.tables.emplace_back(table)).samples.begin();
      const std::ptrdiff_t first_index =
          find_sample_index(files, table, std::max(slice.first_key, region.first_key));
      std::fill_n(
          samples + first_index,
          find_sample_index(files, table, std::min(slice.end_key, region.end_key)) - first_index,
          merged_sample);
    }
  }
}

}  // namespace

TableMerger::TableMerger(OpenedStore& store, TransferHandler handle_transfer)
    : store_(store),
      handle_transfer_([this, handle_transfer = std::move(handle_transfer)](std::size_t bytes) {
        transferred_bytes_ += bytes;
        handle_transfer(bytes);
      }),
      file_(store.files, SpacePriority::Compaction, handle_transfer_),
      table_writer_(store.files, file_) {}

MergeStep TableMerger::write_step(MergePlan plan) {
  MergeStep step{.plan = std::move(plan)};
  const Region& region = step.plan.region;
  const RunSpan runs = step.plan.group->find_runs(region.first_run, region.last_run);
  const std::uint64_t table_bytes = store_.get_table_bytes();
  if (const Slice* const slice =
          step.plan.kind == MergeKind::Tier ? find_isolated_slice(runs, region) : nullptr;
      slice != nullptr && slice->table->file_bytes >= table_bytes / 2) {
    step.end_key = slice->end_key;
    step.moved_slice = *slice;
    return step;
  }
  step.read_error = copy_entries(runs, table_bytes, step);
  if (!step.read_error.is_ok()) {
    file_.discard_files();
    return step;
  }
  if (!table_writer_.is_empty()) {
    step.output = table_writer_.finish_table();
  }
  step.is_out_of_space = !file_.sync_files();
  return step;
}

Status TableMerger::copy_entries(RunSpan runs, std::uint64_t table_bytes, MergeStep& step) {
  const Region& region = step.plan.region;
  const bool has_oldest_run = runs.front() == step.plan.group->runs.front();
  transferred_bytes_ = 0;
  table_writer_.start_table({.full_bytes = table_bytes,
                             .expected_bytes = step.plan.live_bytes,
                             .is_compressed = has_oldest_run});
  const TableAccess access{.handle_transfer = &handle_transfer_};
  ValueReader values(store_.files, access);
  MergingCursor cursor(store_.files, runs,
                       {.begin = region.first_key,
                        .end = region.end_key,
                        .readahead_bytes = std::min(table_bytes / 2, merge_readahead_bytes),
                        .access = access});
  const std::uint64_t max_bytes =
      transferred_bytes_ + max_transferred_tables_per_step * table_bytes;
  step.end_key = region.end_key;
  for (; const RunCursor* entry = cursor.get_entry(); cursor.advance_entry()) {
    if (table_writer_.is_full(entry->get_key()) || transferred_bytes_ > max_bytes ||
        file_.has_failed()) {
      step.end_key = entry->get_key();
      break;
    }
    // A deletion hides nothing once it has reached the oldest run.
    if ((!has_oldest_run || !entry->get_payload().empty()) &&
        !step.plan.group->deleted_hashes.has_key(entry->get_key())) {
      if (Status status = copy_entry(*entry, values); !status.is_ok()) {
        return status;
      }
    }
  }
  return cursor.get_status();
}

Status TableMerger::copy_entry(const RunCursor& entry, ValueReader& values) {
  if (!entry.is_location()) {
    table_writer_.add_value(entry.get_key(), entry.get_payload());
    return {};
  }
  // A value of release 0.2 may be small enough for a block.
  const auto location = decode_trusted<ValueLocation>(entry.get_payload());
  const bool is_large = std::max(location.block.byte_count, location.block.decompressed_bytes) >=
                        store_.files.sizes.max_block_bytes;
  FileReader& file = values.get_file(entry, location);
  const Result<std::string_view> bytes =
      is_large ? file.read_stored_block(location.block) : file.read_block(location.block);
  if (bytes.is_ok() && is_large) {
    table_writer_.add_stored_value(entry.get_key(), *bytes, location.block);
  } else if (bytes.is_ok()) {
    table_writer_.add_value(entry.get_key(), *bytes);
  }
  return bytes.get_status();
}

void TableMerger::commit_step(const MergeStep& step) {
  const auto lock = store_.catalog.lock_changes();
  if (!step.read_error.is_ok()) {
    store_.planner.record_damage(step.plan);
  }
  if (!step.read_error.is_ok() || step.is_out_of_space) {
    return;
  }
  CatalogEdit edit{.removed_regions = {step.plan.region}};
  Region& region = edit.removed_regions.front();
  region.end_key = step.end_key;
  const std::shared_ptr<const GroupList> groups = store_.catalog.get_groups();
  const KeyGroup* const group = find_group(*groups, region.group);
  if (group == nullptr || group->find_runs(region.first_run, region.last_run).empty() ||
      group->deleted_hashes.ranges != step.plan.group->deleted_hashes.ranges) {
    // A batch has deleted the generation, or hashes that the output still has.
    if (step.output) {
      store_.files.spare_files.add_file(get_file_name(step.output->table.file, table_extension));
    }
    return;
  }
  if (step.output) {
    const RunSpan newer_runs = group->find_runs(region.last_run + 1, UINT64_MAX);
    compute_samples(
        step.output->sample_keys,
        [&](std::string_view key, bool is_record) {
          return find_sample(store_.files, newer_runs, key, is_record);
        },
        edit.tables.emplace_back(step.output->table));
  }
  if (!step.moved_slice) {
    mark_merged_samples(store_.files, *group, region, edit);
  }
  if (const auto slice = step.output ? step.output->slice : step.moved_slice) {
    edit.added_slices.emplace_back(*slice).run = region.first_run;
  }
  store_.planner.record_step(step.plan, step.end_key);
  std::ignore = store_.catalog.commit_edit(std::move(edit));  // It fails only while closing.
}

}  // namespace tandemkv
