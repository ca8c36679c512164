#include "net/tls.h"

#include <openssl/x509v3.h>

#include <utility>

#include "common/yield_point.h"

namespace tandemkv {
namespace {

// ALPN identifiers, each after its length. The second is never selected.
constexpr std::string_view compact_protocol = "\012tandemkv/1";
constexpr std::string_view priority_protocol = "\021tandemkv-priority";

// Returns null after an error.
SSL_SESSION* make_ticket_session(SSL* handle, const Ticket& ticket) {
  constexpr std::array<unsigned char, 2> aes_128_gcm_sha256{0x13, 0x01};
  OpensslPointer<SSL_SESSION, SSL_SESSION_free> session(SSL_SESSION_new());
  const Secret key = ticket.derive_key(TicketUse::Tls);
  return session &&
                 SSL_SESSION_set1_master_key(session.get(), key.bytes.data(), Secret::size) == 1 &&
                 SSL_SESSION_set_cipher(session.get(),
                                        SSL_CIPHER_find(handle, aes_128_gcm_sha256.data())) == 1 &&
                 SSL_SESSION_set1_id_context(session.get(), get_unsigned_bytes(compact_protocol),
                                             compact_protocol.size()) == 1 &&
                 SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION) == 1
             ? session.release()
             : nullptr;
}

}  // namespace

// A BIO over wire_input_ and wire_output_. It saves the copy through a memory BIO in each
// direction.
const BIO_METHOD* TlsSession::get_buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tandemkv");
    BIO_meth_set_write(result, [](BIO* bio, const char* data, int byte_count) {
      auto* const session = static_cast<TlsSession*>(BIO_get_data(bio));
      if (session->is_inbound_) {
        yield_before_long_step();  // On a thread of HandshakeRunner, between a step's parts.
      }
      session->wire_output_->append_bytes({data, static_cast<std::size_t>(byte_count)});
      return byte_count;
    });
    BIO_meth_set_read(result, [](BIO* bio, char* data, int max_bytes) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->wire_input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const std::size_t byte_count = input.copy(data, max_bytes);
      input.remove_prefix(byte_count);
      return static_cast<int>(byte_count);
    });
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return result;
  }();
  return method;
}

TlsSession::TlsSession(std::shared_ptr<const TlsContext> context, bool is_inbound, AesGcm* cipher,
                       std::size_t max_records_per_key)
    : handle_(SSL_new(context->get_handle())),
      context_(std::move(context)),
      cipher_(cipher),
      is_inbound_(is_inbound),
      max_records_per_key_(max_records_per_key) {
  BIO* bio = BIO_new(get_buffer_method());
  CHECK_INVARIANT(handle_ && bio != nullptr, "cannot allocate a TLS session");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(handle_.get(), bio, bio);
  SSL_set_app_data(handle_.get(), this);
  SSL_set_verify(handle_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                 verify_certificate);
  SSL_set_post_handshake_auth(handle_.get(), 1);
  (is_inbound ? SSL_set_accept_state : SSL_set_connect_state)(handle_.get());
  if (!is_inbound && cipher != nullptr) {
    std::string offers(compact_protocol);
    if (context_->get_rights().is_operator) {
      offers += priority_protocol;
    }
    SSL_set_alpn_protos(handle_.get(), get_unsigned_bytes(offers), offers.size());
  }
}

void TlsSession::prepare_context(SSL_CTX* context) {
  enable_certificate_proofs(context);
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
  SSL_CTX_set_keylog_callback(context, record_secret);
  SSL_CTX_set_psk_find_session_callback(context, find_ticket);
  // A server that verifies its clients accepts a pre-shared key only with some such context.
  SSL_CTX_set_session_id_context(context, get_unsigned_bytes(compact_protocol),
                                 compact_protocol.size());
}

// The ticket replaces both certificates, and its key arrived under the group that the configuration
// prefers. So this exchange only adds forward secrecy, for which it takes the fastest group.
void TlsSession::use_tickets(TicketStore& tickets, const DatagramAddress& address) {
  tickets_ = &tickets;
  address_ = address;
  ticket_ = cipher_ != nullptr ? tickets.find_ticket(address, *context_) : nullptr;
  if (ticket_) {
    SSL_set_psk_use_session_callback(handle_.get(), offer_ticket);
    SSL_set1_groups_list(handle_.get(), "X25519");
  }
}

int TlsSession::offer_ticket(SSL* handle, const EVP_MD* /*digest*/, const unsigned char** token,
                             std::size_t* token_bytes, SSL_SESSION** session) {
  const Ticket& ticket = *static_cast<TlsSession*>(SSL_get_app_data(handle))->ticket_;
  *token = get_unsigned_bytes(ticket.token);
  *token_bytes = ticket.token.size();
  *session = make_ticket_session(handle, ticket);
  return 1;
}

// Without a session, the handshake continues with certificates.
int TlsSession::find_ticket(SSL* handle, const unsigned char* token, std::size_t token_bytes,
                            SSL_SESSION** session) {
  auto& self = *static_cast<TlsSession*>(SSL_get_app_data(handle));
  std::optional<Ticket> ticket =
      self.cipher_ != nullptr
          ? redeem_ticket(*self.context_, {reinterpret_cast<const char*>(token), token_bytes})
          : std::nullopt;
  self.ticket_ = ticket ? std::make_shared<Ticket>(std::move(*ticket)) : nullptr;
  *session = self.ticket_ ? make_ticket_session(handle, *self.ticket_) : nullptr;
  return 1;
}

bool TlsSession::send_ticket(ByteBuffer& wire_output) {
  const std::size_t old_bytes = wire_output.get_size();
  if (compact_) {
    compact_->send_ticket(*context_, wire_output);
  }
  return wire_output.get_size() > old_bytes;
}

bool TlsSession::claims_priority(std::string_view wire_input) {
  return wire_input.find(priority_protocol) != std::string_view::npos;
}

int TlsSession::select_protocol(SSL* handle, const unsigned char** selection,
                                unsigned char* selection_bytes, const unsigned char* offers,
                                unsigned offer_bytes, void* /*argument*/) {
  if (static_cast<TlsSession*>(SSL_get_app_data(handle))->cipher_ == nullptr ||
      SSL_CIPHER_get_id(SSL_get_pending_cipher(handle)) != TLS1_3_CK_AES_128_GCM_SHA256 ||
      !std::string_view(reinterpret_cast<const char*>(offers), offer_bytes)
           .starts_with(compact_protocol)) {
    return SSL_TLSEXT_ERR_NOACK;
  }
  *selection = offers + 1;
  *selection_bytes = offers[0];
  return SSL_TLSEXT_ERR_OK;
}

// OpenSSL 3.0 has no other interface to the secrets. line is "LABEL CLIENT_RANDOM SECRET", in hex.
void TlsSession::record_secret(const SSL* handle, const char* line) {
  const std::string_view text = line;
  const bool is_servers = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  Secret secret;
  if (const char* digits = line + text.rfind(' ') + 1;
      (is_servers || text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) &&
      std::string_view(digits).size() == 2 * Secret::size &&
      OPENSSL_hexstr2buf_ex(secret.bytes.data(), Secret::size, nullptr, digits, '\0') == 1) {
    static_cast<TlsSession*>(SSL_get_app_data(handle))->secrets_[is_servers ? 1 : 0] = secret;
  }
}

// The owner of a connection reads its rights once, so a later certificate must have the same.
int TlsSession::verify_certificate(int is_valid, X509_STORE_CTX* verification) {
  const auto* handle = static_cast<SSL*>(
      X509_STORE_CTX_get_ex_data(verification, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const auto* session = static_cast<TlsSession*>(SSL_get_app_data(handle));
  if (is_valid != 0 && session->is_established_ &&
      get_certificate_rights(X509_STORE_CTX_get0_cert(verification)) != session->rights_) {
    X509_STORE_CTX_set_error(verification, X509_V_ERR_INVALID_PURPOSE);
    return 0;
  }
  return is_valid;
}

// OpenSSL's own message does not say why a certificate failed its verification.
Status TlsSession::take_error(ErrorCode code, std::string_view action) {
  Status status = take_openssl_error(code, action);
  if (const auto result = SSL_get_verify_result(handle_.get()); result != X509_V_OK) {
    return make_error(ErrorCode::Unauthorized, "{} (the other side's: {})", status.message,
                      X509_verify_cert_error_string(result));
  }
  return status;
}

bool TlsSession::replace_context(const std::shared_ptr<const TlsContext>& context) {
  if (context_ == context) {
    return false;
  }
  const ASN1_OCTET_STRING* authority =
      X509_get0_authority_key_id(SSL_CTX_get0_certificate(context_->get_handle()));
  const ASN1_OCTET_STRING* new_authority =
      X509_get0_authority_key_id(SSL_CTX_get0_certificate(context->get_handle()));
  has_unproved_certificate_ |=
      is_inbound_ && (authority == nullptr || new_authority == nullptr ||
                      ASN1_OCTET_STRING_cmp(authority, new_authority) != 0);
  CHECK_INVARIANT(compact_ || SSL_set_SSL_CTX(handle_.get(), context->get_handle()) != nullptr,
                  "cannot allocate the certificate of a TLS session");
  if (compact_ && context->get_identity().description != context_->get_identity().description) {
    compact_->outdate_ticket();
  }
  context_ = context;
  return true;
}

bool TlsSession::is_trusted_by(const TlsContext& context) const {
  if (compact_) {
    return compact_->is_trusted_by(context);
  }
  return context.is_trusted(get_proved_chain(handle_.get()), rights_) ||
         (can_encrypt() && context.is_trusted(SSL_get0_peer_certificate(handle_.get()),
                                              SSL_get_peer_cert_chain(handle_.get())));
}

bool TlsSession::request_certificate(ByteBuffer& wire_output) {
  wire_output_ = &wire_output;
  has_unproved_certificate_ = false;
  if (compact_) {
    return compact_->request_certificate(*context_, wire_output);
  }
  ERR_clear_error();
  if (SSL_verify_client_post_handshake(handle_.get()) == 1) {
    return SSL_do_handshake(handle_.get()) == 1;
  }
  // The answer to an earlier request serves as well.
  const int reason = ERR_GET_REASON(ERR_get_error());
  return reason == SSL_R_REQUEST_SENT || reason == SSL_R_STILL_IN_INIT;
}

std::string TlsSession::describe_remote() const {
  return compact_ ? compact_->get_remote().description
                  : describe_certificate(SSL_get0_peer_certificate(handle_.get()));
}

bool TlsSession::has_received_close() const {
  return !compact_ && (SSL_get_shutdown(handle_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

Status TlsSession::continue_handshake(std::string_view& wire_input, ByteBuffer& wire_output) {
  wire_input_ = wire_input;
  wire_output_ = &wire_output;
  ERR_clear_error();
  const int result = SSL_do_handshake(handle_.get());
  wire_input = wire_input_;
  if (result == 1) {
    return finish_handshake();
  }
  if (SSL_get_error(handle_.get(), result) == SSL_ERROR_WANT_READ) {
    return {};
  }
  Status status = take_error(ErrorCode::Unauthorized, "TLS handshake failed");
  // The server may no longer permit the ticket's group, so only the next attempt is a verdict.
  if (ticket_ && !is_inbound_) {
    tickets_->remove_ticket(ticket_);
    status.code = ErrorCode::IoError;
  }
  return status;
}

Status TlsSession::finish_handshake() {
  const unsigned char* protocol = nullptr;
  unsigned protocol_bytes = 0;
  SSL_get0_alpn_selected(handle_.get(), &protocol, &protocol_bytes);
  const std::shared_ptr<const Ticket> ticket = std::exchange(ticket_, nullptr);
  has_used_ticket_ = SSL_session_reused(handle_.get()) == 1;
  if (has_used_ticket_ && (!ticket || protocol_bytes == 0)) {
    return {ErrorCode::Unauthorized, "only a compact session may use a ticket"};
  }
  RemoteIdentity remote = has_used_ticket_
                              ? ticket->remote
                              : context_->identify_chain(SSL_get0_verified_chain(handle_.get()));
  const Rights rights = remote.rights;
  if (!is_inbound_ && !rights.is_peer) {
    return {ErrorCode::Unauthorized, "the server does not hold a peer certificate"};
  }
  if (rights == no_rights) {
    return {ErrorCode::Unauthorized, "the certificate names no known role"};
  }
  const auto [client_secret, server_secret] = std::exchange(secrets_, {});
  if (protocol_bytes > 0) {
    if (!client_secret || !server_secret) {
      return {ErrorCode::IoError, "OpenSSL has not passed on the secrets of the TLS session"};
    }
    compact_.emplace(
        handle_.get(),
        TlsRecords(*cipher_, is_inbound_ ? *server_secret : *client_secret,
                   is_inbound_ ? *client_secret : *server_secret, max_records_per_key_),
        std::move(remote), [this](std::shared_ptr<const Ticket> new_ticket) {
          if (tickets_ != nullptr) {
            tickets_->add_ticket(address_, std::move(new_ticket));
          }
        });
    handle_.reset();
  }
  rights_ = rights;
  is_established_ = true;
  return {};
}

Status TlsSession::decrypt_input(std::string_view wire_input, ByteBuffer& plaintext,
                                 ByteBuffer& wire_output) {
  if (compact_) {
    return compact_->decrypt_input(*context_, wire_input, plaintext, wire_output);
  }
  wire_input_ = wire_input;
  wire_output_ = &wire_output;
  // Each read returns one whole record, so no plaintext stays in the session.
  while (!wire_input_.empty()) {
    const int byte_count = SSL_read(handle_.get(), plaintext.reserve_tail(SSL3_RT_MAX_PLAIN_LENGTH),
                                    SSL3_RT_MAX_PLAIN_LENGTH);
    if (byte_count > 0) {
      plaintext.set_size(plaintext.get_size() + byte_count);
    } else if (SSL_want_read(handle_.get()) == 0 || !wire_input_.empty()) {
      return take_error(
          get_alert_error_code(ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET),
          "the TLS session ended");
    }
  }
  return {};
}

Status TlsSession::encrypt_output(std::string_view plaintext, ByteBuffer& wire_output) {
  wire_output_ = &wire_output;
  wire_output.reserve_tail(plaintext.size() + plaintext.size() / 512 + 64);  // With record headers.
  if (compact_) {
    compact_->get_records().encrypt_data(plaintext, wire_output);
    return {};
  }
  if (record_count_ >= max_records_per_key_ &&
      SSL_key_update(handle_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    record_count_ = 0;  // The write sends the update first.
  }
  record_count_ += plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  std::size_t byte_count = 0;
  if (SSL_write_ex(handle_.get(), plaintext.data(), plaintext.size(), &byte_count) != 1) {
    return take_openssl_error(ErrorCode::IoError, "cannot encrypt");
  }
  return {};
}

}  // namespace tandemkv
