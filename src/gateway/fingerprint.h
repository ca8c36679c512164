#pragma once

// Identifies a procedure under an idempotency key. Both hashes are a stored format.

#include <cstdint>
#include <string_view>

#include "gateway/command.h"

namespace tandemkv::gateway {

struct Fingerprint {
  std::uint64_t as_sent = 0;     // Release 0.3.3 knows only this one.
  std::uint64_t upper_case = 0;  // With the command names and keywords in upper case.

  // For a MULTI block. procedure is zero unless its next command is one.
  void add_command(const Fingerprint& procedure, std::string_view encoded_operations);
};

// arguments starts with the command's name.
Fingerprint compute_command_fingerprint(Arguments arguments);
// arguments starts with the number of keys.
Fingerprint compute_script_fingerprint(std::string_view sha1, int database, Arguments arguments);

}  // namespace tandemkv::gateway
