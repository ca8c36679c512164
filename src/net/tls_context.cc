#include "net/tls_context.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <span>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/config.h"
#include "common/files.h"
#include "common/keys.h"
#include "net/certificate_proof.h"
#include "net/role.h"

namespace tandemkv {
namespace {

// OpenSSL's exit handler would run before the destructor of a global Client, and during its I/O
// thread. Only the first initialization in the process can disable it, so this one precedes main.
[[gnu::constructor]] void disable_openssl_exit_handler() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

std::string get_subject_entry(const X509* certificate, int field) {
  std::array<char, 257> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field, text.data(), text.size());
  return text.data();
}

std::int64_t get_end_time(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return ::timegm(&time);
}

Fingerprint get_fingerprint(const X509* certificate) {
  const ASN1_BIT_STRING* const key = X509_get0_pubkey_bitstr(certificate);
  return Fingerprint(compute_sha256({reinterpret_cast<const char*>(ASN1_STRING_get0_data(key)),
                                     static_cast<std::size_t>(ASN1_STRING_length(key))})
                         .get_view());
}

RemoteIdentity identify_certificate(const X509* certificate) {
  return {get_certificate_rights(certificate), get_end_time(certificate),
          describe_certificate(certificate)};
}

// It covers the certificate, since another authority may certify the same key.
Secret derive_ticket_key(SSL_CTX* handle) {
  unsigned char* key = nullptr;
  const int key_bytes = i2d_PrivateKey(SSL_CTX_get0_privatekey(handle), &key);
  CHECK_INVARIANT(key_bytes > 0, "cannot encode the key of tls.key");
  const Secret ticket_key = compute_hmac(
      {reinterpret_cast<const char*>(key), static_cast<std::size_t>(key_bytes)},
      "TandemKV ticket key " + encode_chain(SSL_CTX_get0_certificate(handle), nullptr).front());
  OPENSSL_clear_free(key, key_bytes);
  return ticket_key;
}

// Whether certificate has every alternative name of previous_certificate.
bool has_all_names(const X509* certificate, const X509* previous_certificate) {
  const auto get_names = [](const X509* source) {
    return OpensslPointer<GENERAL_NAMES, GENERAL_NAMES_free>(static_cast<GENERAL_NAMES*>(
        X509_get_ext_d2i(source, NID_subject_alt_name, nullptr, nullptr)));
  };
  const auto names = get_names(certificate);
  const auto previous_names = get_names(previous_certificate);
  for (int previous = 0; previous < sk_GENERAL_NAME_num(previous_names.get()); ++previous) {
    bool has_name = false;
    for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
      has_name |= GENERAL_NAME_cmp(sk_GENERAL_NAME_value(names.get(), index),
                                   sk_GENERAL_NAME_value(previous_names.get(), previous)) == 0;
    }
    if (!has_name) {
      return false;
    }
  }
  return true;
}

int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*user_data*/) {
  ERR_raise(ERR_LIB_PEM, PEM_R_PROBLEMS_GETTING_PASSWORD);
  return -1;
}

using CertificatePointer = OpensslPointer<X509, X509_free>;

OpensslPointer<BIO, BIO_free> open_text(std::string_view text) {
  return OpensslPointer<BIO, BIO_free>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// Returns none if text has a malformed one.
std::vector<CertificatePointer> parse_certificates(std::string_view text) {
  const auto input = open_text(text);
  std::vector<CertificatePointer> certificates;
  ERR_clear_error();
  while (X509* certificate =
             PEM_read_bio_X509_AUX(input.get(), nullptr, refuse_passphrase, nullptr)) {
    certificates.emplace_back(certificate);
  }
  if (certificates.empty() || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return {};
  }
  ERR_clear_error();  // It only marks the end of text.
  return certificates;
}

bool add_authorities(SSL_CTX* handle, std::string_view text,
                     std::vector<Fingerprint>& fingerprints) {
  const std::vector<CertificatePointer> authorities = parse_certificates(text);
  return !authorities.empty() && std::ranges::all_of(authorities, [&](const auto& authority) {
    fingerprints.push_back(get_fingerprint(authority.get()));
    return X509_STORE_add_cert(SSL_CTX_get_cert_store(handle), authority.get()) == 1;
  });
}

bool use_certificates(SSL_CTX* handle, std::string_view text) {
  const std::vector<CertificatePointer> chain = parse_certificates(text);
  return !chain.empty() && SSL_CTX_use_certificate(handle, chain.front().get()) == 1 &&
         std::all_of(chain.begin() + 1, chain.end(), [&](const auto& intermediate) {
           return SSL_CTX_add1_chain_cert(handle, intermediate.get()) == 1;
         });
}

// OpenSSL's default prompts on the terminal or standard input, which would block the event loop.
bool use_key(SSL_CTX* handle, std::string_view text) {
  const OpensslPointer<EVP_PKEY, EVP_PKEY_free> key(
      PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, refuse_passphrase, nullptr));
  return key && SSL_CTX_use_PrivateKey(handle, key.get()) == 1 &&
         SSL_CTX_check_private_key(handle) == 1;
}

}  // namespace

Rights get_certificate_rights(const X509* certificate) {
  const std::string unit = get_subject_entry(certificate, NID_organizationalUnitName);
  const auto has_role = [&](Role role) { return get_role_name(role) == unit; };
  Rights rights;
  rights.is_peer = has_role(Role::Peer);
  rights.is_operator = rights.is_peer || has_role(Role::Operator);
  rights.is_client = rights.is_operator || has_role(Role::Client) || has_role(Role::Gateway);
  rights.is_reader = rights.is_operator || has_role(Role::Reader);
  return rights;
}

std::string describe_certificate(const X509* certificate) {
  const ASN1_INTEGER* serial = X509_get0_serialNumber(certificate);
  return fmt::format(
      "{} (role {}, serial {:02X})", quote_bytes(get_subject_entry(certificate, NID_commonName)),
      quote_bytes(get_subject_entry(certificate, NID_organizationalUnitName)),
      fmt::join(std::span(ASN1_STRING_get0_data(serial), ASN1_STRING_length(serial)), ""));
}

CredentialFiles CredentialFiles::read_directory(const std::filesystem::path& directory) {
  CredentialFiles files{directory};
  for (const auto& [name, contents] :
       {std::pair{"ca.crt", &files.authorities}, std::pair{"tls.crt", &files.certificates},
        std::pair{"tls.key", &files.key}}) {
    const std::filesystem::path path = directory / name;
    Result<std::string> text = ::access(path.c_str(), R_OK) == 0
                                   ? read_file(path, mebibyte)
                                   : Result<std::string>(make_file_error("cannot read", path));
    if (!text.is_ok()) {
      files.status = {ErrorCode::Unauthorized, text.get_status().message};
      break;
    }
    *contents = std::move(*text);
  }
  return files;
}

Result<std::shared_ptr<const TlsContext>> TlsContext::load_files(const CredentialFiles& files,
                                                                 void (*prepare_handle)(SSL_CTX*)) {
  if (!files.status.is_ok()) {
    return files.status;
  }
  const std::filesystem::path certificate_path = files.directory / "tls.crt";
  const auto make_load_error = [](const std::filesystem::path& path) {
    const bool needs_passphrase =
        ERR_GET_REASON(ERR_peek_error()) == PEM_R_PROBLEMS_GETTING_PASSWORD &&
        ERR_GET_LIB(ERR_peek_error()) == ERR_LIB_PEM;
    return take_openssl_error(ErrorCode::Unauthorized,
                              "cannot load " + path.native() +
                                  (needs_passphrase ? ", which must have no passphrase" : ""));
  };

  auto context = std::make_shared<TlsContext>();
  context->handle_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* handle = context->handle_.get();
  if (handle == nullptr || !add_authorities(handle, files.authorities, context->authorities_)) {
    return make_load_error(files.directory / "ca.crt");
  }
  if (!use_certificates(handle, files.certificates)) {
    return make_load_error(certificate_path);
  }
  if (!use_key(handle, files.key)) {
    return make_load_error(files.directory / "tls.key");
  }
  if (X509_cmp_current_time(X509_get0_notAfter(SSL_CTX_get0_certificate(handle))) < 0) {
    return make_error(ErrorCode::Unauthorized, "{} has expired", certificate_path.native());
  }
  SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(
      handle, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // Idle connections hold no record buffers, and the other side already has the authority.
  SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  prepare_handle(handle);
  context->inspect_certificate();
  return std::shared_ptr<const TlsContext>(std::move(context));
}

TlsContext::Verification TlsContext::start_verification(X509* certificate,
                                                        STACK_OF(X509) * intermediates) const {
  Verification verification(X509_STORE_CTX_new());
  CHECK_INVARIANT(
      verification && X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(get_handle()),
                                          certificate, intermediates) == 1,
      "cannot allocate a certificate verification");
  return verification;
}

TlsContext::Verification TlsContext::build_chain(X509* certificate,
                                                 STACK_OF(X509) * intermediates) const {
  Verification verification = start_verification(certificate, intermediates);
  X509_STORE_CTX_set_flags(verification.get(), X509_V_FLAG_NO_CHECK_TIME);
  if (X509_verify_cert(verification.get()) != 1) {
    ERR_clear_error();
    verification.reset();
  }
  return verification;
}

void RemoteIdentity::add_authorities(const RemoteIdentity& other) {
  for (const Fingerprint& authority : other.authorities) {
    if (std::ranges::count(authorities, authority) == 0) {
      authorities.push_back(authority);
    }
  }
}

RemoteIdentity TlsContext::identify_chain(STACK_OF(X509) * verified_chain) const {
  RemoteIdentity identity = identify_certificate(sk_X509_value(verified_chain, 0));
  for (int index = 0; index < sk_X509_num(verified_chain); ++index) {
    const X509* const certificate = sk_X509_value(verified_chain, index);
    identity.expiry_time = std::min(identity.expiry_time, get_end_time(certificate));
    if (Fingerprint fingerprint = get_fingerprint(certificate); has_authorities({fingerprint})) {
      identity.authorities.push_back(std::move(fingerprint));
    }
  }
  return identity;
}

Result<RemoteIdentity> TlsContext::verify_chain(STACK_OF(X509) * chain, bool is_of_server) const {
  const Verification verification = start_verification(sk_X509_value(chain, 0), chain);
  X509_STORE_CTX_set_default(verification.get(), is_of_server ? "ssl_server" : "ssl_client");
  X509_VERIFY_PARAM_set_auth_level(X509_STORE_CTX_get0_param(verification.get()),
                                   SSL_CTX_get_security_level(get_handle()));
  if (X509_verify_cert(verification.get()) != 1) {
    ERR_clear_error();
    return Status{ErrorCode::Unauthorized,
                  X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get()))};
  }
  return identify_chain(X509_STORE_CTX_get0_chain(verification.get()));
}

bool TlsContext::has_authorities(const std::vector<Fingerprint>& authorities) const {
  return std::ranges::all_of(authorities, [&](const Fingerprint& authority) {
    return std::ranges::count(authorities_, authority) != 0;
  });
}

bool TlsContext::is_trusted(const RemoteIdentity& identity) const {
  return !identity.authorities.empty() && has_authorities(identity.authorities);
}

bool TlsContext::is_trusted(STACK_OF(X509) * chain, Rights rights) const {
  X509* const certificate = sk_X509_value(chain, 0);
  return is_trusted(certificate, chain) && get_certificate_rights(certificate) == rights;
}

bool TlsContext::is_trusted(X509* certificate, STACK_OF(X509) * intermediates) const {
  return certificate != nullptr && build_chain(certificate, intermediates) != nullptr;
}

void TlsContext::inspect_certificate() {
  X509* certificate = SSL_CTX_get0_certificate(get_handle());
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(get_handle(), &intermediates);
  const Verification verification = build_chain(certificate, intermediates);
  identity_ = verification ? identify_chain(X509_STORE_CTX_get0_chain(verification.get()))
                           : identify_certificate(certificate);
  if (verification && identity_.rights.is_peer) {
    ticket_key_ = derive_ticket_key(get_handle());
  }
}

Status TlsContext::check_replacement(const TlsContext& previous) const {
  const X509* certificate = SSL_CTX_get0_certificate(get_handle());
  if (X509_cmp_current_time(X509_get0_notBefore(certificate)) > 0) {
    return {ErrorCode::Unauthorized, "tls.crt is not valid yet"};
  }
  if (previous.is_trusted(previous.identity_) && !is_trusted(identity_)) {
    return {ErrorCode::Unauthorized, "ca.crt lacks the authority that issued tls.crt"};
  }
  if (get_rights() != previous.get_rights()) {
    return {ErrorCode::Unauthorized, "tls.crt has another role than the certificate in use"};
  }
  if (get_subject_entry(certificate, NID_organizationalUnitName) == get_role_name(Role::Gateway) &&
      !has_all_names(certificate, SSL_CTX_get0_certificate(previous.get_handle()))) {
    return {ErrorCode::Unauthorized,
            "tls.crt lacks a host name of the certificate in use; issue it with --gateway-host, or "
            "restart the process to drop that name"};
  }
  return {};
}

}  // namespace tandemkv
