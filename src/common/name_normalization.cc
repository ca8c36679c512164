#include "common/name_normalization.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>

#include "common/address.h"

namespace tandemkv {

std::string normalize_host(std::string_view host) {
  // A no-break space is invisible in text that was pasted from a web page.
  std::string name = absl::StrReplaceAll(std::string(host), {{"\xC2\xA0", " "}});
  name.erase(name.find_last_not_of(" \t\r\n\"'].") + 1);
  name.erase(0, name.find_first_not_of(" \t\r\n\"'["));
  // The interface name of a link-local address is case-sensitive.
  const std::size_t scope_offset = std::min(name.find('%'), name.size());
  const std::string scope = name.substr(scope_offset);
  name = absl::AsciiStrToLower(name.substr(0, scope_offset));
  if (in6_addr address{}; inet_pton(AF_INET6, name.c_str(), &address) == 1) {
    std::array<char, INET6_ADDRSTRLEN> text{};
    constexpr std::size_t ipv4_offset = sizeof(in6_addr) - sizeof(in_addr);
    name = IN6_IS_ADDR_V4MAPPED(&address)
               ? inet_ntop(AF_INET, &address.s6_addr[ipv4_offset], text.data(), text.size())
               : inet_ntop(AF_INET6, &address, text.data(), text.size());
  }
  return name + scope;
}

std::string normalize_zone(std::string_view zone) {
  return absl::StrJoin(
      absl::StrSplit(normalize_host(zone), absl::ByAnyChar("-_ \t"), absl::SkipEmpty()), "-");
}

std::string normalize_address(std::string_view address) {
  const Result<HostPort> parts = parse_address(address);
  return parts.is_ok() ? format_address(normalize_host(parts->host), parts->port)
                       : std::string(address);
}

}  // namespace tandemkv
