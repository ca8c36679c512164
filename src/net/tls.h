#pragma once

#include <openssl/ssl.h>

#include <string_view>

#include "common/byte_buffer.h"
#include "net/credentials.h"
#include "net/openssl_support.h"
#include "net/transport.h"

namespace tandemkv {

class TlsContext {
 public:
  OpensslPointer<SSL_CTX, SSL_CTX_free> handle;
};

// One side of a mutually authenticated TLS 1.3 connection, between memory buffers. Functions append
// the bytes to send to wire_output, also when they fail. After a failure the session is unusable.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, bool is_inbound);

  // Consumes all of wire_input. The first call of an outbound session has no input and starts the
  // handshake, which fails with Unauthorized unless the other side holds a peer certificate.
  Status decrypt_input(std::string_view wire_input, ByteBuffer& plaintext, ByteBuffer& wire_output);
  // Precondition: is_established().
  Status encrypt_output(std::string_view plaintext, ByteBuffer& wire_output);

  [[nodiscard]] bool is_established() const { return is_established_; }
  // Those of the other side. None until the session is established.
  [[nodiscard]] Rights get_rights() const { return rights_; }

 private:
  static const BIO_METHOD* get_buffer_method();
  Status continue_handshake();

  OpensslPointer<SSL, SSL_free> handle_;
  std::string_view wire_input_;        // Set during a call.
  ByteBuffer* wire_output_ = nullptr;  // Set during a call.
  Rights rights_{false, false, false};
  bool is_established_ = false;
};

}  // namespace tandemkv
