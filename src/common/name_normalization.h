#pragma once

#include <string>
#include <string_view>

namespace tandemkv {

// Spellings of one machine or zone must not count as separate failure domains, or one failure would
// take more replicas than the placement allows for. Two names are the same if these results are.

// Removes the differences of ASCII case, surrounding blanks, trailing dots and IPv6 notation.
std::string normalize_host(std::string_view host);
// Likewise, and treats '_' and a blank as '-'.
std::string normalize_zone(std::string_view zone);
// Normalizes the host of HOST:PORT. Returns an invalid address unchanged.
std::string normalize_address(std::string_view address);

}  // namespace tandemkv
