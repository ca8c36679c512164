#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "archive/format/archive_format.h"

namespace tandemkv {

template <typename Index>
struct IndexedObject {
  Index index;
  BlockLocation blocks;
};

template <typename Index>
struct NumberedIndex {
  std::uint64_t number = 0;  // 0: there is none.
  Index index;
};

using Manifest = NumberedIndex<ManifestIndex>;

// The objects of one cluster's archive. Not thread-safe.
class ArchiveCatalog {
 public:
  // url is as for open_object_store. Fails if it has no archive.
  static Result<ArchiveCatalog> open_archive(const std::string& url);
  // Also creates the archive. Fails if url has one of another cluster.
  static Result<ArchiveCatalog> open_for_cluster(const std::string& url,
                                                 const ArchiveIdentity& identity);
  // Returns a catalog for another thread.
  [[nodiscard]] ArchiveCatalog open_sibling() const;

  [[nodiscard]] const ArchiveIdentity& get_identity() const { return identity_; }
  [[nodiscard]] ObjectStore& get_store() const { return *store_; }

  // Fails unless the store still has this archive. An unmounted directory does not.
  Status check_identity();
  // Creates the identity in directory, or with the empty one at its own name, unless it exists.
  // Each base has such a copy. It does not call check_identity.
  Result<bool> create_identity(std::string_view directory);

  // Returns false if the object exists. Fails as check_identity does.
  Result<bool> create_object(const std::string& name, const auto& index,
                             std::string_view blocks = {}) {
    const Status status = check_identity();
    return status.is_ok() ? write_object(name, index, blocks) : status;
  }
  // The same without check_identity, for a caller that has just found an object of this archive.
  Result<bool> write_object(const std::string& name, const auto& index, std::string_view blocks) {
    return store_->create_object(
        name, encode_object(name, identity_.cluster_id, encode_to_string(index), blocks));
  }
  // False if the object is absent, or has another index. A store that has lost an object gets
  // another one under that name.
  Result<bool> has_object(const std::string& name, const auto& index) {
    const auto encoded = read_encoded_index(*store_, name, identity_.cluster_id);
    return encoded.is_ok() ? Result(*encoded && (*encoded)->bytes == encode_to_string(index))
                           : encoded.get_status();
  }
  // Returns nothing if the object is absent. Index must not have views.
  template <typename Index>
  Result<std::optional<IndexedObject<Index>>> find_object(const std::string& name) {
    Result<std::optional<EncodedIndex>> encoded =
        read_encoded_index(*store_, name, identity_.cluster_id);
    if (!encoded.is_ok()) {
      return encoded.get_status();
    }
    std::optional<IndexedObject<Index>> object;
    if (*encoded) {
      object.emplace().blocks = std::move((*encoded)->blocks);
      if (!decode_fields((*encoded)->bytes, object->index)) {
        return make_damage_error(name, "its index is malformed");
      }
      if constexpr (std::is_same_v<Index, ManifestIndex>) {
        if (const Status status = check_manifest(object->index); !status.is_ok()) {
          return make_damage_error(name, status.message);
        }
      }
    }
    return object;
  }
  // It is an error if the object is absent.
  template <typename Index>
  Result<IndexedObject<Index>> read_object(const std::string& name) {
    Result<std::optional<IndexedObject<Index>>> object = find_object<Index>(name);
    if (!object.is_ok() || !*object) {
      return object.is_ok() ? make_absence_error(name) : object.get_status();
    }
    return std::move(**object);
  }

  // Of the objects that make_numbered_name names. These return 0 if there is none.
  Result<std::uint64_t> find_first_number(std::string_view directory) {
    return find_end_number(directory, /*is_last=*/false);
  }
  Result<std::uint64_t> find_last_number(std::string_view directory) {
    return find_end_number(directory, /*is_last=*/true);
  }
  // Returns the last absent number from first_number to last_number, or else 0.
  Result<std::uint64_t> find_absent_number(std::string_view directory, std::uint64_t first_number,
                                           std::uint64_t last_number);
  // Returns the names of the objects with numbers below end_number, in ascending order.
  Result<std::vector<std::string>> list_names_before(std::string_view directory,
                                                     std::uint64_t end_number);
  // The number of the result is 0 if there is none.
  template <typename Index>
  Result<NumberedIndex<Index>> read_last_index(std::string_view directory) {
    const Result<std::uint64_t> number = find_last_number(directory);
    if (!number.is_ok() || *number == 0) {
      return number.is_ok() ? Result(NumberedIndex<Index>()) : number.get_status();
    }
    Result<IndexedObject<Index>> object =
        read_object<Index>(make_numbered_name(directory, *number));
    return object.is_ok() ? Result(NumberedIndex<Index>{*number, std::move(object->index)})
                          : object.get_status();
  }

 private:
  ArchiveCatalog(std::string url, std::unique_ptr<ObjectStore> store);
  // The cluster id of the result is None if url has no archive.
  static Result<ArchiveCatalog> open_location(const std::string& url);
  Result<std::uint64_t> find_end_number(std::string_view directory, bool is_last);

  std::string url_;
  std::unique_ptr<ObjectStore> store_;
  ArchiveIdentity identity_;
};

}  // namespace tandemkv
