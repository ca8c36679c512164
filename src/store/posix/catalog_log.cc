#include "store/posix/catalog_log.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <cstdio>
#include <map>
#include <utility>

#include "common/config.h"
#include "common/files.h"
#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr const char* temporary_name = "catalog.tmp";

struct CatalogCopy {
  CatalogEdit state;
  bool is_whole = false;  // Every byte belongs to a valid record.
  std::optional<OpenFailure> failure;
};

std::string encode_record(const CatalogEdit& edit) {
  const std::string payload = encode_to_string(store_format_version, edit);
  ByteBuffer record;
  Encoder(record).visit_fixed(hash_bytes(payload));
  encode_fields(record, payload);
  return std::string(record.get_view());
}

CatalogCopy read_copy(const StoreDirectory& directory, const char* name) {
  const FileDescriptor file = directory.open_file(name, O_RDONLY);
  if (!file.is_open() && errno != ENOENT && errno != EIO) {
    return {.failure = OpenFailure{make_file_error("cannot open", directory.path / name).message}};
  }
  if (file.is_open() && fdatasync(file.get_number()) != 0) {
    return {.failure = OpenFailure{make_file_error("cannot sync", directory.path / name).message}};
  }
  const Result<std::string> contents = read_file(directory.path / name, std::size_t{1} << 40);
  CatalogCopy copy;
  std::map<std::string, Partition> partitions;
  for (Decoder decoder(contents.is_ok() ? *contents : std::string_view()); !decoder.is_at_end();) {
    std::uint64_t checksum = 0;
    std::string_view payload;
    decoder.visit_fixed(checksum);
    decoder(payload);
    if (copy.is_whole = decoder.is_ok() && checksum == hash_bytes(payload); !copy.is_whole) {
      break;
    }
    std::uint32_t version = 0;
    if (!decode_fields(payload, version, copy.state) || version != store_format_version) {
      return {.failure = OpenFailure{
                  fmt::format("{} has format version {}, and this program reads version {}", name,
                              version, store_format_version)}};
    }
    for (Partition& partition : copy.state.partitions) {
      Partition& stored = partitions[partition.first_key];
      stored = std::move(partition);
    }
  }
  copy.state.partitions.clear();
  for (auto& [first_key, partition] : partitions) {
    if (!partition.tables.empty()) {
      copy.state.partitions.push_back(std::move(partition));
    }
  }
  if (!copy.is_whole) {
    spdlog::warn("{} is missing, torn or damaged after edit {}", (directory.path / name).native(),
                 copy.state.sequence);
  }
  return copy;
}

}  // namespace

std::optional<OpenFailure> read_catalog(const StoreDirectory& directory, CatalogEdit& state) {
  directory.sync_entries();
  CatalogCopy first = read_copy(directory, catalog_names[0]);
  CatalogCopy second = read_copy(directory, catalog_names[1]);
  if (first.failure || second.failure) {
    return first.failure ? first.failure : second.failure;
  }
  // No crash leaves both so, and the edits that follow the damage may have been acknowledged.
  if (!first.is_whole && !second.is_whole) {
    return OpenFailure{"both copies of the catalog are missing or damaged", true};
  }
  state = std::move(first.state.sequence > second.state.sequence ? first.state : second.state);
  return std::nullopt;
}

bool CatalogLog::replace_contents(const CatalogEdit& state) {
  const std::string record = encode_record(state);
  const int directory = directory_.lock.get_number();
  for (std::size_t index = 0; index < files_.size(); ++index) {
    FileDescriptor file;
    while (!(file = directory_.open_file(temporary_name, O_WRONLY | O_CREAT | O_TRUNC)).is_open()) {
      if (!wait_for_space(temporary_name)) {
        return false;
      }
    }
    if (!write_bytes(file, temporary_name, 0, record)) {
      return false;
    }
    directory_.check_call(renameat(directory, temporary_name, directory, catalog_names[index]) == 0,
                          "cannot rename", temporary_name);
    files_[index] = std::move(file);
  }
  directory_.sync_entries();
  file_bytes_ = state_bytes_ = record.size();
  return true;
}

bool CatalogLog::append_edit(const CatalogEdit& edit) {
  const std::string record = encode_record(edit);
  for (std::size_t index = 0; index < files_.size(); ++index) {
    if (!write_bytes(files_[index], catalog_names[index], file_bytes_, record)) {
      return false;
    }
  }
  file_bytes_ += record.size();
  return true;
}

bool CatalogLog::is_replacement_due() const {
  return file_bytes_ > 4 * state_bytes_ + 256 * kibibyte;
}

bool CatalogLog::wait_for_space(const char* name) const {
  directory_.check_call(StoreDirectory::is_out_of_space(), "cannot write", name);
  wait_for_disk_space(directory_.disk_space, SpacePriority::Metadata);
  return !is_closing_;
}

bool CatalogLog::write_bytes(const FileDescriptor& file, const char* name, std::uint64_t offset,
                             std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        pwrite(file.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (byte_count >= 0) {
      bytes.remove_prefix(byte_count);
      offset += byte_count;
    } else if (!wait_for_space(name)) {
      return false;
    }
  }
  directory_.check_call(fdatasync(file.get_number()) == 0, "cannot sync", name);
  return true;
}

}  // namespace tandemkv
