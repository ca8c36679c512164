#include "store/posix/store_opening.h"

#include <absl/algorithm/container.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <optional>

#include "common/check.h"
#include "common/files.h"
#include "migration/store_conversion.h"
#include "runtime/file_operations.h"
#include "store/posix/posix_directory.h"
#include "store/posix/quarantine.h"
#include "store/tables/store_reads.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

bool has_catalog(const fs::path& directory) {
  return absl::c_any_of(catalog_names, [&](const char* name) {
    std::error_code error;
    return exists(directory / name, error) || error;
  });
}

// A missing or unreadable file of cells is damage, which a read reports. A lack of permissions is
// not. Of the metadata, only a wrong checksum is, since a file may be back at the next start.
std::optional<OpenFailure> check_files(OpenedStore& store, const TableStoreOptions& options) {
  for (const std::string& name : store.files.directory->list_files()) {
    if (const fs::path path = store.files.directory->get_path() / name;
        store.catalog.is_file_used(name) &&
        faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0 &&
        (errno == EACCES || errno == EPERM || errno == ELOOP)) {
      return OpenFailure{make_file_error("cannot read", path).message};
    }
  }
  std::size_t last_shard = to_integer(options.last_shard);
  if (const Result<std::string> node_metadata =
          read_newest_value(store.files, *store.catalog.get_groups(), node_metadata_key);
      node_metadata.is_ok() && options.count_split_shards) {
    last_shard += options.count_split_shards(*node_metadata);
  }
  for (const std::string& key : list_metadata_keys(static_cast<ShardId>(last_shard))) {
    const std::uint64_t failed_read_count = store.files.directory->get_failed_read_count();
    if (const Result<std::string> value =
            read_newest_value(store.files, *store.catalog.get_groups(), key);
        !value.is_ok()) {
      return OpenFailure{"unreadable metadata: " + value.get_status().message,
                         store.files.directory->get_failed_read_count() == failed_read_count};
    }
  }
  return std::nullopt;
}

void prepare_writing(OpenedStore& store) {
  const OpeningPhase phase = std::exchange(store.phase, OpeningPhase::Writing);
  finish_conversion(store, phase == OpeningPhase::Converted);
  if (phase == OpeningPhase::Reading) {
    store.start_writing();
  }
}

std::optional<OpenFailure> open_locked_store(const TableStoreOptions& options, FileDescriptor lock,
                                             std::unique_ptr<OpenedStore>& store) {
  std::unique_ptr<StoreDirectory> locked_directory =
      make_posix_directory(options.directory, std::move(lock), options.disk_space);
  StoreDirectory& directory = *locked_directory;
  const bool needs_upgrade = has_rocksdb_store(options.directory);
  CatalogContents contents;
  if (needs_upgrade) {
    if (auto failure = begin_conversion(directory, has_catalog(options.directory))) {
      return failure;
    }
  } else if (!has_catalog(options.directory) && has_stored_keys(options.directory)) {
    return OpenFailure{"it has tables, but no catalog"};
  } else if (auto failure = read_catalog(directory, contents)) {
    return failure;
  }
  store = std::make_unique<OpenedStore>(std::move(locked_directory),
                                        StoreSizes{.index_cache_bytes = options.index_cache_bytes},
                                        contents);
  if (auto failure = check_files(*store, options)) {
    return failure;
  }
  if (needs_upgrade) {
    if (auto failure = convert_store(*store, options.can_quarantine_corrupt_store)) {
      return failure;
    }
  }
  // A new store has nothing to lose, and must exist before the first WAL segment.
  if (!options.defers_writing || !has_store(options.directory)) {
    prepare_writing(*store);
  }
  store->has_lost_contents =
      store->catalog.get_groups()->empty() && exists(get_quarantine_path(options.directory, 1));
  return std::nullopt;
}

bool is_store_file(const fs::path& path) {
  return is_data_file(path.native()) || path.stem() == "catalog" || is_conversion_file(path);
}

Result<std::unique_ptr<OpenedStore>> open_or_quarantine(const TableStoreOptions& options) {
  const fs::path& directory = options.directory;
  Result<FileDescriptor> lock = lock_directory(directory);
  if (!lock.is_ok()) {
    return lock.get_status();
  }
  std::unique_ptr<OpenedStore> store;
  const auto open_store = [&] {
    return open_locked_store(options, FileDescriptor(fcntl(lock->get_number(), F_DUPFD_CLOEXEC, 0)),
                             store);
  };
  std::optional<OpenFailure> failure = open_store();
  if (failure && failure->is_corrupt && options.can_quarantine_corrupt_store) {
    spdlog::error("the record store {} is corrupt ({})", directory.native(), failure->message);
    // The WAL goes first, since a store without it is refused, while a new store would recycle it.
    if (has_file_with_extension(options.wal_directory, ".wal")) {
      const Result<FileDescriptor> wal_lock = lock_directory(options.wal_directory);
      if (!wal_lock.is_ok()) {
        return wal_lock.get_status();
      }
      const auto is_segment = [](const fs::path& path) { return path.extension() == ".wal"; };
      spdlog::error(
          "moved its WAL to {}",
          quarantine_files(options.wal_directory, QuarantineMode::Move, is_segment).native());
    }
    spdlog::error("moved the corrupt record store to {}",
                  quarantine_files(directory, QuarantineMode::Move, is_store_file).native());
    failure = open_store();
  }
  if (!failure) {
    return store;
  }
  if (failure->is_corrupt) {
    return make_error(ErrorCode::IoError,
                      "the record store {} is corrupt and no other replica can rebuild it; repair "
                      "it or restore a backup ({})",
                      directory.native(), failure->message);
  }
  return make_error(ErrorCode::IoError, "cannot open the record store {}: {}{}", directory.native(),
                    failure->message,
                    options.can_quarantine_corrupt_store
                        ? "; if that cannot be corrected, empty both wal/ and store/ so that the "
                          "other replicas rebuild the node"
                        : "");
}

// Returns the result of function, or its exception as an error.
template <typename Function>
std::invoke_result_t<Function> catch_file_errors(const Function& function) {
  try {
    return function();
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::IoError, "cannot open the record store: {}", error.what());
  }
}

}  // namespace

Result<std::unique_ptr<OpenedStore>> open_store_files(const TableStoreOptions& options) {
  return catch_file_errors([&] { return open_or_quarantine(options); });
}

Status finish_opening(OpenedStore& store) {
  return catch_file_errors([&] {
    prepare_writing(store);
    return Status();
  });
}

Status cancel_opening(OpenedStore& store) {
  return catch_file_errors([&] {
    if (store.phase == OpeningPhase::Converted) {
      remove_conversion(*store.files.directory);
    }
    return Status();
  });
}

bool has_store(const fs::path& directory) {
  return has_catalog(directory) || has_rocksdb_store(directory);
}

bool has_stored_keys(const fs::path& directory) {
  return has_file_with_extension(directory, table_extension) ||
         has_file_with_extension(directory, ".sst");
}

}  // namespace tandemkv
