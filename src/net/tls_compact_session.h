#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "net/certificate_proof.h"
#include "net/ticket.h"
#include "net/tls_records.h"

namespace tandemkv {

// What remains of a TLS session between two programs of this project once its handshake has ended:
// the keys, and the other side's identity. Without the handshake's transcript, a later certificate
// is shown by a proof in both directions (certificate_proof.h).
class CompactTlsSession {
 public:
  // handle has just completed its handshake, and has neither read nor written a later record.
  // A client passes the tickets that it receives to add_ticket.
  CompactTlsSession(SSL* handle, TlsRecords records, RemoteIdentity remote,
                    std::function<void(std::shared_ptr<const Ticket>)> add_ticket);

  // These are those of TlsSession. context has this side's current certificate.
  Status decrypt_input(const TlsContext& context, std::string_view wire_input,
                       ByteBuffer& plaintext, ByteBuffer& wire_output);
  bool request_certificate(const TlsContext& context, ByteBuffer& wire_output);
  void send_ticket(const TlsContext& context, ByteBuffer& wire_output);
  [[nodiscard]] bool is_trusted_by(const TlsContext& context) const;
  // The client's ticket is of a key that this server has replaced.
  void outdate_ticket() { needs_ticket_ = issues_tickets_; }

  [[nodiscard]] TlsRecords& get_records() { return records_; }
  [[nodiscard]] const TlsRecords& get_records() const { return records_; }
  // The last that this side has accepted.
  [[nodiscard]] const RemoteIdentity& get_remote() const { return remote_; }
  [[nodiscard]] std::size_t count_memory_bytes() const;

 private:
  Status answer_request(const TlsContext& context, std::string_view proof, ByteBuffer& wire_output);
  Status accept_answer(const TlsContext& context, std::string_view proof, ByteBuffer& wire_output);
  // Makes chain the other side's identity, if a handshake would accept it.
  Status replace_remote(const TlsContext& context, const CertificateChain& chain);

  TlsRecords records_;
  const bool is_server_;
  const bool issues_tickets_;
  bool needs_ticket_;
  std::uint32_t unanswered_count_ = 0;  // Of the server's requests.
  const Secret proof_secret_;
  RemoteIdentity remote_;
  // What the server has last proved, if this client did not trust it then.
  EncodedChain untrusted_chain_;
  const std::function<void(std::shared_ptr<const Ticket>)> add_ticket_;
};

}  // namespace tandemkv
