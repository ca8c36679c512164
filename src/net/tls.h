#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <string_view>

#include "common/byte_buffer.h"
#include "common/config.h"
#include "net/tls_compact_session.h"

namespace tandemkv {

// One side of a mutually authenticated TLS 1.3 connection, between memory buffers. Functions append
// the bytes to send to wire_output, also when they fail. After a failure the session is unusable.
//
// Two programs of this project agree by ALPN to replace OpenSSL's session by a CompactTlsSession
// after the handshake. Any other TLS client or server keeps OpenSSL's.
class TlsSession {
 public:
  // An OpenSSL session with one record.
  static constexpr std::size_t openssl_session_bytes = 20 * kibibyte;

  // cipher is for TlsRecords; without one the session never becomes compact. The handshake does not
  // use it, so that may run on another thread.
  // OpenSSL never replaces a key by itself, and AES-GCM is safe for 2^24.5 records (RFC 8446, 5.5).
  TlsSession(std::shared_ptr<const TlsContext> context, bool is_inbound, AesGcm* cipher,
             std::size_t max_records_per_key = 1 << 24);

  // For an outbound session, before its handshake: it offers a ticket of tickets, and adds those
  // that it receives. tickets must outlive the session, and address is the key for TicketStore.
  void use_tickets(TicketStore& tickets, const DatagramAddress& address);

  // Adds the callbacks that sessions need to a new context.
  static void prepare_context(SSL_CTX* context);
  // Whether the start of a ClientHello says that it is a peer's or an operator's. That is no proof.
  static bool claims_priority(std::string_view wire_input);

  // Removes the records of the handshake from wire_input. The first call of an outbound session has
  // no input. It fails with Unauthorized unless the server holds a peer certificate.
  Status continue_handshake(std::string_view& wire_input, ByteBuffer& wire_output);
  // Consumes all of wire_input. Precondition: is_established().
  Status decrypt_input(std::string_view wire_input, ByteBuffer& plaintext, ByteBuffer& wire_output);
  // Precondition: can_encrypt().
  Status encrypt_output(std::string_view plaintext, ByteBuffer& wire_output);

  // Later exchanges of certificates use the certificate and the authorities of context.
  // Returns false if they already did. Precondition: is_established().
  bool replace_context(const std::shared_ptr<const TlsContext>& context);
  // False while the other side has not proved that it holds a certificate which context trusts.
  [[nodiscard]] bool is_trusted_by(const TlsContext& context) const;
  // True for an inbound session whose own certificate has another authority than the client knows.
  [[nodiscard]] bool has_unproved_certificate() const { return has_unproved_certificate_; }
  // Proves the server's current certificate; see certificate_proof.h.
  // Asks the client for its current certificate, while data continues to flow (RFC 8446, 4.6.2).
  // Returns false if the client does not support that. Precondition: the session is inbound.
  bool request_certificate(ByteBuffer& wire_output);

  // Sends the client a ticket if it has none of the present key. Returns whether it added output.
  bool send_ticket(ByteBuffer& wire_output);

  [[nodiscard]] bool has_used_ticket() const { return has_used_ticket_; }
  [[nodiscard]] bool has_received_close() const;
  [[nodiscard]] bool is_established() const { return is_established_; }
  // False during the handshake, and while a part of a requested certificate is still to arrive.
  [[nodiscard]] bool can_encrypt() const { return compact_ || SSL_in_init(handle_.get()) == 0; }
  // Precondition: is_established().
  [[nodiscard]] std::string describe_remote() const;
  // Those of the other side. None until the session is established.
  [[nodiscard]] Rights get_rights() const { return rights_; }
  [[nodiscard]] std::size_t count_memory_bytes() const {
    return compact_ ? sizeof *this + compact_->count_memory_bytes() : openssl_session_bytes;
  }
  // Memory beyond count_memory_bytes, for an incomplete record.
  [[nodiscard]] std::size_t get_partial_record_bytes() const {
    return compact_ ? compact_->get_records().get_partial_record_bytes() : 0;
  }

 private:
  static const BIO_METHOD* get_buffer_method();
  static int verify_certificate(int is_valid, X509_STORE_CTX* verification);
  static int select_protocol(SSL* handle, const unsigned char** selection,
                             unsigned char* selection_bytes, const unsigned char* offers,
                             unsigned offer_bytes, void* argument);
  static void record_secret(const SSL* handle, const char* line);
  static int offer_ticket(SSL* handle, const EVP_MD* digest, const unsigned char** token,
                          std::size_t* token_bytes, SSL_SESSION** session);
  static int find_ticket(SSL* handle, const unsigned char* token, std::size_t token_bytes,
                         SSL_SESSION** session);
  Status finish_handshake();
  Status take_error(ErrorCode code, std::string_view action);

  // Exactly one of these two is set.
  OpensslPointer<SSL, SSL_free> handle_;
  std::optional<CompactTlsSession> compact_;
  std::shared_ptr<const TlsContext> context_;
  AesGcm* const cipher_;
  // The first traffic secrets of the client and of the server, until the handshake has ended.
  std::array<std::optional<Secret>, 2> secrets_;
  std::shared_ptr<const Ticket> ticket_;  // The offered one, until the handshake has ended.
  TicketStore* tickets_ = nullptr;
  DatagramAddress address_;
  const bool is_inbound_;
  bool has_used_ticket_ = false;
  const std::size_t max_records_per_key_;
  std::size_t record_count_ = 0;       // Sent with the current key.
  std::string_view wire_input_;        // Set during a call.
  ByteBuffer* wire_output_ = nullptr;  // Set during a call.
  Rights rights_ = no_rights;
  bool is_established_ = false;
  bool has_unproved_certificate_ = false;
};

}  // namespace tandemkv
