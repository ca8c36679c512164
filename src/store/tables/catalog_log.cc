#include "store/tables/catalog_log.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/keys.h"
#include "migration/partition_catalog.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr const char* temporary_name = "catalog.tmp";

struct CatalogCopy {
  std::vector<CatalogEdit> edits;
  bool is_whole = false;  // Every byte belongs to a valid record.
  Status read_status;

  [[nodiscard]] std::uint64_t get_sequence() const {
    return edits.empty() ? 0 : edits.back().sequence;
  }
};

std::string encode_record(const CatalogEdit& edit) {
  const std::string payload = encode_to_string(store_format_version, edit);
  ByteBuffer record;
  Encoder(record).visit_fixed(hash_bytes(payload));
  encode_fields(record, payload);
  return std::string(record.get_view());
}

std::optional<OpenFailure> decode_records(std::string_view records, const char* name,
                                          CatalogCopy& copy) {
  std::optional<PartitionCatalog> partitions;
  for (Decoder decoder(records); !decoder.is_at_end();) {
    std::uint64_t checksum = 0;
    std::string_view payload;
    decoder.visit_fixed(checksum);
    decoder(payload);
    if (copy.is_whole = decoder.is_ok() && checksum == hash_bytes(payload); !copy.is_whole) {
      break;
    }
    Decoder fields(payload);
    std::uint32_t version = 0;
    fields(version);
    bool is_decoded = false;
    if (version == store_format_version) {
      is_decoded = decode_fields(fields.get_remainder(), copy.edits.emplace_back());
    } else if (version == PartitionCatalog::format_version) {
      is_decoded =
          (partitions ? *partitions : partitions.emplace()).apply_edit(fields.get_remainder());
    }
    if (!is_decoded) {
      return OpenFailure{
          fmt::format("{} has format version {}, and this program reads versions up to {}", name,
                      version, store_format_version)};
    }
  }
  if (partitions) {
    copy.edits = {partitions->convert_state()};
  }
  return std::nullopt;
}

std::optional<OpenFailure> read_copy(StoreDirectory& directory, const char* name,
                                     CatalogCopy& copy) {
  std::unique_ptr<StoreFile> file;
  if (const std::error_code error = directory.open_file(name, FileMode::Read, file); !error) {
    std::string records(file->get_size(), '\0');
    std::span<char> buffer = records;
    if (const std::error_code read_error = file->read_bytes(0, buffer)) {
      copy.read_status = directory.make_status(read_error, "cannot read", name);
    }
    records.resize(copy.read_status.is_ok() ? buffer.size() : 0);
    if (auto failure = decode_records(records, name, copy)) {
      return failure;
    }
  } else {
    copy.read_status = directory.make_status(error, "cannot open", name);
    if (error != std::errc::no_such_file_or_directory && error != std::errc::io_error) {
      return OpenFailure{copy.read_status.message};
    }
  }
  if (!copy.is_whole) {
    spdlog::warn("{} is missing, torn or damaged after edit {}",
                 (directory.get_path() / name).native(), copy.get_sequence());
  }
  return std::nullopt;
}

std::error_code write_and_sync(StoreFile& file, std::uint64_t offset, std::string_view bytes) {
  const std::error_code error = file.write_bytes(offset, bytes);
  return error ? error : file.sync_data();
}

}  // namespace

std::optional<OpenFailure> read_catalog(StoreDirectory& directory, CatalogContents& contents) {
  if (std::ranges::none_of(directory.list_files(), [](const std::string& name) {
        return is_data_file(name) || absl::c_linear_search(catalog_names, name);
      })) {
    return std::nullopt;
  }
  std::array<CatalogCopy, catalog_names.size()> copies;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    if (auto failure = read_copy(directory, catalog_names[index], copies[index])) {
      return failure;
    }
  }
  auto& [first, second] = copies;
  // No crash leaves both so, and the edits that follow the damage may have been acknowledged.
  if (!first.is_whole && !second.is_whole) {
    // A copy that is missing or unreadable may be intact at the next start.
    const Status& read_status = first.read_status.is_ok() ? second.read_status : first.read_status;
    return read_status.is_ok() ? OpenFailure{"both copies of the catalog are damaged", true}
                               : OpenFailure{read_status.message};
  }
  // The second copy is written only after the first is durable. A sync here would prove less, since
  // it also succeeds after a failed one of the previous process.
  const bool is_durable = first.get_sequence() == second.get_sequence();
  contents = {std::move((first.get_sequence() > second.get_sequence() ? first : second).edits),
              is_durable};
  return std::nullopt;
}

bool CatalogLog::repeat_write(const char* name, const auto& write_durably) {
  while (!is_interrupted_ && !directory_.check_write(write_durably(), "cannot write", name)) {
    if (files_.spare_files.delete_excess(0) == 0) {
      directory_.wait_for_space();
    }
    is_interrupted_ = files_.is_closing;
  }
  return !is_interrupted_;
}

std::error_code CatalogLog::replace_copy(std::size_t index, std::string_view record) {
  const std::uint64_t failed_sync_count = directory_.get_failed_sync_count();
  std::error_code error = directory_.remove_file(temporary_name);
  error = error ? error : directory_.open_file(temporary_name, FileMode::Write, copies_[index]);
  error = error ? error : write_and_sync(*copies_[index], 0, record);
  error = error ? error : directory_.rename_file(temporary_name, catalog_names[index]);
  return error ? error : directory_.sync_entries_since(failed_sync_count);
}

bool CatalogLog::replace_contents(const CatalogEdit& state) {
  const std::string record = encode_record(state);
  for (std::size_t index = 0; index < copies_.size(); ++index) {
    if (!repeat_write(temporary_name, [&] { return replace_copy(index, record); })) {
      return false;
    }
  }
  file_bytes_ = state_bytes_ = record.size();
  return true;
}

bool CatalogLog::append_edit(const CatalogEdit& edit) {
  const std::string record = encode_record(edit);
  for (std::size_t index = 0; index < copies_.size(); ++index) {
    if (!repeat_write(catalog_names[index],
                      [&] { return write_and_sync(*copies_[index], file_bytes_, record); })) {
      return false;
    }
  }
  file_bytes_ += record.size();
  return true;
}

bool CatalogLog::is_replacement_due() const {
  return file_bytes_ > 4 * state_bytes_ + files_.sizes.min_garbage_bytes / 4;
}

}  // namespace tandemkv
