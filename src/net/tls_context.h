#pragma once

#include <openssl/ssl.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/crypto.h"
#include "net/transport.h"

namespace tandemkv {

// The organizational unit of the subject is the role. An unknown role has no rights.
Rights get_certificate_rights(const X509* certificate);
// Returns the name, role and serial number as one line of printable text.
std::string describe_certificate(const X509* certificate);

using Fingerprint = std::string;  // The SHA-256 of a certificate's public key.

// What a verified certificate has shown.
struct RemoteIdentity {
  void add_authorities(const RemoteIdentity& other);
  static void visit_fields(auto& self, auto& visit) {
    visit(self.rights.is_client, self.rights.is_reader, self.expiry_time, self.description,
          self.authorities);
  }

  Rights rights = no_rights;             // Its encoding omits those of operators and peers.
  std::int64_t expiry_time = 0;          // The earliest of the chain, in seconds of Unix time.
  std::string description;               // See describe_certificate.
  std::vector<Fingerprint> authorities;  // Those in ca.crt on which it depends.
};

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
  // Of its own certificate. It has no authorities unless ca.crt has that certificate's.
  [[nodiscard]] const RemoteIdentity& get_identity() const { return identity_; }
  [[nodiscard]] Rights get_rights() const { return identity_.rights; }
  // See CredentialStatus::expiry_time.
  [[nodiscard]] std::int64_t get_expiry_time() const { return identity_.expiry_time; }
  // Only a node has one. It follows from the certificate and its key, so it outlasts a restart, all
  // nodes with the same files share it, and it is as secret as they are.
  [[nodiscard]] const std::optional<Secret>& get_ticket_key() const { return ticket_key_; }

  // verified_chain runs from a certificate to its root.
  [[nodiscard]] RemoteIdentity identify_chain(STACK_OF(X509) * verified_chain) const;
  // Checks a certificate and its intermediates as a handshake does.
  [[nodiscard]] Result<RemoteIdentity> verify_chain(STACK_OF(X509) * chain,
                                                    bool is_of_server) const;
  // These three are true if one of the authorities has issued the certificate, whether or not it
  // has expired since. The last also requires rights, and permits a null chain.
  [[nodiscard]] bool is_trusted(const RemoteIdentity& identity) const;
  [[nodiscard]] bool is_trusted(X509* certificate, STACK_OF(X509) * intermediates) const;
  [[nodiscard]] bool is_trusted(STACK_OF(X509) * chain, Rights rights) const;
  [[nodiscard]] bool has_authorities_of(const TlsContext& other) const {
    return has_authorities(other.authorities_);
  }
  // Fails if a running process that replaced previous by this context would lose its connections.
  [[nodiscard]] Status check_replacement(const TlsContext& previous) const;

 private:
  using Verification = OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free>;

  [[nodiscard]] Verification start_verification(X509* certificate,
                                                STACK_OF(X509) * intermediates) const;
  // Returns null unless is_trusted.
  [[nodiscard]] Verification build_chain(X509* certificate, STACK_OF(X509) * intermediates) const;
  [[nodiscard]] bool has_authorities(const std::vector<Fingerprint>& authorities) const;
  void inspect_certificate();

  OpensslPointer<SSL_CTX, SSL_CTX_free> handle_;
  std::vector<Fingerprint> authorities_;
  RemoteIdentity identity_;
  std::optional<Secret> ticket_key_;
};

}  // namespace tandemkv
