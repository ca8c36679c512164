#include "migration/legacy_backup.h"

#include <fstream>
#include <vector>

#include "common/check.h"
#include "common/file_error.h"
#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr char operations_block = 'o';
constexpr char summary_block = 's';

}  // namespace

Result<BackupSummary> read_legacy_backup(const std::filesystem::path& path,
                                         const OperationHandler& handle_operation) {
  std::ifstream file(path, std::ios::binary);
  if (!file.seekg(std::ssize(backup_magic) + std::ssize(backup_version))) {
    return make_file_error("cannot open", path);
  }
  std::string payload;
  const auto read_payload = [&](std::size_t size) {
    payload.resize(size);
    return static_cast<bool>(file.read(payload.data(), static_cast<std::streamsize>(size)));
  };
  for (SizeAndChecksum header;;) {
    const std::streamoff offset = file.tellg();
    const std::uint64_t previous_checksum = header.checksum;
    if (!file.read(reinterpret_cast<char*>(&header), sizeof header) || header.size == 0 ||
        header.size > max_request_bytes || !read_payload(header.size) ||
        header.checksum != hash_bytes(encode_to_string(previous_checksum, hash_bytes(payload)))) {
      return make_error(ErrorCode::InvalidArgument, "{} is truncated or corrupt at offset={}",
                        path.string(), offset);
    }
    const std::string_view contents = std::string_view(payload).substr(1);
    if (payload[0] != operations_block) {
      BackupSummary summary;
      if (payload[0] != summary_block || !decode_fields(contents, summary) || file.peek() != EOF) {
        return make_error(ErrorCode::InvalidArgument, "{} has unexpected data after offset={}",
                          path.string(), offset);
      }
      return summary;
    }
    if (Status status = visit_operations(contents, handle_operation); !status.is_ok()) {
      return status;
    }
  }
}

}  // namespace tandemkv
