#include "net/crypto.h"

#include <openssl/core_names.h>
#include <openssl/hmac.h>
#include <openssl/params.h>
#include <openssl/provider.h>
#include <openssl/rand.h>
#include <pthread.h>

#include <algorithm>

namespace tandemkv {
namespace {

// Only the single thread of a new child writes it.
std::uint64_t process_fork_count = 0;

[[gnu::constructor]] void count_forks() {
  ::pthread_atfork(nullptr, nullptr, [] { ++process_fork_count; });
}

const char* get_cipher_name(std::size_t key_bytes) {
  return key_bytes == Secret::size ? "AES-256-GCM" : "AES-128-GCM";
}

std::array<OSSL_PARAM, 2> describe_tag(const char* tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, const_cast<char*>(tag),
                                   AesGcm::tag_bytes),
           OSSL_PARAM_END}};
}

}  // namespace

Secret draw_secret() {
  Secret result;
  CHECK_INVARIANT(RAND_priv_bytes(result.bytes.data(), Secret::size) == 1,
                  "cannot draw random bytes");
  return result;
}

Secret compute_sha256(std::string_view text) {
  Secret result;
  CHECK_INVARIANT(EVP_Digest(text.data(), text.size(), result.bytes.data(), nullptr, EVP_sha256(),
                             nullptr) == 1,
                  "cannot compute SHA-256");
  return result;
}

Secret compute_hmac(std::string_view key, std::string_view text) {
  Secret result;
  CHECK_INVARIANT(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                       get_unsigned_bytes(text), text.size(), result.bytes.data(), nullptr),
                  "cannot compute HMAC-SHA256");
  return result;
}

AesGcm::AesGcm(std::size_t key_bytes)
    : key_bytes_(key_bytes),
      fork_count_(process_fork_count),
      algorithm_(EVP_CIPHER_fetch(nullptr, get_cipher_name(key_bytes), nullptr)) {
  const std::string_view name = get_cipher_name(key_bytes);
  CHECK_INVARIANT(algorithm_ != nullptr, "OpenSSL has no provider of {}", name);
  const OSSL_PROVIDER* const provider = EVP_CIPHER_get0_provider(algorithm_.get());
  int is_temporary = 0;
  const OSSL_ALGORITHM* const algorithms =
      OSSL_PROVIDER_query_operation(provider, OSSL_OP_CIPHER, &is_temporary);
  const OSSL_ALGORITHM* algorithm = algorithms;
  // Whole names must match, since OpenSSL 3.2 lists AES-128-GCM-SIV before AES-128-GCM.
  while (fmt::format(":{}:", algorithm->algorithm_names).find(fmt::format(":{}:", name)) ==
         std::string::npos) {
    CHECK_INVARIANT((++algorithm)->algorithm_names != nullptr, "the provider lacks {}", name);
  }
  const auto find_function = [&](int id) {
    const OSSL_DISPATCH* function = algorithm->implementation;
    while (function->function_id != id) {
      CHECK_INVARIANT((++function)->function_id != 0, "{} lacks function_id={}", name, id);
    }
    return function;
  };
  context_ = OSSL_FUNC_cipher_newctx(find_function(OSSL_FUNC_CIPHER_NEWCTX))(
      OSSL_PROVIDER_get0_provider_ctx(provider));
  CHECK_INVARIANT(context_ != nullptr, "cannot allocate a context of {}", name);
  free_context_ = OSSL_FUNC_cipher_freectx(find_function(OSSL_FUNC_CIPHER_FREECTX));
  start_encryption_ = OSSL_FUNC_cipher_encrypt_init(find_function(OSSL_FUNC_CIPHER_ENCRYPT_INIT));
  start_decryption_ = OSSL_FUNC_cipher_decrypt_init(find_function(OSSL_FUNC_CIPHER_DECRYPT_INIT));
  add_input_ = OSSL_FUNC_cipher_update(find_function(OSSL_FUNC_CIPHER_UPDATE));
  finish_message_ = OSSL_FUNC_cipher_final(find_function(OSSL_FUNC_CIPHER_FINAL));
  get_parameters_ = OSSL_FUNC_cipher_get_ctx_params(find_function(OSSL_FUNC_CIPHER_GET_CTX_PARAMS));
  OSSL_PROVIDER_unquery_operation(provider, OSSL_OP_CIPHER, algorithms);
}

bool AesGcm::transform_message(std::string_view associated_data, std::string_view input,
                               char* output) {
  auto* const destination = reinterpret_cast<unsigned char*>(output);
  std::size_t byte_count = 0;
  return add_input_(context_, nullptr, &byte_count, associated_data.size(),
                    get_unsigned_bytes(associated_data), associated_data.size()) == 1 &&
         add_input_(context_, destination, &byte_count, input.size(), get_unsigned_bytes(input),
                    input.size()) == 1 &&
         finish_message_(context_, destination, &byte_count, 0) == 1;
}

void AesGcm::encrypt_message(const Secret& key, const Nonce& nonce,
                             std::string_view associated_data, std::string_view plaintext,
                             char* output) {
  if (fork_count_ != process_fork_count) [[unlikely]] {
    std::fill_n(output, plaintext.size() + tag_bytes, '\0');
    return;
  }
  CHECK_INVARIANT(
      start_encryption_(context_, key.bytes.data(), key_bytes_, nonce.data(), nonce.size(),
                        nullptr) == 1 &&
          transform_message(associated_data, plaintext, output) &&
          get_parameters_(context_, describe_tag(output + plaintext.size()).data()) == 1,
      "cannot encrypt {} bytes", plaintext.size());
}

bool AesGcm::decrypt_message(const Secret& key, const Nonce& nonce,
                             std::string_view associated_data, std::string_view message,
                             char* output) {
  if (message.size() < tag_bytes) {
    return false;
  }
  message.remove_suffix(tag_bytes);
  return start_decryption_(context_, key.bytes.data(), key_bytes_, nonce.data(), nonce.size(),
                           describe_tag(message.data() + message.size()).data()) == 1 &&
         transform_message(associated_data, message, output);
}

}  // namespace tandemkv
