#pragma once

#include <openssl/ssl.h>

#include <string_view>

#include "common/byte_buffer.h"
#include "net/tls_context.h"

namespace tandemkv {

// One side of a mutually authenticated TLS 1.3 connection, between memory buffers. Functions append
// the bytes to send to wire_output, also when they fail. After a failure the session is unusable.
class TlsSession {
 public:
  // OpenSSL never replaces a key by itself, and AES-GCM is safe for 2^24.5 records (RFC 8446, 5.5).
  TlsSession(const TlsContext& context, bool is_inbound, std::size_t max_records_per_key = 1 << 24);

  // Consumes all of wire_input. The first call of an outbound session has no input and starts the
  // handshake, which fails with Unauthorized unless the other side holds a peer certificate.
  Status decrypt_input(std::string_view wire_input, ByteBuffer& plaintext, ByteBuffer& wire_output);
  // Precondition: can_encrypt().
  Status encrypt_output(std::string_view plaintext, ByteBuffer& wire_output);

  // Later exchanges of certificates use the certificate and the authorities of context.
  // Returns false if they already did. Precondition: is_established().
  bool replace_context(const TlsContext& context);
  // False while the other side has not proved that it holds a certificate which context trusts.
  [[nodiscard]] bool is_trusted_by(const TlsContext& context) const;
  // True for an inbound session whose own certificate has another authority than the client knows.
  [[nodiscard]] bool has_unproved_certificate() const { return has_unproved_certificate_; }
  // Proves the server's current certificate; see certificate_proof.h.
  // Asks the client for its current certificate, while data continues to flow (RFC 8446, 4.6.2).
  // Returns false if the client does not support that. Precondition: the session is inbound.
  bool request_certificate(ByteBuffer& wire_output);

  [[nodiscard]] bool has_received_close() const;
  [[nodiscard]] bool is_established() const { return is_established_; }
  // False during the handshake, and while a part of a requested certificate is still to arrive.
  [[nodiscard]] bool can_encrypt() const { return SSL_in_init(handle_.get()) == 0; }
  // Precondition: is_established().
  [[nodiscard]] std::string describe_remote() const;
  // Those of the other side. None until the session is established.
  [[nodiscard]] Rights get_rights() const { return rights_; }

 private:
  static const BIO_METHOD* get_buffer_method();
  static int verify_certificate(int is_valid, X509_STORE_CTX* verification);
  Status continue_handshake();
  Status take_error(ErrorCode code, std::string_view action);

  OpensslPointer<SSL, SSL_free> handle_;
  const std::size_t max_records_per_key_;
  std::size_t record_count_ = 0;       // Sent with the current key.
  std::string_view wire_input_;        // Set during a call.
  ByteBuffer* wire_output_ = nullptr;  // Set during a call.
  Rights rights_ = no_rights;
  bool is_established_ = false;
  bool has_unproved_certificate_ = false;
};

}  // namespace tandemkv
