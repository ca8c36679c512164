#include "net/tls_compact_session.h"

#include <utility>

namespace tandemkv {
namespace {

// Both handshakes with a ticket use X25519, so the OpenSSL configuration of each side must allow
// it.
bool permits_x25519(SSL* handle) {
  for (long index = SSL_get_shared_group(handle, -1); index-- > 0;) {
    if (SSL_get_shared_group(handle, index) == NID_X25519) {
      return true;
    }
  }
  return false;
}

}  // namespace

CompactTlsSession::CompactTlsSession(SSL* handle, TlsRecords records, RemoteIdentity remote,
                                     std::function<void(std::shared_ptr<const Ticket>)> add_ticket)
    : records_(std::move(records)),
      is_server_(SSL_is_server(handle) == 1),
      issues_tickets_(is_server_ && permits_x25519(handle)),
      needs_ticket_(issues_tickets_ && SSL_session_reused(handle) == 0),
      proof_secret_(export_proof_secret(handle)),
      remote_(std::move(remote)),
      add_ticket_(std::move(add_ticket)) {}

std::size_t CompactTlsSession::count_memory_bytes() const {
  return remote_.description.capacity() + remote_.authorities.capacity() * sizeof(Fingerprint);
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
    if (type == SSL3_MT_NEWSESSION_TICKET && !is_server_) {
      if (auto ticket = accept_ticket(body, remote_); ticket) {
        add_ticket_(std::move(ticket));
      }
      return Status();
    }
    return make_error(ErrorCode::IoError, "the TLS session ended: message type {} is unexpected",
                      type);
  };
  return records_.decrypt_input(wire_input, plaintext, std::cref(handle_message));
}

void CompactTlsSession::send_ticket(const TlsContext& context, ByteBuffer& wire_output) {
  if (std::exchange(needs_ticket_, false)) {
    if (const std::string message = issue_ticket(context, remote_); !message.empty()) {
      records_.send_message(SSL3_MT_NEWSESSION_TICKET, message, wire_output);
    }
  }
}

bool CompactTlsSession::is_trusted_by(const TlsContext& context) const {
  return context.is_trusted(remote_) ||
         context.is_trusted(decode_chain(untrusted_chain_).get(), remote_.rights);
}

bool CompactTlsSession::request_certificate(const TlsContext& context, ByteBuffer& wire_output) {
  ++unanswered_count_;
  return records_.send_message(
      SSL3_MT_CERTIFICATE_REQUEST,
      make_proof(context.get_handle(), proof_secret_, /*is_from_server=*/true), wire_output);
}

Status CompactTlsSession::replace_remote(const TlsContext& context, const CertificateChain& chain) {
  Result<RemoteIdentity> identity =
      chain ? context.verify_chain(chain.get(), /*is_of_server=*/!is_server_)
            : Status{ErrorCode::Unauthorized, "its proof is invalid"};
  if (!identity.is_ok()) {
    return identity.get_status();
  }
  // The owner of a connection reads its rights once.
  if (identity->rights != remote_.rights) {
    return {ErrorCode::Unauthorized, "it has another role"};
  }
  remote_ = std::move(*identity);
  untrusted_chain_.clear();
  return {};
}

// An invalid proof is ignored, so the earlier certificate still applies.
Status CompactTlsSession::answer_request(const TlsContext& context, std::string_view proof,
                                         ByteBuffer& wire_output) {
  if (const CertificateChain chain = verify_proof(proof, proof_secret_, /*is_from_server=*/true);
      chain && !replace_remote(context, chain).is_ok()) {
    untrusted_chain_ = encode_chain(sk_X509_value(chain.get(), 0), chain.get());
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
  if (const Status status =
          replace_remote(context, verify_proof(proof, proof_secret_, /*is_from_server=*/false));
      !status.is_ok()) {
    records_.send_fatal_alert(SSL_AD_BAD_CERTIFICATE, wire_output);
    return make_error(status.code, "the TLS session ended (the other side's: {})", status.message);
  }
  outdate_ticket();
  send_ticket(context, wire_output);
  return {};
}

}  // namespace tandemkv
