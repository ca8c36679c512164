#include "backup/backup_file.h"

#include <fstream>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/files.h"
#include "common/keys.h"
#include "wire/codec.h"
#include "wire/operations.h"

namespace tandemkv {
namespace {

constexpr std::string_view file_magic = "TandemKV backup ";
constexpr std::string_view file_version = "2\n";
constexpr std::string_view legacy_file_version = "1\n";
constexpr char operations_block = 'o';
constexpr char summary_block = 's';
constexpr std::size_t target_block_bytes = std::size_t{1} << 20;

struct BlockHeader {
  std::uint64_t size = 0;  // Of the type byte and the contents.
  std::uint64_t checksum = 0;
};

// Chaining makes a missing, repeated or reordered block a mismatch.
std::uint64_t extend_checksum(std::uint64_t checksum, std::string_view payload) {
  return hash_bytes(encode_to_string(checksum, hash_bytes(payload)));
}

Status visit_operations(std::string_view encoded_operations,
                        const std::function<Status(const Operation&)>& handle_operation) {
  std::vector<Operation> operations;
  Status status = decode_operations(encoded_operations, operations);
  for (std::size_t index = 0; index < operations.size() && status.is_ok(); ++index) {
    status = handle_operation(operations[index]);
  }
  return status;
}

Status check_path_unused(const std::filesystem::path& path) {
  if (!path.has_filename()) {
    return make_error(ErrorCode::InvalidArgument, "path {} has no file name",
                      quote_bytes(path.native()));
  }
  return std::filesystem::exists(path)
             ? make_error(ErrorCode::InvalidArgument, "{} already exists", path.string())
             : Status();
}

}  // namespace

Status BackupWriter::create_file() {
  status_ = check_path_unused(file_.get_path());
  status_ = status_.is_ok() ? file_.create_file(0600) : status_;
  write_bytes(file_magic);
  write_bytes(file_version);
  return status_;
}

void BackupWriter::add_operation(const Operation& operation) {
  append_operation(operations_, operation);
  ++summary_.operation_count;
  summary_.record_count += operation.kind == OperationKind::DeleteRecord ? 1 : 0;
  if (++block_operation_count_ == max_operation_count || operations_.size() >= target_block_bytes) {
    write_block(operations_block, operations_);
    operations_.clear();
    block_operation_count_ = 0;
  }
}

Result<BackupSummary> BackupWriter::finish_file(const ClusterConfig& config, ClusterId cluster_id,
                                                std::uint64_t creation_time_ms) {
  if (!operations_.empty()) {
    write_block(operations_block, operations_);
  }
  summary_.cluster_name = config.name;
  summary_.strong_only_fields = config.strong_only_fields;
  summary_.cluster_id = cluster_id;
  summary_.creation_time_ms = creation_time_ms;
  write_block(summary_block, encode_to_string(summary_));
  Status status = status_.is_ok() ? check_path_unused(file_.get_path()) : status_;
  if (status.is_ok()) {
    status = file_.publish_file();
  }
  if (!status.is_ok()) {
    return status;
  }
  return summary_;
}

void BackupWriter::write_block(char type, std::string_view contents) {
  const std::string payload = type + std::string(contents);
  checksum_ = extend_checksum(checksum_, payload);
  const BlockHeader header{payload.size(), checksum_};
  write_bytes({reinterpret_cast<const char*>(&header), sizeof header});
  write_bytes(payload);
}

void BackupWriter::write_bytes(std::string_view bytes) {
  if (status_.is_ok()) {
    status_ = file_.write_bytes(bytes);
  }
}

Result<BackupSummary> read_backup(const std::filesystem::path& path,
                                  const std::function<Status(const Operation&)>& handle_operation) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_file_error("cannot open", path);
  }
  std::string payload;
  const auto read_payload = [&](std::size_t size) {
    payload.resize(size);
    return static_cast<bool>(file.read(payload.data(), static_cast<std::streamsize>(size)));
  };
  const auto make_format_error = [&](std::string_view reason) {
    return make_error(ErrorCode::InvalidArgument, "{} {}", path.string(), reason);
  };
  if (!read_payload(file_magic.size()) || payload != file_magic) {
    return make_format_error("is not a TandemKV backup");
  }
  if (!read_payload(file_version.size()) ||
      (payload != file_version && payload != legacy_file_version)) {
    return make_format_error(
        "has an unsupported format version; this program reads versions 1 and 2");
  }
  for (BlockHeader header;;) {
    const std::streamoff offset = file.tellg();
    const std::uint64_t previous_checksum = header.checksum;
    if (!file.read(reinterpret_cast<char*>(&header), sizeof header) || header.size == 0 ||
        header.size > max_request_bytes || !read_payload(header.size) ||
        header.checksum != extend_checksum(previous_checksum, payload)) {
      return make_format_error(fmt::format("is truncated or corrupt at offset={}", offset));
    }
    const std::string_view contents = std::string_view(payload).substr(1);
    if (payload[0] != operations_block) {
      BackupSummary summary;
      if (payload[0] != summary_block || !decode_fields(contents, summary) || file.peek() != EOF) {
        return make_format_error(fmt::format("has unexpected data after offset={}", offset));
      }
      return summary;
    }
    if (Status status = visit_operations(contents, handle_operation); !status.is_ok()) {
      return status;
    }
  }
}

}  // namespace tandemkv
