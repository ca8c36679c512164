#pragma once

#include <openssl/ssl.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "net/openssl_support.h"
#include "net/transport.h"

namespace tandemkv {

// The organizational unit of the subject is the role. An unknown role has no rights.
Rights get_certificate_rights(const X509* certificate);
// Returns the name, role and serial number as one line of printable text.
std::string describe_certificate(const X509* certificate);

// The contents of one role's directory.
struct CredentialFiles {
  // Blocks for as long as the file system does.
  static CredentialFiles read_directory(const std::filesystem::path& directory);

  std::filesystem::path directory;
  Status status;  // Of the first file that could not be read.
  std::string authorities;
  std::string certificates;  // Its own, and then the intermediates.
  std::string key;
};

// A loaded certificate, key and list of authorities. Immutable, so threads may share it.
class TlsContext {
 public:
  // Reads no file, so an event loop may call it.
  static Result<std::shared_ptr<const TlsContext>> load_files(const CredentialFiles& files,
                                                              void (*prepare_handle)(SSL_CTX*));

  [[nodiscard]] SSL_CTX* get_handle() const { return handle_.get(); }
  // Those of its own certificate.
  [[nodiscard]] Rights get_rights() const { return rights_; }
  // See CredentialStatus::expiry_time.
  [[nodiscard]] std::int64_t get_expiry_time() const { return expiry_time_; }
  // True if one of the authorities has issued certificate, whether or not it has expired since.
  [[nodiscard]] bool is_trusted(X509* certificate, STACK_OF(X509) * intermediates) const;
  // Checks it as a handshake does. Returns X509_V_OK or the reason for a refusal.
  [[nodiscard]] int verify_client(X509* certificate, STACK_OF(X509) * intermediates) const;
  // Fails if a running process that replaced previous by this context would lose its connections.
  [[nodiscard]] Status check_replacement(const TlsContext& previous) const;

 private:
  using Verification = OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free>;

  [[nodiscard]] Verification start_verification(X509* certificate,
                                                STACK_OF(X509) * intermediates) const;
  // Returns null unless is_trusted.
  [[nodiscard]] Verification build_chain(X509* certificate, STACK_OF(X509) * intermediates) const;
  void inspect_certificate();

  OpensslPointer<SSL_CTX, SSL_CTX_free> handle_;
  Rights rights_;
  std::int64_t expiry_time_ = 0;
  bool trusts_own_certificate_ = false;
};

}  // namespace tandemkv
