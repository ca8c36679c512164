#include "archive/objects/object_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/check.h"
#include "common/keys.h"
#include "runtime/random_seed.h"

namespace tandemkv {

Status check_object_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(static_cast<unsigned char>(character)) || character == '_' ||
           character == '-' || character == '.';
  };
  for (const auto component : absl::StrSplit(absl::string_view(name.data(), name.size()), '/')) {
    if (component.empty() || component.front() == '.' ||
        !std::ranges::all_of(component, is_allowed)) {
      return make_error(ErrorCode::InvalidArgument,
                        "each component of {} must consist of letters, digits, '_', '-' and '.', "
                        "and must not start with '.'",
                        quote_bytes(name));
    }
  }
  return {};
}

Result<bool> ObjectStore::create_object(std::string_view name, std::string_view bytes) {
  if (Status status = check_object_name(name); !status.is_ok()) {
    return status;
  }
  if (bytes.size() > max_object_bytes) {
    return make_error(ErrorCode::InvalidArgument,
                      "object {} has {} bytes, which exceeds max_object_bytes={}", name,
                      bytes.size(), max_object_bytes);
  }
  return execute_creation(name, bytes);
}

Result<std::optional<std::string>> ObjectStore::read_object(std::string_view name,
                                                            std::optional<ObjectRange> range) {
  if (Status status = check_object_name(name); !status.is_ok()) {
    return status;
  }
  if (range && (range->byte_count == 0 || range->byte_count > max_object_bytes ||
                range->offset > max_object_bytes - range->byte_count)) {
    return make_error(ErrorCode::InvalidArgument,
                      "offset={} and byte_count={} are no range within max_object_bytes={}",
                      range->offset, range->byte_count, max_object_bytes);
  }
  Result<std::optional<std::string>> result = execute_read(name, range);
  if (range && !range->may_exceed_object && result.is_ok() && *result &&
      (*result)->size() != range->byte_count) {
    return make_error(ErrorCode::IoError, "object {} has {} bytes instead of {} at offset={}", name,
                      (*result)->size(), range->byte_count, range->offset);
  }
  return result;
}

Result<DirectoryListing> ObjectStore::list_directory(std::string_view name) {
  if (Status status = name.empty() ? Status() : check_object_name(name); !status.is_ok()) {
    return status;
  }
  Result<DirectoryListing> listing = execute_listing(name);
  if (listing.is_ok()) {
    for (std::vector<std::string>* names : {&listing->objects, &listing->directories}) {
      // Other programs leave such names, as a file system does with lost+found.
      std::erase_if(*names,
                    [](const std::string& child) { return !check_object_name(child).is_ok(); });
      std::ranges::sort(*names);
    }
  }
  return listing;
}

Status ObjectStore::delete_object(std::string_view name) {
  const Status status = check_object_name(name);
  return status.is_ok() ? execute_deletion(name) : status;
}

Status ObjectStore::check_exclusive_creation() {
  const std::string name = fmt::format("{}/{}{:016x}", incomplete_object_directory,
                                       probe_name_prefix, make_random_seed());
  Result<bool> is_created = create_object(name, "first");
  if (is_created.is_ok()) {
    is_created = create_object(name, "second");
  }
  if (!is_created.is_ok()) {
    return is_created.get_status();
  }
  const Status status = delete_object(name);
  return *is_created ? make_error(ErrorCode::InvalidArgument,
                                  "the object store has replaced object {}; it must support "
                                  "conditional writes with If-None-Match",
                                  name)
                     : status;
}

}  // namespace tandemkv
