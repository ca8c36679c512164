#include "gateway/script_cache.h"

#include <fmt/ranges.h>
#include <openssl/sha.h>

#include <array>

namespace tandemkv::gateway {

std::string compute_sha1(std::string_view bytes) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  ::SHA1(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

const std::string* ScriptCache::find_source(const std::string& sha1) const {
  const auto entry = sources_.find(sha1);
  return entry == sources_.end() ? nullptr : &entry->second;
}

void ScriptCache::add_source(const std::string& sha1, std::string_view source) {
  constexpr std::size_t entry_bytes = 160;
  if (byte_count_ > max_bytes_) {
    clear_sources();
  }
  if (sources_.try_emplace(sha1, source).second) {
    byte_count_ += entry_bytes + source.size();
  }
}

void ScriptCache::clear_sources() {
  sources_.clear();
  byte_count_ = 0;
}

}  // namespace tandemkv::gateway
