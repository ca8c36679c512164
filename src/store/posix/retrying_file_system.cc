#include "store/posix/retrying_file_system.h"

#include <rocksdb/file_system.h>

#include <string>
#include <utility>

namespace tandemkv {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

IOStatus retry_write(const RocksdbDatabase& database, std::string_view path, const auto& write) {
  const bool is_compaction = path.ends_with(".sst");
  const SpacePriority priority =
      path.ends_with(".ingest") ? SpacePriority::Batch : SpacePriority::Metadata;
  if (is_compaction && database.is_closing) {
    return IOStatus::NoSpace("the record store is closing");
  }
  while (true) {
    IOStatus status = write();
    if (!status.IsNoSpace() || database.is_closing) {
      return status;
    }
    if (!is_compaction) {
      wait_for_disk_space(database.disk_space, priority);
    } else if (database.disk_space == nullptr ||
               !database.disk_space->release_reserve(SpacePriority::Compaction)) {
      return status;
    }
  }
}

class RetryingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  RetryingFile(const RocksdbDatabase& database, std::string path,
               std::unique_ptr<FSWritableFile> file)
      : FSWritableFileOwnerWrapper(std::move(file)), database_(database), path_(std::move(path)) {}

  using FSWritableFileOwnerWrapper::Append;
  using FSWritableFileOwnerWrapper::PositionedAppend;

  // A failed append may have written a part, so only a write to an offset can be repeated.
  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* context) override {
    return PositionedAppend(data, GetFileSize(options, context), options, context);
  }
  IOStatus PositionedAppend(const Slice& data, std::uint64_t offset, const IOOptions& options,
                            IODebugContext* context) override {
    return retry_write(database_, path_,
                       [&] { return target()->PositionedAppend(data, offset, options, context); });
  }

 private:
  const RocksdbDatabase& database_;
  const std::string path_;
};

class RetryingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit RetryingFileSystem(const RocksdbDatabase& database)
      : FileSystemWrapper(FileSystem::Default()), database_(database) {}

  [[nodiscard]] const char* Name() const override { return "tandemkv.Retrying.1"; }
  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = retry_write(
        database_, path, [&] { return target()->NewWritableFile(path, options, file, context); });
    if (status.ok()) {
      *file = std::make_unique<RetryingFile>(database_, path, std::move(*file));
    }
    return status;
  }

 private:
  const RocksdbDatabase& database_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> make_retrying_environment(const RocksdbDatabase& database) {
  return rocksdb::NewCompositeEnv(std::make_shared<RetryingFileSystem>(database));
}

}  // namespace tandemkv
