#include "backup/backup_writer.h"

#include <zstd.h>

#include <utility>

#include "common/check.h"
#include "common/keys.h"
#include "wire/codec.h"
#include "wire/operations.h"

namespace tandemkv {
namespace {

// The restore of one key reads about this much.
constexpr std::size_t target_block_bytes = std::size_t{1} << 20;
constexpr int compression_level = 1;

}  // namespace

class BackupWriter::BlockBuilder final : public RecordSink {
 public:
  BlockBuilder(BackupWriter& writer, ShardId shard) : writer_(writer), block_{shard} {}

  Status add_operation(const Operation& operation) override {
    if (operation.kind == OperationKind::DeleteRecord) {
      CHECK_INVARIANT(operation.key > block_.last_key, "key {} follows key {}",
                      quote_bytes(operation.key), quote_bytes(block_.last_key));
      block_.last_key = operation.key;
      ++record_count_;
    }
    if (operation_count_++ == 0) {
      block_.first_key = operation.key;
    }
    append_operation(operations_, operation);
    return operation_count_ == max_operation_count || operations_.size() >= target_block_bytes
               ? write_block()
               : Status();
  }

  Status finish_records() override { return operations_.empty() ? Status() : write_block(); }

 private:
  Status write_block() {
    const std::size_t capacity = ZSTD_compressBound(operations_.size());
    char* const data = buffer_.reserve_tail(capacity);
    const std::size_t size = ZSTD_compressCCtx(context_.get(), data, capacity, operations_.data(),
                                               operations_.size(), compression_level);
    if (ZSTD_isError(size) != 0) {
      return make_error(ErrorCode::IoError, "cannot compress a block: {}", ZSTD_getErrorName(size));
    }
    operations_.clear();
    block_.size = static_cast<std::uint32_t>(size);
    block_.checksum = hash_bytes({data, size});
    const std::scoped_lock lock(writer_.mutex_);
    block_.offset = writer_.file_size_;
    writer_.blocks_.push_back(block_);
    writer_.record_count_ += std::exchange(record_count_, 0);
    writer_.operation_count_ += std::exchange(operation_count_, 0);
    return writer_.append_bytes({data, size});
  }

  BackupWriter& writer_;
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(),
                                                                      ZSTD_freeCCtx};
  BackupBlock block_;
  std::string operations_;
  ByteBuffer buffer_;
  std::size_t record_count_ = 0;
  std::size_t operation_count_ = 0;
};

Status BackupWriter::write_header(const BackupSummary& summary) {
  return append_bytes(std::string(backup_magic).append(summary.get_format_version()));
}

std::unique_ptr<RecordSink> BackupWriter::make_sink(ShardId shard) {
  return std::make_unique<BlockBuilder>(*this, shard);
}

Result<BackupSummary> BackupWriter::finish_file(BackupIndex index) {
  index.blocks = std::move(blocks_);
  index.summary.record_count = record_count_;
  index.summary.operation_count = operation_count_;
  std::string bytes = encode_to_string(index);
  const SizeAndChecksum trailer{bytes.size(), hash_bytes(bytes)};
  Status status =
      append_bytes(bytes.append(reinterpret_cast<const char*>(&trailer), sizeof trailer));
  status = status.is_ok() ? file_.finish_file() : status;
  if (!status.is_ok()) {
    return status;
  }
  return index.summary;
}

Status BackupWriter::append_bytes(std::string_view bytes) {
  file_size_ += bytes.size();
  return file_.write_bytes(bytes);
}

}  // namespace tandemkv
