#pragma once

#include <string_view>

#include "net/certificate_proof.h"
#include "net/tls_context.h"
#include "net/tls_records.h"

namespace tandemkv {

// What remains of a TLS session between two programs of this project once its handshake has ended:
// the keys, and the other side's certificates. Without the handshake's transcript, a later
// certificate is shown by a proof in both directions (certificate_proof.h).
class CompactTlsSession {
 public:
  // handle has just completed its handshake, and has neither read nor written a later record.
  CompactTlsSession(SSL* handle, TlsRecords records);

  // These are those of TlsSession. context has this side's current certificate.
  Status decrypt_input(const TlsContext& context, std::string_view wire_input,
                       ByteBuffer& plaintext, ByteBuffer& wire_output);
  bool request_certificate(const TlsContext& context, ByteBuffer& wire_output);

  [[nodiscard]] TlsRecords& get_records() { return records_; }
  [[nodiscard]] const TlsRecords& get_records() const { return records_; }
  // The last that this side has accepted.
  [[nodiscard]] CertificateChain get_remote_chain() const { return decode_chain(remote_chain_); }
  // The last that the server has proved, or null.
  [[nodiscard]] CertificateChain get_proved_chain() const { return decode_chain(proved_chain_); }
  [[nodiscard]] std::size_t count_memory_bytes() const;

 private:
  Status answer_request(const TlsContext& context, std::string_view proof, ByteBuffer& wire_output);
  Status accept_answer(const TlsContext& context, std::string_view proof, ByteBuffer& wire_output);

  TlsRecords records_;
  const bool is_server_;
  std::uint32_t unanswered_count_ = 0;  // Of the server's requests.
  const Secret proof_secret_;
  EncodedChain remote_chain_;
  EncodedChain proved_chain_;
};

}  // namespace tandemkv
