#include "archive/writer/store_auditor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tandemkv {

Result<std::string> find_absent_base_object(ArchiveCatalog& catalog, BaseId id) {
  const auto base = catalog.find_object<BaseIndex>(make_base_name(id));
  if (!base.is_ok() || !*base) {
    return base.is_ok() ? Result(make_base_name(id)) : base.get_status();
  }
  const std::string directory = make_base_directory(id);
  const Result<DirectoryListing> listing = catalog.get_store().list_directory(directory);
  if (!listing.is_ok()) {
    return listing.get_status();
  }
  for (std::size_t number = 0; number < (*base)->index.last_keys.size(); ++number) {
    if (std::string name = make_base_piece_name(id, number);
        !std::ranges::binary_search(listing->objects, name.substr(directory.size() + 1))) {
      return name;
    }
  }
  return std::string();
}

Status StoreAuditor::run_step() {
  constexpr int time_share_divisor = 20;
  constexpr std::chrono::nanoseconds max_audit_interval = std::chrono::hours(1);
  const auto start_time = std::chrono::steady_clock::now();
  if (start_time < next_audit_time_) {
    return {};
  }
  Status status = audit_store();
  if (status.is_ok()) {
    next_audit_time_ =
        start_time + std::min(time_share_divisor * (std::chrono::steady_clock::now() - start_time),
                              max_audit_interval);
  }
  return status;
}

Status StoreAuditor::restore_identity() {
  const auto bytes = catalog_.get_store().read_object(archive_identity_name);
  if (!bytes.is_ok() || *bytes) {
    return bytes.get_status();
  }
  spdlog::error("the store has lost object {}; creating it again", archive_identity_name);
  ++state_.loss_count;
  return catalog_.create_identity("").get_status();
}

Result<StoreAuditor::AbsentNames> StoreAuditor::find_absent_objects(
    const NumberedIndex<SegmentIndex>& last) {
  // A base from before a repartitioning needs the rest of its stream, and all of this one.
  std::map<SegmentStream, std::uint64_t> earlier_sequences;
  for (const SegmentChunk& chunk : last.index.chunks) {
    if (const auto& [stream, sequence] = chunk.base.earlier_segment; chunk.base.is_set()) {
      std::uint64_t& earliest = earlier_sequences.try_emplace(stream, sequence).first->second;
      earliest = std::min(earliest, sequence);
      if (stream != stream_) {
        earlier_sequences[stream_] = 0;
      }
    }
  }
  std::map<SegmentStream, SegmentId> absent_segments;
  for (const auto& [stream, sequence] : earlier_sequences) {
    const std::string directory = make_stream_directory(stream);
    Result<std::uint64_t> number =
        stream == stream_ ? last.number : catalog_.find_last_number(directory);
    number =
        number.is_ok() ? catalog_.find_absent_number(directory, sequence + 1, *number) : number;
    if (!number.is_ok()) {
      return number.get_status();
    }
    absent_segments[stream] = {stream, *number};
  }
  AbsentNames names;
  for (const SegmentChunk& chunk : last.index.chunks) {
    const BaseReference& base = chunk.base;
    if (!base.is_set() || names.contains(base.id)) {
      continue;
    }
    Result<std::string> name = find_absent_base_object(catalog_, base.id);
    if (!name.is_ok()) {
      return name.get_status();
    }
    names[base.id] = std::move(*name);
    for (const SegmentStream& stream : {base.earlier_segment.stream, stream_}) {
      if (const SegmentId absent = absent_segments[stream];
          absent.is_set() && absent > base.earlier_segment) {
        names[base.id] = make_segment_name(absent);
      }
    }
  }
  return names;
}

Status StoreAuditor::audit_store() {
  const std::string directory = make_stream_directory(stream_);
  auto last = catalog_.read_last_index<SegmentIndex>(directory);
  if (!last.is_ok() || last->number == 0) {
    return last.get_status();
  }
  // The checksum of that segment shows that the store has an archive of this cluster.
  Status status = restore_identity();
  const Result<AbsentNames> names = status.is_ok() ? find_absent_objects(*last) : status;
  // A base that has been replaced meanwhile may be pruned.
  last = names.is_ok() ? catalog_.read_last_index<SegmentIndex>(directory) : names.get_status();
  if (status = last.is_ok() ? catalog_.check_identity() : last.get_status(); !status.is_ok()) {
    return status;
  }
  for (const SegmentChunk& chunk : last->index.chunks) {
    if (const auto name = names->find(chunk.base.id);
        name != names->end() && state_.set_base_usable(name->first, name->second.empty()) &&
        !name->second.empty()) {
      spdlog::error(
          "the store has lost object {}; no cut is restorable until shard {} has a new "
          "base",
          name->second, chunk.shard);
      ++state_.loss_count;
    }
  }
  return {};
}

}  // namespace tandemkv
