#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <cstdlib>

namespace tandemkv {

inline constexpr const char* test_access_key_id = "test-key";
inline constexpr const char* test_secret_access_key = "test/secret+value";

// Replaces every variable that a store reads, so that a test contacts only its own server.
inline void set_s3_environment(std::uint16_t port) {
  ::setenv("AWS_ENDPOINT_URL", fmt::format("http://127.0.0.1:{}/", port).c_str(), 1);
  ::setenv("AWS_REGION", "us-east-1", 1);
  ::setenv("AWS_ACCESS_KEY_ID", test_access_key_id, 1);
  ::setenv("AWS_SECRET_ACCESS_KEY", test_secret_access_key, 1);
  ::unsetenv("AWS_SESSION_TOKEN");
  ::setenv("no_proxy", "*", 1);
}

}  // namespace tandemkv
