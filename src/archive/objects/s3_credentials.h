#pragma once

#include <string>

#include "tandemkv/status.h"

namespace tandemkv {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Empty unless the credentials are temporary.
};

// Reads one profile of a file in the format of ~/.aws/credentials. No error has a value of it.
Result<S3Credentials> read_credentials_file(const std::string& path, const std::string& profile);

}  // namespace tandemkv
