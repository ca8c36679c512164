#pragma once

// Where an archive keeps its immutable objects. The name of an object is one or more components,
// separated by '/', and no object's name is the directory of another.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/status.h"

namespace tandemkv {

// One request stores an object, which S3 permits up to 5 GB. Few exceed 16 MiB, but a segment must
// hold any entry, and so any frame of a node (max_node_frame_bytes).
inline constexpr std::size_t max_object_bytes = std::size_t{2} << 30;

// What interrupted creations leave. Deleting an object there can only fail a running creation.
inline constexpr std::string_view incomplete_object_directory = "incomplete";
// Of the objects of check_exclusive_creation in that directory.
inline constexpr std::string_view probe_name_prefix = "probe-";

struct ObjectRange {
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
  bool may_exceed_object = false;  // The read then returns fewer bytes.
};

// The last components of names, each list in ascending order.
struct DirectoryListing {
  std::vector<std::string> objects;
  std::vector<std::string> directories;  // In a file system, one can be empty.
};

// Each component consists of ASCII letters, digits, '_', '-' and '.', and does not start with '.'.
// Such a name means the same in a path and in a URL.
Status check_object_name(std::string_view name);

// Not thread-safe. Each call blocks, and none is repeated: after Unavailable, the caller may repeat
// it. Unauthorized and InvalidArgument need an operator. A missing root directory or bucket is an
// error, and never an empty store.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Returns false, and changes nothing, if the object exists. Either way it is then whole and
  // durable. After an error it is whole or absent, so a repeated call can meet its own object.
  Result<bool> create_object(std::string_view name, std::string_view bytes);
  // Returns nothing if the object is absent. It is an error if range exceeds the object.
  Result<std::optional<std::string>> read_object(std::string_view name,
                                                 std::optional<ObjectRange> range = {});
  // The empty name is that of the root. An absent directory is empty.
  Result<DirectoryListing> list_directory(std::string_view name);
  // Succeeds if the object is absent.
  Status delete_object(std::string_view name);

  // Call before writing. Some servers ignore the condition of a creation, which would let two
  // processes publish different objects under one name.
  Status check_exclusive_creation();
  // True once a deletion has only hidden its object, as in a bucket with versioning.
  [[nodiscard]] virtual bool has_kept_deleted_object() const { return false; }

 private:
  // The arguments of these are valid. A read may return fewer bytes than range has.
  virtual Result<bool> execute_creation(std::string_view name, std::string_view bytes) = 0;
  virtual Result<std::optional<std::string>> execute_read(std::string_view name,
                                                          std::optional<ObjectRange> range) = 0;
  virtual Result<DirectoryListing> execute_listing(std::string_view name) = 0;
  virtual Status execute_deletion(std::string_view name) = 0;
};

}  // namespace tandemkv
