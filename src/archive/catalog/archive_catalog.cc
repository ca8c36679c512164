#include "archive/catalog/archive_catalog.h"

#include <algorithm>

#include "archive/objects/retrying_store.h"
#include "archive/objects/store_opening.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

std::string make_identity_name(std::string_view directory) {
  return fmt::format("{}{}{}", directory, directory.empty() ? "" : "/", archive_identity_name);
}

// The cluster id of the result is None if the object is absent.
Result<ArchiveIdentity> read_identity(ObjectStore& store, std::string_view directory) {
  const std::string name = make_identity_name(directory);
  const auto encoded = read_encoded_index(store, name, ClusterId::None);
  if (!encoded.is_ok()) {
    return encoded.get_status();
  }
  ArchiveIdentity identity;
  return !*encoded || decode_fields((*encoded)->bytes, identity)
             ? Result(identity)
             : make_damage_error(name, "its index is malformed");
}

// Searches the directories that are depth levels below directory. It skips unreadable copies.
Result<ArchiveIdentity> find_identity_copy(ObjectStore& store, std::string_view directory,
                                           int depth) {
  if (depth == 0) {
    const Result<ArchiveIdentity> copy = read_identity(store, directory);
    return copy.is_ok() ? *copy : ArchiveIdentity();
  }
  const Result<DirectoryListing> listing = store.list_directory(directory);
  if (!listing.is_ok()) {
    return listing.get_status();
  }
  for (const std::string& child : listing->directories) {
    Result<ArchiveIdentity> copy =
        find_identity_copy(store, fmt::format("{}/{}", directory, child), depth - 1);
    if (!copy.is_ok() || copy->cluster_id != ClusterId::None) {
      return copy;
    }
  }
  return ArchiveIdentity();
}

// The cluster id of the result is None if the store has no archive.
Result<ArchiveIdentity> find_identity(ObjectStore& store) {
  Result<ArchiveIdentity> identity = read_identity(store, "");
  if (identity.is_ok() ? identity->cluster_id != ClusterId::None
                       : identity.get_status().code != ErrorCode::IoError) {
    return identity;
  }
  const Result<ArchiveIdentity> copy = find_identity_copy(store, base_directory, /*depth=*/2);
  return identity.is_ok() || (copy.is_ok() && copy->cluster_id != ClusterId::None) ? copy
                                                                                   : identity;
}

}  // namespace

ArchiveCatalog::ArchiveCatalog(std::string url, std::unique_ptr<ObjectStore> store)
    : url_(std::move(url)), store_(std::make_unique<RetryingStore>(std::move(store))) {}

Result<ArchiveCatalog> ArchiveCatalog::open_location(const std::string& url) {
  Result<std::unique_ptr<ObjectStore>> store = open_object_store(url);
  if (!store.is_ok()) {
    return store.get_status();
  }
  ArchiveCatalog catalog(url, std::move(*store));
  Result<ArchiveIdentity> identity = find_identity(*catalog.store_);
  if (!identity.is_ok()) {
    return identity.get_status();
  }
  catalog.identity_ = std::move(*identity);
  return catalog;
}

Status ArchiveCatalog::check_identity() {
  const Result<ArchiveIdentity> identity = find_identity(*store_);
  if (!identity.is_ok()) {
    return identity.get_status();
  }
  if (identity->cluster_id == ClusterId::None) {
    return make_error(ErrorCode::Unavailable,
                      "{} no longer has the archive; mount its file system, or restart the "
                      "archivers to begin a new archive there",
                      quote_bytes(url_, url_.size()));
  }
  return identity->archive_id == identity_.archive_id
             ? Status()
             : make_error(ErrorCode::InvalidArgument,
                          "{} has another archive than at the start of this process, as after a "
                          "mount; start the process again",
                          quote_bytes(url_, url_.size()));
}

Result<bool> ArchiveCatalog::create_identity(std::string_view directory) {
  const std::string name = make_identity_name(directory);
  return store_->create_object(
      name, encode_object(name, ClusterId::None, encode_to_string(identity_), {}));
}

Result<ArchiveCatalog> ArchiveCatalog::open_archive(const std::string& url) {
  Result<ArchiveCatalog> catalog = open_location(url);
  if (catalog.is_ok() && catalog->identity_.cluster_id == ClusterId::None) {
    return make_error(ErrorCode::InvalidArgument, "{} is no archive: it lacks the object {}",
                      quote_bytes(url, url.size()), archive_identity_name);
  }
  return catalog;
}

Result<ArchiveCatalog> ArchiveCatalog::open_for_cluster(const std::string& url,
                                                        const ArchiveIdentity& identity) {
  Result<ArchiveCatalog> catalog = open_location(url);
  if (Status status =
          catalog.is_ok() ? catalog->store_->check_exclusive_creation() : catalog.get_status();
      !status.is_ok()) {
    return status;
  }
  if (catalog->identity_.cluster_id == ClusterId::None) {
    const Result<DirectoryListing> listing = catalog->store_->list_directory("");
    if (!listing.is_ok()) {
      return listing.get_status();
    }
    // Another part may just have created the archive. Or else it has lost its identity, and may be
    // of another cluster.
    if (std::ranges::count(listing->directories, segment_directory) == 0) {
      catalog->identity_ = identity;
      if (const Result<bool> is_created = catalog->create_identity(""); !is_created.is_ok()) {
        return is_created.get_status();
      }
    }
    // The probe's result stays in the store of catalog.
    const Result<ArchiveCatalog> created = open_archive(url);
    if (!created.is_ok()) {
      return created.get_status();
    }
    catalog->identity_ = created->identity_;
  }
  if (catalog.is_ok() && catalog->identity_.cluster_id != identity.cluster_id) {
    return make_error(ErrorCode::InvalidArgument,
                      "the archive is of cluster {} (id {}), but this cluster has the id {}; use "
                      "another URL",
                      quote_bytes(catalog->identity_.cluster_name),
                      format_cluster_id(catalog->identity_.cluster_id),
                      format_cluster_id(identity.cluster_id));
  }
  return catalog;
}

ArchiveCatalog ArchiveCatalog::open_sibling() const {
  // It does no I/O, and has succeeded for this URL and environment.
  ArchiveCatalog sibling(url_, std::move(*open_object_store(url_)));
  sibling.identity_ = identity_;
  return sibling;
}

Result<std::uint64_t> ArchiveCatalog::find_end_number(std::string_view directory, bool is_last) {
  Result<DirectoryListing> groups = store_->list_directory(directory);
  if (!groups.is_ok()) {
    return groups.get_status();
  }
  if (is_last) {
    std::ranges::reverse(groups->directories);
  }
  for (const std::string& group : groups->directories) {
    Result<DirectoryListing> listing =
        store_->list_directory(fmt::format("{}/{}", directory, group));
    if (!listing.is_ok()) {
      return listing.get_status();
    }
    if (is_last) {
      std::ranges::reverse(listing->objects);
    }
    for (const std::string& object : listing->objects) {
      if (const std::optional<std::uint64_t> number = parse_name_number(object)) {
        return *number;
      }
    }
  }
  return 0;
}

Result<std::uint64_t> ArchiveCatalog::find_absent_number(std::string_view directory,
                                                         std::uint64_t first_number,
                                                         std::uint64_t last_number) {
  std::string listed_group;
  Result<DirectoryListing> listing = DirectoryListing();
  for (std::uint64_t number = last_number; number >= first_number && number > 0; --number) {
    const std::string name = make_numbered_name(directory, number);
    const std::size_t group_size = name.rfind('/');
    if (name.substr(0, group_size) != listed_group) {
      listed_group = name.substr(0, group_size);
      listing = store_->list_directory(listed_group);
    }
    if (!listing.is_ok()) {
      return listing.get_status();
    }
    if (!std::ranges::binary_search(listing->objects, name.substr(group_size + 1))) {
      return number;
    }
  }
  return 0;
}

Result<std::vector<std::string>> ArchiveCatalog::list_names_before(std::string_view directory,
                                                                   std::uint64_t end_number) {
  const Result<DirectoryListing> groups = store_->list_directory(directory);
  if (!groups.is_ok()) {
    return groups.get_status();
  }
  std::vector<std::string> names;
  for (const std::string& group : groups->directories) {
    const Result<DirectoryListing> listing =
        store_->list_directory(fmt::format("{}/{}", directory, group));
    if (!listing.is_ok()) {
      return listing.get_status();
    }
    for (const std::string& object : listing->objects) {
      if (const std::optional<std::uint64_t> number = parse_name_number(object)) {
        if (*number >= end_number) {
          return names;
        }
        names.push_back(make_numbered_name(directory, *number));
      }
    }
  }
  return names;
}

}  // namespace tandemkv
