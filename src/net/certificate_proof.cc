#include "net/certificate_proof.h"

#include <string>
#include <string_view>
#include <vector>

#include "net/openssl_support.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr unsigned extension_type = 0xFF54;  // From the range for private use.
constexpr std::string_view exporter_label = "EXPORTER-TandemKV certificate proof";

using Digest = OpensslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

struct Proof {
  std::vector<std::string> certificates;  // DER.
  std::string signature;

  static void visit_fields(auto& self, auto& visit) { visit(self.certificates, self.signature); }
};

void free_chain(STACK_OF(X509) * chain) { sk_X509_pop_free(chain, X509_free); }

int get_chain_index() {
  static const int index = SSL_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* chain, CRYPTO_EX_DATA*, int, long, void*) {
        free_chain(static_cast<STACK_OF(X509)*>(chain));
      });
  return index;
}

unsigned char* get_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

// The label keeps the signature from being valid in a handshake. Returns nothing after an error.
std::string make_signed_text(SSL* handle) {
  std::string secret(32, '\0');
  return SSL_export_keying_material(handle, get_bytes(secret), secret.size(), exporter_label.data(),
                                    exporter_label.size(), nullptr, 0, 0) == 1
             ? std::string(exporter_label) + secret
             : "";
}

std::string encode_certificate(const X509* certificate) {
  std::string bytes(i2d_X509(certificate, nullptr), '\0');
  unsigned char* end = get_bytes(bytes);
  i2d_X509(certificate, &end);
  return bytes;
}

int add_proof(SSL* handle, unsigned, unsigned, const unsigned char** output,
              std::size_t* byte_count, X509*, std::size_t, int*, void*) {
  if (SSL_get0_peer_certificate(handle) == nullptr) {
    return 0;  // The request is part of the handshake.
  }
  Proof proof{{encode_certificate(SSL_get_certificate(handle))}};
  STACK_OF(X509)* intermediates = nullptr;
  SSL_get0_chain_certs(handle, &intermediates);
  for (int index = 0; index < sk_X509_num(intermediates); ++index) {
    proof.certificates.push_back(encode_certificate(sk_X509_value(intermediates, index)));
  }
  EVP_PKEY* const key = SSL_get_privatekey(handle);
  const Digest digest(EVP_MD_CTX_new());
  std::string text = make_signed_text(handle);
  std::size_t signature_bytes = EVP_PKEY_get_size(key);
  proof.signature.resize(signature_bytes);
  if (text.empty() || !digest ||
      EVP_DigestSignInit(digest.get(), nullptr, nullptr, nullptr, key) != 1 ||
      EVP_DigestSign(digest.get(), get_bytes(proof.signature), &signature_bytes, get_bytes(text),
                     text.size()) != 1) {
    ERR_clear_error();
    return 0;
  }
  proof.signature.resize(signature_bytes);
  const std::string encoded_proof = encode_to_string(proof);
  *output = static_cast<unsigned char*>(OPENSSL_memdup(encoded_proof.data(), encoded_proof.size()));
  *byte_count = encoded_proof.size();
  return *output != nullptr ? 1 : 0;
}

void free_proof(SSL*, unsigned, unsigned, const unsigned char* output, void*) {
  OPENSSL_free(const_cast<unsigned char*>(output));
}

// An invalid proof is ignored, so the certificate of the handshake still applies.
int parse_proof(SSL* handle, unsigned, unsigned, const unsigned char* input, std::size_t byte_count,
                X509*, std::size_t, int*, void*) {
  Proof proof;
  OpensslPointer<STACK_OF(X509), free_chain> chain(sk_X509_new_null());
  bool is_valid = chain &&
                  decode_fields({reinterpret_cast<const char*>(input), byte_count}, proof) &&
                  !proof.certificates.empty();
  for (std::string& bytes : proof.certificates) {
    const unsigned char* start = get_bytes(bytes);
    X509* certificate = is_valid ? d2i_X509(nullptr, &start, std::ssize(bytes)) : nullptr;
    is_valid = certificate != nullptr && sk_X509_push(chain.get(), certificate) > 0;
  }
  const Digest digest(EVP_MD_CTX_new());
  if (std::string text = make_signed_text(handle);
      is_valid && !text.empty() && digest &&
      EVP_DigestVerifyInit(digest.get(), nullptr, nullptr, nullptr,
                           X509_get0_pubkey(sk_X509_value(chain.get(), 0))) == 1 &&
      EVP_DigestVerify(digest.get(), get_bytes(proof.signature), proof.signature.size(),
                       get_bytes(text), text.size()) == 1) {
    free_chain(get_proved_chain(handle));
    CHECK_INVARIANT(SSL_set_ex_data(handle, get_chain_index(), chain.release()) == 1,
                    "cannot allocate the data of a TLS session");
  }
  ERR_clear_error();
  return 1;
}

}  // namespace

void enable_certificate_proofs(SSL_CTX* context) {
  CHECK_INVARIANT(
      SSL_CTX_add_custom_ext(context, extension_type, SSL_EXT_TLS1_3_CERTIFICATE_REQUEST, add_proof,
                             free_proof, nullptr, parse_proof, nullptr) == 1,
      "cannot allocate a TLS extension");
}

STACK_OF(X509) * get_proved_chain(const SSL* handle) {
  return static_cast<STACK_OF(X509)*>(SSL_get_ex_data(handle, get_chain_index()));
}

}  // namespace tandemkv
