#include "net/tls_compact_session.h"

#include <utility>

namespace tandemkv {

CompactTlsSession::CompactTlsSession(SSL* handle, TlsRecords records)
    : records_(std::move(records)),
      is_server_(SSL_is_server(handle) == 1),
      proof_secret_(export_proof_secret(handle)),
      remote_chain_(
          encode_chain(SSL_get0_peer_certificate(handle), SSL_get_peer_cert_chain(handle))) {}

std::size_t CompactTlsSession::count_memory_bytes() const {
  std::size_t byte_count = sizeof *this;
  for (const std::string& certificate : remote_chain_) {
    byte_count += sizeof(std::string) + certificate.capacity();
  }
  return byte_count;
}

Status CompactTlsSession::decrypt_input(const TlsContext& context, std::string_view wire_input,
                                        ByteBuffer& plaintext, ByteBuffer& wire_output) {
  const auto handle_message = [&](std::uint8_t type, std::string_view body) {
    if (type == SSL3_MT_CERTIFICATE_REQUEST && !is_server_) {
      return answer_request(context, body, wire_output);
    }
    if (type == SSL3_MT_CERTIFICATE && unanswered_count_ > 0) {
      --unanswered_count_;
      return accept_answer(context, body, wire_output);
    }
    return make_error(ErrorCode::IoError, "the TLS session ended: message type {} is unexpected",
                      type);
  };
  return records_.decrypt_input(wire_input, plaintext, std::cref(handle_message));
}

bool CompactTlsSession::request_certificate(const TlsContext& context, ByteBuffer& wire_output) {
  ++unanswered_count_;
  return records_.send_message(
      SSL3_MT_CERTIFICATE_REQUEST,
      make_proof(context.get_handle(), proof_secret_, /*is_from_server=*/true), wire_output);
}

// An invalid proof is ignored, so the certificate of the handshake still applies.
Status CompactTlsSession::answer_request(const TlsContext& context, std::string_view proof,
                                         ByteBuffer& wire_output) {
  if (const CertificateChain chain = verify_proof(proof, proof_secret_, /*is_from_server=*/true)) {
    proved_chain_ = encode_chain(sk_X509_value(chain.get(), 0), chain.get());
  }
  if (!records_.send_message(
          SSL3_MT_CERTIFICATE,
          make_proof(context.get_handle(), proof_secret_, /*is_from_server=*/false), wire_output)) {
    return {ErrorCode::IoError, "tls.crt is too long for a TLS record"};
  }
  return {};
}

Status CompactTlsSession::accept_answer(const TlsContext& context, std::string_view proof,
                                        ByteBuffer& wire_output) {
  const CertificateChain chain = verify_proof(proof, proof_secret_, /*is_from_server=*/false);
  X509* const certificate = sk_X509_value(chain.get(), 0);
  int result =
      chain ? context.verify_client(certificate, chain.get()) : X509_V_ERR_CERT_SIGNATURE_FAILURE;
  // The owner of a connection reads its rights once.
  if (result == X509_V_OK &&
      get_certificate_rights(certificate) !=
          get_certificate_rights(sk_X509_value(get_remote_chain().get(), 0))) {
    result = X509_V_ERR_INVALID_PURPOSE;
  }
  if (result != X509_V_OK) {
    records_.send_fatal_alert(SSL_AD_BAD_CERTIFICATE, wire_output);
    return make_error(ErrorCode::Unauthorized, "the TLS session ended (the other side's: {})",
                      X509_verify_cert_error_string(result));
  }
  remote_chain_ = encode_chain(certificate, chain.get());
  return {};
}

}  // namespace tandemkv
