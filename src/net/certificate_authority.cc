#include "net/certificate_authority.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "common/address.h"
#include "common/files.h"
#include "common/keys.h"
#include "net/openssl_support.h"
#include "net/socket.h"
#include "runtime/file_operations.h"

namespace tandemkv {
namespace {

using Bio = OpensslPointer<BIO, BIO_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr std::int32_t min_authority_validity_days = 7300;

struct Identity {
  OpensslPointer<EVP_PKEY, EVP_PKEY_free> key;
  OpensslPointer<X509, X509_free> certificate;
};

bool add_name_entry(X509* certificate, int field, std::string_view text) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(text.data()),
                                    static_cast<int>(text.size()), -1, 0) == 1;
}

// A null issuer makes the certificate self-signed.
Result<Identity> create_identity(std::string_view unit, const std::string& name,
                                 std::int32_t validity_days, Extensions extensions,
                                 const Identity* issuer) {
  Identity identity;
  identity.key.reset(EVP_EC_gen("P-256"));
  identity.certificate.reset(X509_new());
  const Identity& signer = issuer != nullptr ? *issuer : identity;
  X509* certificate = identity.certificate.get();
  const OpensslPointer<BIGNUM, BN_free> serial(BN_new());
  // The validity starts a day early, for machines whose clocks are behind.
  bool is_ok =
      identity.key && certificate != nullptr && serial &&
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) != nullptr &&
      X509_set_pubkey(certificate, identity.key.get()) == 1 &&
      add_name_entry(certificate, NID_organizationalUnitName, unit) &&
      add_name_entry(certificate, NID_commonName,
                     name.empty() ? fmt::format("tandemkv {}", unit) : name) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) == 1;

  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  for (const auto& [field, value] : extensions) {
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, field, value.c_str()));
    is_ok = is_ok && extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  }
  if (!is_ok || X509_sign(certificate, signer.key.get(), EVP_sha256()) <= 0) {
    return take_openssl_error(ErrorCode::InvalidArgument, "cannot create a certificate");
  }
  return identity;
}

Status write_pem(const std::filesystem::path& path, unsigned permissions, const auto& encode) {
  const Bio bio(BIO_new(BIO_s_mem()));
  if (!bio || encode(bio.get()) != 1) {
    return take_openssl_error(ErrorCode::IoError, "cannot encode " + path.native());
  }
  char* data = nullptr;
  const std::size_t size = BIO_get_mem_data(bio.get(), &data);
  return replace_file(path, {data, size}, permissions);
}

Status write_certificate(const std::filesystem::path& path, const Identity& identity) {
  return write_pem(path, 0644,
                   [&](BIO* bio) { return PEM_write_bio_X509(bio, identity.certificate.get()); });
}

// Writes NAME.key and NAME.crt into a directory that must be absent or empty.
Status write_identity(const std::filesystem::path& directory, const std::string& name,
                      const Identity& identity) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error || !std::filesystem::is_empty(directory, error)) {
    return make_error(ErrorCode::InvalidArgument, "cannot write credentials to {}: {}",
                      directory.native(), error ? error.message() : "the directory is not empty");
  }
  if (Status status = sync_ancestors(directory); !status.is_ok()) {
    return status;
  }
  const Status status = write_pem(directory / (name + ".key"), 0600, [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return status.is_ok() ? write_certificate(directory / (name + ".crt"), identity) : status;
}

Result<Identity> load_authority(const std::filesystem::path& directory) {
  const Bio key_file(BIO_new_file((directory / "ca.key").c_str(), "re"));
  const Bio certificate_file(BIO_new_file((directory / "ca.crt").c_str(), "re"));
  Identity authority;
  if (key_file && certificate_file) {
    authority.key.reset(PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr));
    authority.certificate.reset(
        PEM_read_bio_X509(certificate_file.get(), nullptr, nullptr, nullptr));
  }
  if (!authority.key || !authority.certificate ||
      X509_check_private_key(authority.certificate.get(), authority.key.get()) != 1) {
    return take_openssl_error(ErrorCode::InvalidArgument,
                              "cannot load ca.key and ca.crt from " + directory.native());
  }
  return authority;
}

Result<std::string> format_alternative_names(const std::vector<std::string>& hosts) {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  for (const std::string& host : hosts) {
    const std::string address = fmt::format("[{}]:1", host);
    if (!parse_address(address).is_ok()) {
      return make_error(ErrorCode::InvalidArgument, "{} is not a host name or an IP address",
                        quote_bytes(host));
    }
    names += (parse_endpoint(address) ? ",IP:" : ",DNS:") + host;
  }
  return names;
}

}  // namespace

Status create_credentials(const std::filesystem::path& output_directory,
                          const CertificateOptions& options) {
  if (const auto names = format_alternative_names(options.gateway_hosts); !names.is_ok()) {
    return names.get_status();
  }
  const Result<Identity> authority =
      create_identity("authority", "", std::max(options.validity_days, min_authority_validity_days),
                      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                       {NID_key_usage, "critical,keyCertSign,cRLSign"}},
                      nullptr);
  Status status = authority.is_ok() ? write_identity(output_directory, "ca", *authority)
                                    : authority.get_status();
  for (std::size_t index = 0; index < role_names.size() && status.is_ok(); ++index) {
    status = issue_credential(output_directory, static_cast<Role>(index),
                              output_directory / role_names[index], options);
  }
  return status;
}

Status issue_credential(const std::filesystem::path& authority_directory, Role role,
                        const std::filesystem::path& output_directory,
                        const CertificateOptions& options) {
  const Result<Identity> authority = load_authority(authority_directory);
  const Result<std::string> names = format_alternative_names(options.gateway_hosts);
  if (!authority.is_ok() || !names.is_ok()) {
    return authority.is_ok() ? names.get_status() : authority.get_status();
  }
  const bool is_server = role == Role::Gateway || role == Role::Peer;
  Extensions extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, is_server ? "clientAuth,serverAuth" : "clientAuth"},
                           {NID_authority_key_identifier, "keyid"}};
  if (role == Role::Gateway) {
    extensions.emplace_back(NID_subject_alt_name, *names);
  }
  const Result<Identity> identity = create_identity(
      get_role_name(role), options.name, options.validity_days, std::move(extensions), &*authority);
  const Status status =
      identity.is_ok() ? write_identity(output_directory, "tls", *identity) : identity.get_status();
  return status.is_ok() ? write_certificate(output_directory / "ca.crt", *authority) : status;
}

}  // namespace tandemkv
