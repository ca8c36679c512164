#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "net/credentials.h"

namespace tandemkv {

struct CertificateOptions {
  std::int32_t validity_days = 1825;
  // Host names and IP addresses of a gateway certificate, besides those of loopback.
  std::vector<std::string> gateway_hosts;
  std::string name;  // Of the holder, for logs. Empty: "tandemkv" and the role.
};

// Writes a new authority (ca.crt, ca.key) and one subdirectory per role. Fails unless
// output_directory is absent or empty. Only the owner can read the keys.
Status create_credentials(const std::filesystem::path& output_directory,
                          const CertificateOptions& options = {});

// Writes ca.crt, tls.crt and tls.key for role, signed by the authority in authority_directory.
// Fails unless output_directory is absent or empty.
Status issue_credential(const std::filesystem::path& authority_directory, Role role,
                        const std::filesystem::path& output_directory,
                        const CertificateOptions& options = {});

}  // namespace tandemkv
