#include "migration/store_conversion.h"

#include <spdlog/spdlog.h>

#include "common/files.h"
#include "migration/rocksdb_import.h"
#include "runtime/file_operations.h"
#include "store/posix/quarantine.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

// As a file, it marks the RocksDB database of release 0.1. As a directory, it keeps that release
// from starting, which would otherwise find an empty store.
constexpr const char* current_name = "CURRENT";
// An empty directory. While it exists, the tables and catalogs hold only copies from that database.
constexpr const char* conversion_marker_name = "CONVERTING";

void remove_files(const fs::path& directory, const auto& should_remove) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (should_remove(entry.path())) {
      remove(entry.path());
    }
  }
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

}  // namespace

bool has_rocksdb_store(const fs::path& directory) {
  std::error_code ignored_error;
  return is_regular_file(directory / current_name, ignored_error);
}

bool is_conversion_file(const fs::path& path) {
  return is_rocksdb_file(path) || path.filename() == current_name ||
         path.filename() == conversion_marker_name;
}

std::optional<OpenFailure> begin_conversion(StoreDirectory& directory, bool has_catalog) {
  if (!exists(directory.get_path() / conversion_marker_name) &&
      (has_catalog || has_file_with_extension(directory.get_path(), table_extension))) {
    return OpenFailure{
        "it has both the file CURRENT of release 0.1 and the tables or catalogs of a later "
        "release; restore one complete copy of the data directory, or empty the data directory so "
        "that the other replicas rebuild it"};
  }
  create_directory(directory.get_path() / conversion_marker_name);
  remove_converted_files(directory);
  return std::nullopt;
}

std::optional<OpenFailure> convert_store(OpenedStore& store, bool accepts_damage) {
  spdlog::info("converting the record store of release 0.1 once");
  store.start_writing();
  if (auto failure = import_rocksdb(store, accepts_damage, store.has_unconverted_groups)) {
    remove_conversion(*store.files.directory);
    return failure;
  }
  store.phase = OpeningPhase::Converted;
  return std::nullopt;
}

void finish_conversion(OpenedStore& store, bool is_converted) {
  const fs::path& directory = store.files.directory->get_path();
  if (is_converted) {
    commit_conversion(store);
  }
  create_directory(directory / current_name);
  remove_files(directory, is_rocksdb_file);
  remove_conversion_marker(*store.files.directory);
}

void remove_conversion(StoreDirectory& directory) {
  remove_converted_files(directory);
  remove_conversion_marker(directory);
}

}  // namespace tandemkv
