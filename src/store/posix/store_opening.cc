#include "store/posix/store_opening.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <optional>

#include "common/check.h"
#include "common/files.h"
#include "runtime/file_operations.h"
#include "store/posix/rocksdb_import.h"
#include "store/posix/store_reads.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

// As a file, it marks the RocksDB database of release 0.1. As a directory, it keeps that release
// from starting, which would otherwise find an empty store.
constexpr const char* current_name = "CURRENT";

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

bool is_own_file(const fs::path& path) {
  return path.extension() == table_extension || path.extension() == copy_extension ||
         path.extension() == values_extension;
}

void remove_files(const fs::path& directory, const auto& should_remove) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (should_remove(entry.path())) {
      remove(entry.path());
    }
  }
}

// A missing or unreadable file is damage, which a read reports. A lack of permissions is not.
std::optional<OpenFailure> check_files(const OpenedStore& store, ShardId last_shard) {
  const std::shared_ptr<const PartitionList> partitions = store.catalog.get_partitions();
  for (const auto& partition : *partitions) {
    for (const TableInfo& table : partition->tables) {
      std::vector<std::string> names{get_file_name(table.file, table_extension)};
      for (const ValueFileUsage& usage : table.value_files) {
        names.push_back(get_file_name(usage.file, values_extension));
      }
      for (const std::string& name : names) {
        if (faccessat(store.directory.lock.get_number(), name.c_str(), R_OK, AT_EACCESS) != 0 &&
            (errno == EACCES || errno == EPERM || errno == ELOOP)) {
          return OpenFailure{make_file_error("cannot read", store.directory.path / name).message};
        }
      }
    }
  }
  IndexCache index_cache(4 * mebibyte);
  for (const std::string& key : list_metadata_keys(last_shard)) {
    if (const Result<std::string> value =
            read_newest_value(store.directory, *partitions, key, &index_cache);
        !value.is_ok()) {
      return OpenFailure{"unreadable metadata: " + value.get_status().message, true};
    }
  }
  return std::nullopt;
}

void remove_unused_files(const OpenedStore& store) {
  absl::flat_hash_set<std::string> used_names;
  for (const auto& partition : *store.catalog.get_partitions()) {
    for (std::string& name : list_file_names(*partition)) {
      used_names.insert(std::move(name));
    }
  }
  remove_files(store.directory.path, [&](const fs::path& path) {
    return is_own_file(path) ? !used_names.contains(path.filename().native())
                             : is_rocksdb_file(path);
  });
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
  store.directory.sync_entries();
  return std::nullopt;
}

std::optional<OpenFailure> open_locked_store(const TableStoreOptions& options, FileDescriptor lock,
                                             std::unique_ptr<OpenedStore>& store) {
  StoreDirectory directory{options.directory, std::move(lock), options.disk_space};
  const bool needs_upgrade = is_regular_file(directory.path / current_name);
  CatalogEdit state;
  if (needs_upgrade) {
    remove_files(directory.path, [](const fs::path& path) {
      return is_own_file(path) || path.stem() == "catalog";
    });
  } else if (has_catalog(directory.path) || has_stored_keys(directory.path)) {
    if (auto failure = read_catalog(directory, state)) {
      return failure;
    }
  }
  store = std::make_unique<OpenedStore>(std::move(directory), state);
  if (auto failure = check_files(*store, options.last_shard)) {
    return failure;
  }
  if (!needs_upgrade) {
    create_directory(options.directory / current_name);
    remove_unused_files(*store);
  }
  CHECK_INVARIANT(store->catalog.write_state(), "the store has closed while it opened");
  if (needs_upgrade) {
    if (auto failure = upgrade_store(options, *store)) {
      remove_files(options.directory, [](const fs::path& path) {
        return is_own_file(path) || path.stem() == "catalog";
      });
      return failure;
    }
    remove_unused_files(*store);
  }
  store->has_lost_contents =
      store->catalog.get_partitions()->empty() && exists(get_set_aside_path(options.directory, 1));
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
