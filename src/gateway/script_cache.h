#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <string_view>

namespace tandemkv::gateway {

// Returns 40 lower-case hexadecimal digits.
std::string compute_sha1(std::string_view bytes);

// The sources of recent scripts, by their SHA-1.
class ScriptCache {
 public:
  explicit ScriptCache(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns null if there is none. A change of the cache invalidates the result.
  [[nodiscard]] const std::string* find_source(const std::string& sha1) const;
  // A full cache is cleared first.
  void add_source(const std::string& sha1, std::string_view source);
  void clear_sources();

 private:
  const std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  std::map<std::string, std::string> sources_;
};

}  // namespace tandemkv::gateway
