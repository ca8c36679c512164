#include "net/tls.h"

#include <openssl/x509v3.h>

#include "net/certificate_proof.h"

namespace tandemkv {

// A BIO over wire_input_ and wire_output_. It saves the copy through a memory BIO in each
// direction.
const BIO_METHOD* TlsSession::get_buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tandemkv");
    BIO_meth_set_write(result, [](BIO* bio, const char* data, int byte_count) {
      static_cast<TlsSession*>(BIO_get_data(bio))
          ->wire_output_->append_bytes({data, static_cast<std::size_t>(byte_count)});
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

TlsSession::TlsSession(const TlsContext& context, bool is_inbound, std::size_t max_records_per_key)
    : handle_(SSL_new(context.get_handle())), max_records_per_key_(max_records_per_key) {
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

bool TlsSession::replace_context(const TlsContext& context) {
  if (SSL_get_SSL_CTX(handle_.get()) == context.get_handle()) {
    return false;
  }
  const ASN1_OCTET_STRING* authority =
      X509_get0_authority_key_id(SSL_get_certificate(handle_.get()));
  const ASN1_OCTET_STRING* new_authority =
      X509_get0_authority_key_id(SSL_CTX_get0_certificate(context.get_handle()));
  has_unproved_certificate_ |=
      SSL_is_server(handle_.get()) == 1 && (authority == nullptr || new_authority == nullptr ||
                                            ASN1_OCTET_STRING_cmp(authority, new_authority) != 0);
  CHECK_INVARIANT(SSL_set_SSL_CTX(handle_.get(), context.get_handle()) != nullptr,
                  "cannot allocate the certificate of a TLS session");
  return true;
}

bool TlsSession::is_trusted_by(const TlsContext& context) const {
  if (STACK_OF(X509)* chain = get_proved_chain(handle_.get())) {
    X509* const certificate = sk_X509_value(chain, 0);
    if (get_certificate_rights(certificate) == rights_ && context.is_trusted(certificate, chain)) {
      return true;
    }
  }
  return can_encrypt() && context.is_trusted(SSL_get0_peer_certificate(handle_.get()),
                                             SSL_get_peer_cert_chain(handle_.get()));
}

bool TlsSession::request_certificate(ByteBuffer& wire_output) {
  wire_output_ = &wire_output;
  has_unproved_certificate_ = false;
  ERR_clear_error();
  if (SSL_verify_client_post_handshake(handle_.get()) == 1) {
    return SSL_do_handshake(handle_.get()) == 1;
  }
  // The answer to an earlier request serves as well.
  const int reason = ERR_GET_REASON(ERR_get_error());
  return reason == SSL_R_REQUEST_SENT || reason == SSL_R_STILL_IN_INIT;
}

std::string TlsSession::describe_remote() const {
  return describe_certificate(SSL_get0_peer_certificate(handle_.get()));
}

bool TlsSession::has_received_close() const {
  return (SSL_get_shutdown(handle_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

Status TlsSession::continue_handshake() {
  ERR_clear_error();
  if (const int result = SSL_do_handshake(handle_.get()); result != 1) {
    return SSL_get_error(handle_.get(), result) == SSL_ERROR_WANT_READ
               ? Status()
               : take_error(ErrorCode::Unauthorized, "TLS handshake failed");
  }
  const Rights rights = get_certificate_rights(SSL_get0_peer_certificate(handle_.get()));
  if (SSL_is_server(handle_.get()) == 0 && !rights.is_peer) {
    return {ErrorCode::Unauthorized, "the server does not hold a peer certificate"};
  }
  if (rights == no_rights) {
    return {ErrorCode::Unauthorized, "the certificate names no known role"};
  }
  rights_ = rights;
  is_established_ = true;
  return {};
}

Status TlsSession::decrypt_input(std::string_view wire_input, ByteBuffer& plaintext,
                                 ByteBuffer& wire_output) {
  wire_input_ = wire_input;
  wire_output_ = &wire_output;
  if (!is_established_) {
    if (Status status = continue_handshake(); !is_established_) {
      return status;
    }
  }
  // Each read returns one whole record, so no plaintext stays in the session.
  while (!wire_input_.empty()) {
    const int byte_count = SSL_read(handle_.get(), plaintext.reserve_tail(SSL3_RT_MAX_PLAIN_LENGTH),
                                    SSL3_RT_MAX_PLAIN_LENGTH);
    if (byte_count > 0) {
      plaintext.set_size(plaintext.get_size() + byte_count);
    } else if (SSL_want_read(handle_.get()) == 0 || !wire_input_.empty()) {
      // In TLS 1.3 the server rejects a client certificate after the client's handshake is done.
      const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
      const bool is_rejection =
          (alert >= SSL_AD_BAD_CERTIFICATE && alert <= SSL_AD_CERTIFICATE_UNKNOWN) ||
          alert == SSL_AD_UNKNOWN_CA || alert == SSL_AD_DECRYPT_ERROR;
      return take_error(is_rejection ? ErrorCode::Unauthorized : ErrorCode::IoError,
                        "the TLS session ended");
    }
  }
  return {};
}

Status TlsSession::encrypt_output(std::string_view plaintext, ByteBuffer& wire_output) {
  wire_output_ = &wire_output;
  wire_output.reserve_tail(plaintext.size() + plaintext.size() / 512 + 64);  // With record headers.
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
