#include "net/certificate_proof.h"

#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr unsigned extension_type = 0xFF54;  // From the range for private use.
constexpr std::string_view exporter_label = "EXPORTER-TandemKV certificate proof";

using Digest = OpensslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

struct Proof {
  EncodedChain certificates;
  std::string signature;

  static void visit_fields(auto& self, auto& visit) { visit(self.certificates, self.signature); }
};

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

// The label keeps the signature from being valid in a handshake, and the suffix keeps a client from
// returning the server's proof as its own.
std::string make_signed_text(const Secret& secret, bool is_from_server) {
  return fmt::format("{}{}{}", exporter_label, secret.get_view(), is_from_server ? "" : "client");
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
  const std::string proof =
      make_proof(SSL_get_SSL_CTX(handle), export_proof_secret(handle), /*is_from_server=*/true);
  if (proof.empty()) {
    return 0;
  }
  *output = static_cast<unsigned char*>(OPENSSL_memdup(proof.data(), proof.size()));
  *byte_count = proof.size();
  return *output != nullptr ? 1 : 0;
}

void free_proof(SSL*, unsigned, unsigned, const unsigned char* output, void*) {
  OPENSSL_free(const_cast<unsigned char*>(output));
}

// An invalid proof is ignored, so the certificate of the handshake still applies.
int parse_proof(SSL* handle, unsigned, unsigned, const unsigned char* input, std::size_t byte_count,
                X509*, std::size_t, int*, void*) {
  if (SSL_get0_peer_certificate(handle) == nullptr) {
    return 1;  // There is no exported secret yet.
  }
  if (CertificateChain chain = verify_proof({reinterpret_cast<const char*>(input), byte_count},
                                            export_proof_secret(handle), /*is_from_server=*/true)) {
    free_chain(get_proved_chain(handle));
    CHECK_INVARIANT(SSL_set_ex_data(handle, get_chain_index(), chain.release()) == 1,
                    "cannot allocate the data of a TLS session");
  }
  return 1;
}

}  // namespace

void free_chain(STACK_OF(X509) * chain) { sk_X509_pop_free(chain, X509_free); }

EncodedChain encode_chain(X509* certificate, STACK_OF(X509) * intermediates) {
  EncodedChain certificates{encode_certificate(certificate)};
  for (int index = 0; index < sk_X509_num(intermediates); ++index) {
    if (const X509* intermediate = sk_X509_value(intermediates, index);
        intermediate != certificate) {
      certificates.push_back(encode_certificate(intermediate));
    }
  }
  return certificates;
}

CertificateChain decode_chain(const EncodedChain& certificates) {
  CertificateChain chain(certificates.empty() ? nullptr : sk_X509_new_null());
  for (const std::string& bytes : certificates) {
    const unsigned char* start = get_unsigned_bytes(bytes);
    X509* const certificate = d2i_X509(nullptr, &start, std::ssize(bytes));
    if (certificate == nullptr || sk_X509_push(chain.get(), certificate) <= 0) {
      X509_free(certificate);
      ERR_clear_error();
      return nullptr;
    }
  }
  return chain;
}

Secret export_proof_secret(SSL* handle) {
  Secret secret;
  CHECK_INVARIANT(
      SSL_export_keying_material(handle, secret.bytes.data(), Secret::size, exporter_label.data(),
                                 exporter_label.size(), nullptr, 0, 0) == 1,
      "cannot export a secret of an established TLS session");
  return secret;
}

std::string make_proof(SSL_CTX* context, const Secret& secret, bool is_from_server) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  Proof proof{encode_chain(SSL_CTX_get0_certificate(context), intermediates)};
  EVP_PKEY* const key = SSL_CTX_get0_privatekey(context);
  const Digest digest(EVP_MD_CTX_new());
  const std::string text = make_signed_text(secret, is_from_server);
  std::size_t signature_bytes = EVP_PKEY_get_size(key);
  proof.signature.resize(signature_bytes);
  if (!digest || EVP_DigestSignInit(digest.get(), nullptr, nullptr, nullptr, key) != 1 ||
      EVP_DigestSign(digest.get(), get_bytes(proof.signature), &signature_bytes,
                     get_unsigned_bytes(text), text.size()) != 1) {
    ERR_clear_error();
    return {};
  }
  proof.signature.resize(signature_bytes);
  return encode_to_string(proof);
}

CertificateChain verify_proof(std::string_view bytes, const Secret& secret, bool is_from_server) {
  Proof proof;
  CertificateChain chain = decode_fields(bytes, proof) ? decode_chain(proof.certificates) : nullptr;
  const Digest digest(EVP_MD_CTX_new());
  const std::string text = make_signed_text(secret, is_from_server);
  if (!chain || !digest ||
      EVP_DigestVerifyInit(digest.get(), nullptr, nullptr, nullptr,
                           X509_get0_pubkey(sk_X509_value(chain.get(), 0))) != 1 ||
      EVP_DigestVerify(digest.get(), get_bytes(proof.signature), proof.signature.size(),
                       get_unsigned_bytes(text), text.size()) != 1) {
    ERR_clear_error();
    return nullptr;
  }
  return chain;
}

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
