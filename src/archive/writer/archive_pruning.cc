#include "archive/writer/archive_pruning.h"

#include <algorithm>
#include <map>
#include <thread>

#include "archive/catalog/manifest_search.h"
#include "archive/catalog/sequence_follower.h"
#include "archive/writer/archiver_state.h"

namespace tandemkv {
namespace {

using ObjectNames = std::vector<std::string>;
using Bases = std::vector<BaseReference>;

Bases list_bases(const ManifestIndex& manifest) {
  Bases bases;
  for (const ManifestIndex::Shard& item : manifest.shards) {
    bases.push_back(item.base);
  }
  return bases;
}

// No later manifest has an earlier base, or a base with an earlier marker's segment.
Status list_unneeded_segments(ArchiveCatalog& catalog, const Bases& first_bases,
                              ObjectNames& names) {
  std::map<SegmentStream, std::uint64_t> earlier_sequences;
  for (const BaseReference& base : first_bases) {
    const auto& [stream, sequence] = base.earlier_segment;
    std::uint64_t& earliest = earlier_sequences.try_emplace(stream, sequence).first->second;
    earliest = std::min(earliest, sequence);
  }
  const std::uint64_t first_generation = earlier_sequences.begin()->first.partitioning.generation;
  const Result<DirectoryListing> streams = catalog.get_store().list_directory(segment_directory);
  if (!streams.is_ok()) {
    return streams.get_status();
  }
  for (const std::string& name : streams->directories) {
    const std::optional<SegmentStream> stream = parse_stream_directory(name);
    if (!stream || stream->partitioning.generation > first_generation) {
      continue;
    }
    const auto earlier = earlier_sequences.find(*stream);
    const Result<ObjectNames> segments = catalog.list_names_before(
        make_stream_directory(*stream),
        earlier != earlier_sequences.end() ? earlier->second + 1 : UINT64_MAX);
    if (!segments.is_ok()) {
      return segments.get_status();
    }
    names.insert(names.end(), segments->begin(), segments->end());
  }
  return {};
}

// This includes the pieces of interrupted bases.
Status list_unneeded_bases(ObjectStore& store, const Bases& first_bases, ObjectNames& names) {
  std::map<ShardId, LogIndex> first_indexes;
  for (const BaseReference& base : first_bases) {
    const BaseId& id = base.id;
    LogIndex& first_index = first_indexes.try_emplace(id.shard, id.index).first->second;
    first_index = std::min(first_index, id.index);
  }
  for (const auto& [shard, first_index] : first_indexes) {
    const std::string directory = fmt::format("{}/{}", base_directory, shard);
    const Result<DirectoryListing> bases = store.list_directory(directory);
    if (!bases.is_ok()) {
      return bases.get_status();
    }
    for (const std::string& base : bases->directories) {
      if (parse_name_number(base).value_or(UINT64_MAX) >= first_index) {
        continue;
      }
      const Result<DirectoryListing> pieces =
          store.list_directory(fmt::format("{}/{}", directory, base));
      if (!pieces.is_ok()) {
        return pieces.get_status();
      }
      for (const std::string& piece : pieces->objects) {
        names.push_back(fmt::format("{}/{}/{}", directory, base, piece));
      }
    }
  }
  return {};
}

// A running creation then fails and is repeated, but a probe would report a defect of the store.
Status list_incomplete_objects(ObjectStore& store, ObjectNames& names) {
  const Result<DirectoryListing> listing = store.list_directory(incomplete_object_directory);
  if (!listing.is_ok()) {
    return listing.get_status();
  }
  for (const std::string& name : listing->objects) {
    if (!name.starts_with(probe_name_prefix)) {
      names.push_back(fmt::format("{}/{}", incomplete_object_directory, name));
    }
  }
  // Most creations that were running have ended by then.
  std::this_thread::sleep_for(std::chrono::seconds(names.empty() ? 0 : 1));
  return {};
}

// Adds what precedes first_bases to names.
Status list_unneeded_objects(ArchiveCatalog& catalog, const Bases& first_bases,
                             ObjectNames& names) {
  Status status = list_incomplete_objects(catalog.get_store(), names);
  status = status.is_ok() ? list_unneeded_segments(catalog, first_bases, names) : status;
  return status.is_ok() ? list_unneeded_bases(catalog.get_store(), first_bases, names) : status;
}

Status delete_objects(CatalogPool& pool, const ObjectNames& names) {
  return pool.process_items(names.size(), [&](std::size_t job_index, std::size_t index) {
    return pool.get_catalog(job_index).get_store().delete_object(names[index]);
  });
}

// It has no cut to retain.
Result<std::uint64_t> prune_standby_archive(CatalogPool& pool) {
  ArchiveCatalog& catalog = pool.get_catalog();
  const auto last = catalog.read_last_index<StandbyBasesIndex>(standby_base_directory);
  if (!last.is_ok() || last->index.bases.empty()) {
    return last.is_ok() ? Result<std::uint64_t>(0) : last.get_status();
  }
  Result<ObjectNames> names = catalog.list_names_before(standby_base_directory, last->number);
  Status status = names.is_ok() ? list_unneeded_objects(catalog, last->index.bases, *names)
                                : names.get_status();
  if (status.is_ok() && !names->empty()) {
    std::this_thread::sleep_for(max_observation_age);  // As for manifests.
    status = delete_objects(pool, *names);
  }
  return status.is_ok() ? Result<std::uint64_t>(names->size()) : status;
}

// Follows the last manifest, and before the first one the bases of a standby.
struct BaseFollower {
  explicit BaseFollower(ArchiveCatalog& catalog)
      : manifests(catalog, manifest_directory), standby_bases(catalog, standby_base_directory) {}

  [[nodiscard]] bool has_manifest() const { return manifests.get_last().number != 0; }
  // Waits until is_reached holds for the present bases.
  Status wait_for_bases(const std::function<bool(const Bases&)>& is_reached) {
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
      Status status = manifests.read_new_objects();
      status = status.is_ok() && !has_manifest() ? standby_bases.read_new_objects() : status;
      const Bases bases = has_manifest() ? list_bases(manifests.get_last().index)
                                         : standby_bases.get_last().index.bases;
      if (!status.is_ok() || (!bases.empty() && is_reached(bases))) {
        return status;
      }
    }
  }

  SequenceFollower<ManifestIndex> manifests;
  SequenceFollower<StandbyBasesIndex> standby_bases;
};

}  // namespace

Result<std::uint64_t> prune_archive(CatalogPool& pool, Duration retention) {
  ArchiveCatalog& catalog = pool.get_catalog();
  const Result<Manifest> last = catalog.read_last_index<ManifestIndex>(manifest_directory);
  if (!last.is_ok() || last->number == 0) {
    return last.is_ok() ? prune_standby_archive(pool) : last.get_status();
  }
  // So neither a stopped cluster nor one wrong clock shortens what is restorable.
  const std::int64_t limit_ms = std::min(last->index.get_latest_time_ms(), read_unix_time_ms()) -
                                retention / std::chrono::milliseconds(1);
  Result<Manifest> first =
      retention == Duration::zero() ? last : find_manifest_before(catalog, limit_ms, *last);
  if (first.is_ok() && first->number == 0) {
    first = read_first_manifest(catalog);
  }
  const Result<ObjectNames> manifests =
      first.is_ok() ? catalog.list_names_before(manifest_directory, first->number)
                    : first.get_status();
  if (!manifests.is_ok()) {
    return manifests.get_status();
  }
  // An archiver that is slightly behind would take a deleted number for the next, and create it.
  if (!manifests->empty() && retention < max_observation_age) {
    std::this_thread::sleep_for(max_observation_age - retention);
  }
  // In ascending order, so that an absent manifest after the first is certainly missing.
  for (const std::string& name : *manifests) {
    if (Status status = catalog.get_store().delete_object(name); !status.is_ok()) {
      return status;
    }
  }
  ObjectNames names;
  // After the store has lost segments, their successors can name an earlier base again. A child
  // without a base of its own in first needs all of its bases.
  const Bases first_bases = list_bases(first->index);
  Bases bases = first_bases;
  for (const BaseReference& base : list_bases(last->index)) {
    if (std::ranges::any_of(first_bases, [&](const BaseReference& first_base) {
          return first_base.id.shard == base.id.shard;
        })) {
      bases.push_back(base);
    }
  }
  Status status = list_unneeded_objects(catalog, bases, names);
  status = status.is_ok() ? delete_objects(pool, names) : status;
  if (const std::int64_t lag_ms = last->index.get_earliest_time_ms() - read_unix_time_ms();
      status.is_ok() && retention != Duration::zero() && lag_ms > max_cut_age_ms) {
    return make_error(ErrorCode::Unavailable,
                      "this machine's clock is {} ms behind the last cut, so that much more than "
                      "the retention is kept; correct the wrong clock",
                      lag_ms);
  }
  return status.is_ok() ? Result<std::uint64_t>(manifests->size() + names.size()) : status;
}

Status check_erasure(const ObjectStore& store) {
  return store.has_kept_deleted_object()
             ? Status{ErrorCode::InvalidArgument,
                      "the bucket has versioning, so a pruning neither erases values nor frees "
                      "space; delete the noncurrent versions too, as by a lifecycle rule"}
             : Status();
}

Status renew_bases(ArchiveCatalog& catalog, const ProgressHandler& report_progress) {
  const Result<std::uint64_t> last_number = catalog.find_last_number(renewal_directory);
  if (!last_number.is_ok()) {
    return last_number.get_status();
  }
  report_progress("waiting for new bases, which need `archive run` for every part");
  // The store may have lost renewals whose numbers the bases have.
  std::uint64_t used_number = *last_number;
  BaseFollower follower(catalog);
  Status status = follower.wait_for_bases([&](const Bases& bases) {
    for (const BaseReference& base : bases) {
      used_number = std::max(used_number, base.renewal_number);
    }
    return true;
  });
  // A renewal that another command has created since the listing serves as well.
  for (std::uint64_t number = *last_number; status.is_ok() && number <= used_number; ++number) {
    status = catalog
                 .create_object(make_numbered_name(renewal_directory, number + 1),
                                RenewalIndex{read_unix_time_ms()})
                 .get_status();
  }
  if (!status.is_ok()) {
    return status;
  }
  return follower.wait_for_bases([&](const Bases& bases) {
    const std::size_t renewed_count = std::ranges::count_if(
        bases, [&](const BaseReference& base) { return base.renewal_number > used_number; });
    report_progress(fmt::format("{} of {} shards have a new base; each needs `archive run`",
                                renewed_count, bases.size()));
    return renewed_count == bases.size();
  });
}

}  // namespace tandemkv
