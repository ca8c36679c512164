#include "archive/catalog/archive_catalog.h"

#include <algorithm>

#include "archive/objects/retrying_store.h"
#include "archive/objects/store_opening.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/keys.h"

namespace tandemkv {

ArchiveCatalog::ArchiveCatalog(std::string url, std::unique_ptr<ObjectStore> store)
    : url_(std::move(url)), store_(std::make_unique<RetryingStore>(std::move(store))) {}

Result<ArchiveCatalog> ArchiveCatalog::open_location(const std::string& url) {
  Result<std::unique_ptr<ObjectStore>> store = open_object_store(url);
  if (!store.is_ok()) {
    return store.get_status();
  }
  ArchiveCatalog catalog(url, std::move(*store));
  auto object = catalog.find_object<ArchiveIdentity>(std::string(archive_identity_name));
  if (!object.is_ok()) {
    return object.get_status();
  }
  catalog.identity_ = *object ? (*object)->index : ArchiveIdentity();
  return catalog;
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
      if (const Result<bool> is_created =
              catalog->create_object(std::string(archive_identity_name), identity);
          !is_created.is_ok()) {
        return is_created.get_status();
      }
    }
    catalog = open_archive(url);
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
