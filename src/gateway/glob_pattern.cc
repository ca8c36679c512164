#include "gateway/glob_pattern.h"

#include <algorithm>
#include <optional>

namespace tandemkv::gateway {
namespace {

bool take_prefix(std::string_view& pattern, char prefix) {
  const bool has_prefix = pattern.starts_with(prefix);
  pattern.remove_prefix(has_prefix ? 1 : 0);
  return has_prefix;
}

unsigned char take_literal(std::string_view& pattern) {
  if (pattern.size() > 1) {
    take_prefix(pattern, '\\');
  }
  const auto literal = static_cast<unsigned char>(pattern[0]);
  pattern.remove_prefix(1);
  return literal;
}

// Removes the first element of pattern, which is not a star, and returns whether byte matches it.
bool take_element(std::string_view& pattern, unsigned char byte) {
  if (!take_prefix(pattern, '[')) {
    return take_prefix(pattern, '?') || take_literal(pattern) == byte;
  }
  const bool is_negated = take_prefix(pattern, '^');
  bool is_found = false;
  while (!pattern.empty() && !take_prefix(pattern, ']')) {
    const unsigned char first = take_literal(pattern);
    const unsigned char last =
        pattern.size() > 1 && take_prefix(pattern, '-') ? take_literal(pattern) : first;
    is_found |= byte >= std::min(first, last) && byte <= std::max(first, last);
  }
  return is_found != is_negated;
}

}  // namespace

bool matches_glob(std::string_view pattern, std::string_view text) {
  // What follows the last star. Only that one ever needs to match more bytes.
  std::optional<std::string_view> star_pattern;
  std::string_view star_text;
  while (!text.empty()) {
    if (take_prefix(pattern, '*')) {
      star_pattern = pattern;
      star_text = text;
    } else if (!pattern.empty() && take_element(pattern, static_cast<unsigned char>(text[0]))) {
      text.remove_prefix(1);
    } else if (star_pattern) {
      pattern = *star_pattern;
      text = star_text = star_text.substr(1);
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace tandemkv::gateway
