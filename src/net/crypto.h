#pragma once

#include <openssl/core_dispatch.h>
#include <openssl/evp.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "net/openssl_support.h"

namespace tandemkv {

// A key, or an output of SHA-256. The destructor erases it.
struct Secret {
  static constexpr std::size_t size = 32;

  Secret() = default;
  // Precondition: text has size bytes.
  explicit Secret(std::string_view text) { std::memcpy(bytes.data(), text.data(), size); }
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret() { OPENSSL_cleanse(bytes.data(), size); }

  [[nodiscard]] std::string_view get_view() const {
    return {reinterpret_cast<const char*>(bytes.data()), size};
  }

  std::array<unsigned char, size> bytes{};
};

// From OpenSSL's generator for private values, which reseeds after a fork.
Secret draw_secret();
Secret compute_sha256(std::string_view text);
// HMAC-SHA256.
Secret compute_hmac(std::string_view key, std::string_view text);

// AES-GCM with a key per call, so that a connection stores only its keys. With thousands of
// connections, the key schedule costs less than the cache misses of a context for each. It calls
// the functions of OpenSSL's provider, which saves a third of the time of EVP for a short message
// (journal/network/tls-at-scale.md). Not thread-safe.
//
// A forked child would repeat its parent's nonces, so there an inherited object encrypts to zeros.
class AesGcm {
 public:
  static constexpr std::size_t tag_bytes = 16;
  using Nonce = std::array<unsigned char, 12>;

  // key_bytes is 16 or 32. The key is that prefix of a Secret.
  explicit AesGcm(std::size_t key_bytes);
  AesGcm(const AesGcm&) = delete;
  AesGcm& operator=(const AesGcm&) = delete;
  ~AesGcm() { free_context_(context_); }

  // Writes the ciphertext and then the tag to output, which may be plaintext.data().
  void encrypt_message(const Secret& key, const Nonce& nonce, std::string_view associated_data,
                       std::string_view plaintext, char* output);
  // message ends with its tag. Writes the plaintext to output, which may be message.data().
  // Returns false, and leaves arbitrary bytes in output, unless message is authentic.
  [[nodiscard]] bool decrypt_message(const Secret& key, const Nonce& nonce,
                                     std::string_view associated_data, std::string_view message,
                                     char* output);

 private:
  bool transform_message(std::string_view associated_data, std::string_view input, char* output);

  const std::size_t key_bytes_;
  const std::uint64_t fork_count_;  // Of the process, at the construction.
  const OpensslPointer<EVP_CIPHER, EVP_CIPHER_free> algorithm_;  // Keeps its provider loaded.
  void* context_ = nullptr;
  OSSL_FUNC_cipher_freectx_fn* free_context_ = nullptr;
  OSSL_FUNC_cipher_encrypt_init_fn* start_encryption_ = nullptr;
  OSSL_FUNC_cipher_decrypt_init_fn* start_decryption_ = nullptr;
  OSSL_FUNC_cipher_update_fn* add_input_ = nullptr;
  OSSL_FUNC_cipher_final_fn* finish_message_ = nullptr;
  OSSL_FUNC_cipher_get_ctx_params_fn* get_parameters_ = nullptr;
};

inline const unsigned char* get_unsigned_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace tandemkv
