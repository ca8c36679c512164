#include "backup/backup_reader.h"

#include <zstd.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "common/check.h"
#include "common/file_error.h"
#include "common/keys.h"
#include "migration/legacy_backup.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr ErrorCode invalid = ErrorCode::InvalidArgument;

bool read_bytes(std::ifstream& stream, std::uint64_t offset, std::size_t size, std::string& bytes) {
  bytes.resize(size);
  return stream.seekg(static_cast<std::streamoff>(offset))
      .read(bytes.data(), std::ssize(bytes))
      .good();
}

bool read_index(std::ifstream& stream, BackupIndex& index) {
  const std::uint64_t end =
      static_cast<std::uint64_t>(stream.seekg(0, std::ios::end).tellg()) - sizeof(SizeAndChecksum);
  SizeAndChecksum trailer;
  std::string bytes;
  if (!read_bytes(stream, end, sizeof trailer, bytes)) {
    return false;
  }
  bytes.copy(reinterpret_cast<char*>(&trailer), sizeof trailer);
  // An index is a small part of a large file, and a corrupt size must not exhaust the memory.
  return trailer.size <= std::min<std::uint64_t>(end, UINT32_MAX) &&
         read_bytes(stream, end - trailer.size, trailer.size, bytes) &&
         hash_bytes(bytes) == trailer.checksum && decode_fields(bytes, index) &&
         index.part.number >= 1 && index.part.number <= index.part.count &&
         index.part.count <= index.shard_count && index.shard_count <= UINT16_MAX;
}

}  // namespace

Result<BackupReader::File> BackupReader::open_file(const std::filesystem::path& path) {
  if (std::error_code error; exists(path, error) && !is_regular_file(path, error)) {
    return make_error(invalid, "{} is not a regular file", path.string());
  }
  std::ifstream stream(path, std::ios::binary);
  if (!stream) {
    return make_file_error("cannot open", path);
  }
  std::string header;
  if (!read_bytes(stream, 0, backup_magic.size() + backup_version.size(), header) ||
      !header.starts_with(backup_magic)) {
    return make_error(invalid, "{} is not a TandemKV backup", path.string());
  }
  if (header.ends_with("1\n") || header.ends_with("2\n")) {
    const auto summary = read_legacy_backup(path, [](const Operation&) { return Status(); });
    if (!summary.is_ok()) {
      return summary.get_status();
    }
    return File{path, {.backup_id = path, .shard_count = 1, .summary = *summary}, true};
  }
  if (!header.ends_with(backup_version) && !header.ends_with(imprecise_backup_version) &&
      !header.ends_with(split_backup_version)) {
    return make_error(invalid,
                      "{} has an unsupported format version; this program reads versions 1 to 5",
                      path.string());
  }
  File file{path};
  if (!read_index(stream, file.index) ||
      !header.ends_with(file.index.summary.get_format_version())) {
    return make_error(invalid, "{} is truncated or corrupt: it does not end with a valid index",
                      path.string());
  }
  return file;
}

Result<BackupReader> BackupReader::open_files(const std::vector<std::filesystem::path>& paths) {
  BackupReader reader;
  std::uint64_t record_count = 0;
  std::uint64_t operation_count = 0;
  for (const std::filesystem::path& path : paths) {
    Result<File> file = open_file(path);
    if (!file.is_ok()) {
      return file.get_status();
    }
    for (const File& other : reader.files_) {
      if (other.index.backup_id != file->index.backup_id) {
        return make_error(invalid, "{} and {} belong to different backups", other.path.string(),
                          path.string());
      }
      if (other.index.part.count != file->index.part.count) {
        return make_error(invalid, "{} is one of {} parts, but {} is one of {}",
                          other.path.string(), other.index.part.count, path.string(),
                          file->index.part.count);
      }
      if (other.index.part.number == file->index.part.number) {
        return make_error(invalid, "{} and {} are both part {}", other.path.string(), path.string(),
                          other.index.part.number);
      }
    }
    reader.summary_ = file->index.summary;
    reader.summary_.record_count = record_count += reader.summary_.record_count;
    reader.summary_.operation_count = operation_count += reader.summary_.operation_count;
    reader.files_.push_back(std::move(*file));
  }
  reader.shard_table_ = ShardTable(reader.files_.front().index.shard_count);
  if (!reader.shard_table_.add_splits(reader.summary_.split_hashes)) {
    return make_error(invalid, "{} is corrupt: two shards start at one hash",
                      paths.front().string());
  }
  return reader;
}

Status BackupReader::check_complete() const {
  const std::uint32_t part_count = files_.front().index.part.count;
  std::vector<std::uint32_t> missing_numbers;
  for (std::uint32_t number = 1; number <= part_count; ++number) {
    if (!has_shard(ShardId{number - 1})) {
      missing_numbers.push_back(number);
    }
  }
  return missing_numbers.empty()
             ? Status()
             : make_error(invalid, "the backup is incomplete: the files lack part {} of {}",
                          fmt::join(missing_numbers, ", "), part_count);
}

const BackupReader::File* BackupReader::find_file(ShardId shard) const {
  const auto file = std::ranges::find_if(
      files_, [&](const File& candidate) { return candidate.index.part.has_shard(shard); });
  return file != files_.end() ? &*file : nullptr;
}

std::vector<ShardId> BackupReader::list_shards() const {
  std::vector<ShardId> shards;
  for (const ShardId shard : shard_table_.list_data_shards()) {
    if (has_shard(shard)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

Status BackupReader::read_shard(std::size_t /*job_index*/, ShardId shard,
                                std::string_view key_prefix,
                                const OperationHandler& handle_operation) {
  const File* const file = find_file(shard);
  if (file == nullptr) {
    return check_complete();
  }
  const OperationHandler filter_operation = [&](const Operation& operation) {
    return operation.key.starts_with(key_prefix) ? handle_operation(operation) : Status();
  };
  if (file->is_legacy) {
    return read_legacy_backup(file->path, filter_operation).get_status();
  }
  std::ifstream stream(file->path, std::ios::binary);
  if (!stream) {
    return make_file_error("cannot open", file->path);
  }
  std::string frame;
  const auto operations = std::make_unique_for_overwrite<char[]>(max_request_bytes);
  for (const BackupBlock& block : file->index.blocks) {
    if (block.shard != shard || block.last_key < key_prefix ||
        block.first_key.compare(0, key_prefix.size(), key_prefix) > 0) {
      continue;
    }
    const bool is_intact =
        read_bytes(stream, block.offset, block.size, frame) && hash_bytes(frame) == block.checksum;
    const std::size_t size =
        is_intact ? ZSTD_decompress(operations.get(), max_request_bytes, frame.data(), frame.size())
                  : 0;
    if (!is_intact || ZSTD_isError(size) != 0) {
      return make_error(invalid, "{} is truncated or corrupt at offset={}", file->path.string(),
                        block.offset);
    }
    if (Status status = visit_operations({operations.get(), size}, filter_operation);
        !status.is_ok()) {
      return status;
    }
  }
  return {};
}

Status BackupReader::verify_blocks(std::size_t job_count, const ProgressHandler& report_progress) {
  // open_file has read all of a legacy file.
  return files_.front().is_legacy ? Status()
                                  : verify_records(*this, job_count, report_progress).get_status();
}

}  // namespace tandemkv
