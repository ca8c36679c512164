#pragma once

// TLS 1.3 lets a server ask for the client's current certificate, but not the reverse. So a server
// adds its own to that request, with a signature that binds it to the connection. A client that
// does not know this extension ignores it. docs/wire-format.md has its encoding.

#include <openssl/ssl.h>

#include <string>
#include <string_view>
#include <vector>

#include "net/crypto.h"

namespace tandemkv {

void free_chain(STACK_OF(X509) * chain);
// A certificate, and then its intermediates.
using CertificateChain = OpensslPointer<STACK_OF(X509), free_chain>;
// The same in DER, which has a tenth of the size.
using EncodedChain = std::vector<std::string>;

EncodedChain encode_chain(X509* certificate, STACK_OF(X509) * intermediates);
// Returns null if certificates is empty or malformed.
CertificateChain decode_chain(const EncodedChain& certificates);

// The value that binds a proof to the established connection of handle.
Secret export_proof_secret(SSL* handle);
// Proves the certificate of context. Returns an empty string after an error.
std::string make_proof(SSL_CTX* context, const Secret& secret, bool is_from_server);
// Returns null unless the sender holds the key of the chain. Its issuer is not verified.
CertificateChain verify_proof(std::string_view bytes, const Secret& secret, bool is_from_server);

// Adds the extension to the sessions of context.
void enable_certificate_proofs(SSL_CTX* context);
// Returns the result of the last valid proof in that extension, or null.
STACK_OF(X509) * get_proved_chain(const SSL* handle);

}  // namespace tandemkv
