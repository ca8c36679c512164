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

fs::path get_set_aside_path(const fs::path& directory, int number) {
  return fmt::format("{}.corrupt-{}", canonical(directory).native(), number);
}

fs::path find_free_set_aside_path(const fs::path& directory) {
  int number = 1;
  while (exists(get_set_aside_path(directory, number))) {
    ++number;
  }
  return get_set_aside_path(directory, number);
}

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

// A missing or unreadable file is damage, which a read reports. A lack of permissions is not.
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
    if (const Result<std::string> value =
            read_newest_value(store.files, *store.catalog.get_groups(), key);
        !value.is_ok()) {
      return OpenFailure{"unreadable metadata: " + value.get_status().message, true};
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
std::optional<OpenFailure> upgrade_store(const TableStoreOptions& options, OpenedStore& store) {
  spdlog::info("converting the record store of release 0.1 once");
  bool has_damage = false;
  if (auto failure = import_rocksdb(store, options.can_set_aside_corrupt_store, has_damage)) {
    return failure;
  }
  if (has_damage) {
    const fs::path backup_directory = find_free_set_aside_path(options.directory);
    spdlog::error("keeping the files of the damaged store in {}", backup_directory.native());
    create_directory(backup_directory, options.directory);
    for (const fs::directory_entry& entry : fs::directory_iterator(options.directory)) {
      if (is_rocksdb_file(entry.path()) || entry.path().filename() == current_name) {
        create_hard_link(entry.path(), backup_directory / entry.path().filename());
      }
    }
  }
  remove(options.directory / current_name);
  create_directory(options.directory / current_name);
  sync_entries(*store.files.directory);
  return std::nullopt;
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
    return OpenFailure{"it has tables, but no catalog", true};
  } else if (auto failure = read_catalog(directory, contents)) {
    return failure;
  }
  store = std::make_unique<OpenedStore>(std::move(locked_directory),
                                        StoreSizes{.index_cache_bytes = options.index_cache_bytes},
                                        contents);
  if (auto failure = check_files(*store, options.last_shard)) {
    return failure;
  }
  if (!needs_upgrade) {
    create_directory(options.directory / current_name);
    remove_files(options.directory, is_rocksdb_file);
  }
  store->start_writing();
  if (needs_upgrade) {
    if (auto failure = upgrade_store(options, *store)) {
      remove_converted_files(directory);
      remove_conversion_marker(directory);
      return failure;
    }
    remove_files(options.directory, is_rocksdb_file);
  }
  remove_conversion_marker(directory);
  store->has_lost_contents =
      store->catalog.get_groups()->empty() && exists(get_set_aside_path(options.directory, 1));
  return std::nullopt;
}

Result<std::unique_ptr<OpenedStore>> open_or_set_aside(const TableStoreOptions& options) {
  const fs::path& directory = options.directory;
  Result<FileDescriptor> lock = lock_directory(directory);
  if (!lock.is_ok()) {
    return lock.get_status();
  }
  std::unique_ptr<OpenedStore> store;
  const std::optional<OpenFailure> failure = open_locked_store(
      options, FileDescriptor(fcntl(lock->get_number(), F_DUPFD_CLOEXEC, 0)), store);
  if (!failure) {
    return store;
  }
  if (!failure->is_corrupt) {
    return make_error(ErrorCode::IoError, "cannot open the record store {}: {}", directory.native(),
                      failure->message);
  }
  if (!options.can_set_aside_corrupt_store) {
    return make_error(ErrorCode::IoError,
                      "the record store {} is corrupt and no other replica can rebuild it; repair "
                      "it or restore a backup ({})",
                      directory.native(), failure->message);
  }
  const fs::path new_path = find_free_set_aside_path(directory);
  spdlog::error("moving the corrupt record store {} to {} ({})", directory.native(),
                new_path.native(), failure->message);
  const fs::path old_path = canonical(directory);  // directory may be a symbolic link.
  rename(old_path, new_path);
  create_directory(old_path, new_path);
  if (Status status = sync_directory_entries(old_path.parent_path()); !status.is_ok()) {
    return status;
  }
  TableStoreOptions retry_options = options;
  retry_options.can_set_aside_corrupt_store = false;
  return open_or_set_aside(retry_options);
}

}  // namespace

Result<std::unique_ptr<OpenedStore>> open_store_files(const TableStoreOptions& options) {
  try {
    return open_or_set_aside(options);
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::IoError, "cannot open the record store: {}", error.what());
  }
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
