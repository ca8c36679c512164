#include "gateway/fingerprint.h"

#include <absl/strings/ascii.h>

#include <string>
#include <vector>

#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv::gateway {
namespace {

std::uint64_t add_word(std::uint64_t hash, std::string_view word) {
  return hash_bytes(encode_to_string(hash, hash_bytes(word)));
}

// Marks the words whose letter case a procedure ignores. Keys, members and patterns keep theirs.
std::vector<bool> mark_keywords(Arguments arguments) {
  const auto has_name = [&](auto... names) { return (is_keyword(arguments[0], names) || ...); };
  std::vector<bool> is_marked(arguments.size());
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (has_name("lpos", "hscan", "sscan", "zscan") && index >= 3) {
      // Each option but NOVALUES has one value.
      is_marked[index] = !is_marked[index - 1] || is_keyword(arguments[index - 1], "novalues");
    } else if (has_name("scan") && index >= 2) {
      is_marked[index] = index % 2 == 0 || is_keyword(arguments[index - 1], "type");
    } else {
      is_marked[index] = index == 0 || (has_name("linsert") && index == 2) ||
                         (has_name("lmove", "blmove") && (index == 3 || index == 4)) ||
                         (has_name("zrange", "zrangebylex", "zrevrangebylex") && index >= 4) ||
                         (has_name("script") && (index == 1 || !is_keyword(arguments[1], "load")));
    }
  }
  return is_marked;
}

}  // namespace

void Fingerprint::add_command(const Fingerprint& procedure, std::string_view encoded_operations) {
  as_sent = add_word(as_sent + procedure.as_sent, encoded_operations);
  upper_case = add_word(upper_case + procedure.upper_case, encoded_operations);
}

Fingerprint compute_command_fingerprint(Arguments arguments) {
  const std::vector<bool> keyword_marks = mark_keywords(arguments);
  Fingerprint fingerprint;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view word = arguments[index];
    fingerprint.as_sent = add_word(fingerprint.as_sent, word);
    fingerprint.upper_case =
        keyword_marks[index]
            ? add_word(fingerprint.upper_case, absl::AsciiStrToUpper(std::string(word)))
            : add_word(fingerprint.upper_case, word);
  }
  return fingerprint;
}

// A library repeats an EVALSHA as EVAL after NOSCRIPT, so both have the same fingerprint.
Fingerprint compute_script_fingerprint(std::string_view sha1, int database, Arguments arguments) {
  const auto compute_hash = [&](std::string_view spelling) {
    std::uint64_t hash = hash_bytes(spelling) + database;
    for (const std::string_view word : arguments) {
      hash = add_word(hash, word);
    }
    return hash;
  };
  // Lower case is the usual spelling of sha1, for which both hashes are then equal.
  return {compute_hash(sha1), compute_hash(absl::AsciiStrToLower(std::string(sha1)))};
}

}  // namespace tandemkv::gateway
