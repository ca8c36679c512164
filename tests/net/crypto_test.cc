#include "net/crypto.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <openssl/provider.h>
#include <unistd.h>

#include <array>

namespace tandemkv {
namespace {

// Like the default provider of OpenSSL 3.2, it lists AES-256-GCM-SIV before AES-256-GCM.
int start_provider_with_longer_name(const OSSL_CORE_HANDLE* /*core*/,
                                    const OSSL_DISPATCH* /*core_functions*/,
                                    const OSSL_DISPATCH** functions, void** context) {
  static const OSSL_PROVIDER* const source = OSSL_PROVIDER_load(nullptr, "default");
  static const auto find_functions = [](std::string_view prefix) {
    int is_temporary = 0;
    const OSSL_ALGORITHM* algorithm =
        OSSL_PROVIDER_query_operation(source, OSSL_OP_CIPHER, &is_temporary);
    while (!std::string_view(algorithm->algorithm_names).starts_with(prefix)) {
      ++algorithm;
    }
    return algorithm->implementation;
  };
  static const std::array<OSSL_ALGORITHM, 3> algorithms{
      {{"AES-256-GCM-SIV", "provider=test", find_functions("ChaCha20-Poly1305")},
       {"AES-256-GCM", "provider=test", find_functions("AES-256-GCM:")}}};
  OSSL_FUNC_provider_query_operation_fn* const query_operation = [](void*, int operation,
                                                                    int* is_temporary) {
    *is_temporary = 0;
    return operation == OSSL_OP_CIPHER ? algorithms.data() : nullptr;
  };
  static const std::array<OSSL_DISPATCH, 2> provider_functions{
      {{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(query_operation)}}};
  *functions = provider_functions.data();
  *context = OSSL_PROVIDER_get0_provider_ctx(source);
  return 1;
}

// Test case 14 of "The Galois/Counter Mode of Operation": the key, nonce and plaintext are zeros.
bool matches_published_vector() {
  std::string message(16 + AesGcm::tag_bytes, '\0');
  AesGcm(Secret::size).encrypt_message({}, {}, {}, {message.data(), 16}, message.data());
  return absl::BytesToHexString(message) ==
         "cea7403d4d606b6e074ec5d3baf39d18d0d1c8a799996bf0265b98b5d48ab919";
}

TEST(CryptoTest, TakesNoCipherWhoseNameOnlyStartsWithThatOfAesGcm) {
  EXPECT_TRUE(matches_published_vector());
  const auto check_test_provider = [] {
    return OSSL_PROVIDER_add_builtin(nullptr, "test", start_provider_with_longer_name) == 1 &&
           OSSL_PROVIDER_load(nullptr, "test") != nullptr &&
           EVP_set_default_properties(nullptr, "provider=test") == 1 && matches_published_vector();
  };
  // The providers are global, so another process changes them.
  EXPECT_EXIT(::_exit(check_test_provider() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tandemkv
