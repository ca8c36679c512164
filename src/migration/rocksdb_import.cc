#include "migration/rocksdb_import.h"

#include <rocksdb/db.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <string>
#include <vector>

#include "store/tables/batch_writer.h"
#include "store/tables/table_merger.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t batch_bytes = 8 * mebibyte;

// RocksDB wraps missing files and I/O errors in Corruption. Those are not damage, since the next
// start may succeed.
OpenFailure make_failure(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  const auto has_text = [&](const char* part) { return text.find(part) != std::string::npos; };
  return {text, status.IsCorruption() && !has_text("IO error") && !has_text("No such file")};
}

// Before version 8.7, an iterator that applies range deletions can drop a read error and skip keys
// (journal/storage/damage.md). So one that ignores them lists the keys, and Get confirms each
// deletion.
rocksdb::Status visit_pairs(rocksdb::DB& database, const KeyRange& range, const auto& visit_pair) {
  const rocksdb::Slice end(range.end);
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &end;
  options.readahead_size = 256 * kibibyte;
  const std::unique_ptr<rocksdb::Iterator> live_keys(database.NewIterator(options));
  options.ignore_range_deletions = true;
  const std::unique_ptr<rocksdb::Iterator> all_keys(database.NewIterator(options));
  live_keys->Seek(range.begin);
  for (all_keys->Seek(range.begin); all_keys->Valid(); all_keys->Next()) {
    if (std::string value; live_keys->Valid() && live_keys->key() == all_keys->key()) {
      live_keys->Next();
    } else if (auto status = database.Get({}, all_keys->key(), &value); status.IsNotFound()) {
      continue;
    } else if (!status.ok()) {
      return status;
    }
    if (!visit_pair(StorePair{all_keys->key().ToStringView(), all_keys->value().ToStringView()})) {
      return rocksdb::Status::NoSpace("the conversion needs as much free space as the store has");
    }
  }
  return all_keys->status();
}

// RocksDB compresses too, so the copy could otherwise need several times its space.
// Also runs the merges that are due, which join the runs of a large shard.
bool write_batch(OpenedStore& store, StoreBatch& batch) {
  if (!BatchWriter(store, ignore_transfer, /*is_compressed=*/true).write_batch(batch)) {
    return false;
  }
  batch.pairs.clear_contents();
  TableMerger merger(store, ignore_transfer);
  while (std::optional<MergePlan> plan = store.plan_merge()) {
    const MergeStep step = merger.write_step(std::move(*plan));
    if (merger.commit_step(step); step.is_out_of_space) {
      break;
    }
  }
  store.catalog.release_unused_files();
  while (store.files.spare_files.delete_excess(0) > 0) {
  }
  return true;
}

rocksdb::Status copy_range(rocksdb::DB& database, const KeyRange& range, OpenedStore& store) {
  StoreBatch batch;
  const rocksdb::Status status = visit_pairs(database, range, [&](const StorePair& pair) {
    encode_fields(batch.pairs, pair);
    return batch.pairs.get_size() < batch_bytes || write_batch(store, batch);
  });
  return !status.ok() || write_batch(store, batch)
             ? status
             : rocksdb::Status::NoSpace("the conversion needs as much free space as the store has");
}

}  // namespace

std::optional<OpenFailure> import_rocksdb(OpenedStore& store, bool accepts_damage,
                                          bool& has_damage) {
  rocksdb::Options options;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  // With the default of -1, a fully compacted database opens as a CompactedDBImpl, whose Get
  // ignores range deletions.
  options.max_open_files = 256;
  options.max_file_opening_threads = 1;
  rocksdb::DB* handle = nullptr;
  rocksdb::Status status =
      rocksdb::DB::OpenForReadOnly(options, store.files.directory->get_path(), &handle);
  const std::unique_ptr<rocksdb::DB> database(handle);
  // A shard without metadata has completed no checkpoint, so the WAL has all of its entries.
  const KeyRange metadata_range{std::string(metadata_prefix),
                                std::string(metadata_prefix) + '\xFF'};
  std::vector<std::string> groups;
  const auto add_group = [&](const StorePair& pair) {
    if (const std::optional<KeyOwner> owner = find_key_owner(pair.key);
        owner && pair.key == get_shard_metadata_key(owner->shard)) {
      std::uint32_t generation = 0;  // The first field.
      Decoder(pair.value)(generation);
      groups.push_back(get_generation_prefix(owner->shard, generation));
    }
    return true;
  };
  status = status.ok() ? visit_pairs(*database, metadata_range, add_group) : status;
  status = status.ok() ? copy_range(*database, metadata_range, store) : status;
  if (!status.ok()) {
    return make_failure(status);
  }
  for (const std::string& group : groups) {
    if (status = copy_range(*database, get_prefix_range(group), store); status.ok()) {
      continue;
    }
    if (OpenFailure failure = make_failure(status); !failure.is_corrupt || !accepts_damage) {
      return failure;
    }
    spdlog::error("cannot convert shard {}: {}", find_key_owner(group).value().shard,
                  status.ToString());
    has_damage = true;
    store.mark_unreadable(group);
  }
  return std::nullopt;
}

bool is_rocksdb_file(const std::filesystem::path& path) {
  const std::string name = path.filename();
  for (const char* prefix : {"MANIFEST-", "OPTIONS-", "IDENTITY", "LOCK", "LOG", "CORRUPT"}) {
    if (name.starts_with(prefix)) {
      return true;
    }
  }
  const std::filesystem::path extension = path.extension();
  return extension == ".sst" || extension == ".log" || extension == ".trash" ||
         extension == ".ingest";
}

}  // namespace tandemkv
