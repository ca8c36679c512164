#pragma once

// TLS 1.3 lets a server ask for the client's current certificate, but not the reverse. So a server
// adds its own to that request, with a signature that binds it to the connection. A client that
// does not know this extension ignores it. docs/wire-format.md has its encoding.

#include <openssl/ssl.h>

namespace tandemkv {

void enable_certificate_proofs(SSL_CTX* context);

// Returns the certificates whose key the server has last proved to hold, its own first, or null if
// it has sent no valid proof. Their issuer is not verified.
STACK_OF(X509) * get_proved_chain(const SSL* handle);

}  // namespace tandemkv
