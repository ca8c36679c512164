#pragma once

// The databases of SELECT are prefixes of keys. That of database 0, which native clients share, is
// empty.

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace tandemkv::gateway {

inline constexpr int database_count = 16;
inline constexpr std::string_view database_record_prefix = "tandemkv:redis:db:";

inline std::string get_database_prefix(int database) {
  return database == 0 ? "" : fmt::format("{}{}:", database_record_prefix, database);
}

inline std::string_view remove_database_prefix(std::string_view record_key) {
  return record_key.starts_with(database_record_prefix)
             ? record_key.substr(record_key.find(':', database_record_prefix.size()) + 1)
             : record_key;
}

}  // namespace tandemkv::gateway
