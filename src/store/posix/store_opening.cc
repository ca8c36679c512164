#include "store/posix/store_opening.h"

#include <absl/algorithm/container.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <optional>

#include "common/check.h"
#include "common/files.h"
#include "runtime/file_operations.h"
#include "store/posix/posix_directory.h"
#include "store/posix/quarantine.h"
#include "store/posix/rocksdb_import.h"
#include "store/tables/store_reads.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

// As a file, it marks the RocksDB database of release 0.1. As a directory, it keeps that release
// from starting, which would otherwise find an empty store.
constexpr const char* current_name = "CURRENT";
// An empty directory. While it exists, the tables and catalogs hold only copies from that database.
constexpr const char* conversion_marker_name = "CONVERTING";

bool has_catalog(const fs::path& directory) {
  return absl::c_any_of(catalog_names, [&](const char* name) {
    std::error_code error;
    return exists(directory / name, error) || error;
  });
}

void remove_files(const fs::path& directory, const auto& should_remove) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (should_remove(entry.path())) {
      remove(entry.path());
    }
  }
}

// A missing or unreadable file of cells is damage, which a read reports. A lack of permissions is
// not. Of the metadata, only a wrong checksum is, since a file may be back at the next start.
std::optional<OpenFailure> check_files(OpenedStore& store, ShardId last_shard) {
  for (const std::string& name : store.files.directory->list_files()) {
    if (const fs::path path = store.files.directory->get_path() / name;
        store.catalog.is_file_used(name) &&
        faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0 &&
        (errno == EACCES || errno == EPERM || errno == ELOOP)) {
      return OpenFailure{make_file_error("cannot read", path).message};
    }
  }
  for (const std::string& key : list_metadata_keys(last_shard)) {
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

void sync_entries(StoreDirectory& directory) {
  if (const std::error_code error = directory.sync_entries()) {
    throw fs::filesystem_error("cannot sync", directory.get_path(), error);
  }
}

void remove_converted_files(StoreDirectory& directory) {
  remove_files(directory.get_path(), [](const fs::path& path) {
    return is_data_file(path.native()) || path.stem() == "catalog";
  });
  sync_entries(directory);
}

void remove_conversion_marker(StoreDirectory& directory) {
  if (remove(directory.get_path() / conversion_marker_name)) {
    sync_entries(directory);
  }
}

// Fails without a change if the directory has tables or catalogs that no conversion has left.
std::optional<OpenFailure> begin_conversion(StoreDirectory& directory) {
  if (!exists(directory.get_path() / conversion_marker_name) &&
      (has_catalog(directory.get_path()) ||
       has_file_with_extension(directory.get_path(), table_extension))) {
    return OpenFailure{
        "it has both the file CURRENT of release 0.1 and the tables or catalogs of a later "
        "release; restore one complete copy of the data directory, or empty the data directory so "
        "that the other replicas rebuild it"};
  }
  create_directory(directory.get_path() / conversion_marker_name);
  remove_converted_files(directory);
  return std::nullopt;
}

// The import takes effect when CURRENT is removed. Until then, each start repeats it.
void commit_conversion(OpenedStore& store) {
  const fs::path& directory = store.files.directory->get_path();
  if (store.has_unconverted_groups) {
    const fs::path path =
        quarantine_files(directory, QuarantineMode::Link, [](const fs::path& file) {
          return is_rocksdb_file(file) || file.filename() == current_name;
        });
    spdlog::error("keeping the files of the damaged store in {}", path.native());
  }
  remove(directory / current_name);
  create_directory(directory / current_name);
  sync_entries(*store.files.directory);
}

void remove_conversion(StoreDirectory& directory) {
  remove_converted_files(directory);
  remove_conversion_marker(directory);
}

void prepare_writing(OpenedStore& store) {
  const fs::path& directory = store.files.directory->get_path();
  const OpeningPhase phase = std::exchange(store.phase, OpeningPhase::Writing);
  if (phase == OpeningPhase::Converted) {
    commit_conversion(store);
  }
  create_directory(directory / current_name);
  remove_files(directory, is_rocksdb_file);
  if (phase == OpeningPhase::Reading) {
    store.start_writing();
  }
  remove_conversion_marker(*store.files.directory);
}

std::optional<OpenFailure> open_locked_store(const TableStoreOptions& options, FileDescriptor lock,
                                             std::unique_ptr<OpenedStore>& store) {
  std::unique_ptr<StoreDirectory> locked_directory =
      make_posix_directory(options.directory, std::move(lock), options.disk_space);
  StoreDirectory& directory = *locked_directory;
  const bool needs_upgrade = is_regular_file(options.directory / current_name);
  CatalogContents contents;
  if (needs_upgrade) {
    if (auto failure = begin_conversion(directory)) {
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
  if (auto failure = check_files(*store, options.last_shard)) {
    return failure;
  }
  if (needs_upgrade) {
    spdlog::info("converting the record store of release 0.1 once");
    store->start_writing();
    if (auto failure = import_rocksdb(*store, options.can_quarantine_corrupt_store,
                                      store->has_unconverted_groups)) {
      remove_conversion(directory);
      return failure;
    }
    store->phase = OpeningPhase::Converted;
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
  return is_data_file(path.native()) || path.stem() == "catalog" || is_rocksdb_file(path) ||
         path.filename() == current_name || path.filename() == conversion_marker_name;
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
  std::error_code ignored_error;
  return has_catalog(directory) || is_regular_file(directory / current_name, ignored_error);
}

bool has_stored_keys(const fs::path& directory) {
  return has_file_with_extension(directory, table_extension) ||
         has_file_with_extension(directory, ".sst");
}

}  // namespace tandemkv
