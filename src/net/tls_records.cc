#include "net/tls_records.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <string>
#include <utility>

namespace tandemkv {
namespace {

constexpr std::size_t record_header_bytes = SSL3_RT_HEADER_LENGTH;
constexpr std::size_t message_header_bytes = SSL3_HM_HEADER_LENGTH;
constexpr std::string_view record_prefix = "\x17\x03\x03";
constexpr std::string_view key_update_message{"\x18\0\0\x01\0", 5};  // update_not_requested.

// HKDF-Expand-Label with an empty context. Only the first byte_count bytes are valid.
Secret expand_label(const Secret& secret, std::string_view label, std::size_t byte_count) {
  const std::string name = "tls13 " + std::string(label);
  const std::string prefix{0, static_cast<char>(byte_count), static_cast<char>(name.size())};
  return compute_hmac(secret.get_view(), prefix + name + std::string{0, 1});
}

std::size_t read_uint16(const char* bytes) {
  return static_cast<std::uint8_t>(bytes[0]) << 8 | static_cast<std::uint8_t>(bytes[1]);
}

// The size of the record that input starts with, or that of a header if input is shorter.
std::size_t get_record_bytes(std::string_view input) {
  return record_header_bytes + (input.size() < record_header_bytes ? 0 : read_uint16(&input[3]));
}

Status make_record_error(ErrorCode code, std::string_view reason) {
  return make_error(code, "the TLS session ended: {}", reason);
}

}  // namespace

ErrorCode get_alert_error_code(int description) {
  // In TLS 1.3 the server rejects a client certificate after the client's handshake is done.
  return (description >= SSL_AD_BAD_CERTIFICATE && description <= SSL_AD_CERTIFICATE_UNKNOWN) ||
                 description == SSL_AD_UNKNOWN_CA || description == SSL_AD_DECRYPT_ERROR
             ? ErrorCode::Unauthorized
             : ErrorCode::IoError;
}

TlsRecords::Direction::Direction(const Secret& traffic_secret)
    : key(expand_label(traffic_secret, "key", key_bytes)), secret(traffic_secret) {
  std::copy_n(expand_label(secret, "iv", base_nonce.size()).bytes.begin(), base_nonce.size(),
              base_nonce.begin());
}

AesGcm::Nonce TlsRecords::Direction::take_nonce() {
  AesGcm::Nonce nonce = base_nonce;
  for (std::size_t index = 0; index < sizeof sequence; ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<std::uint8_t>(sequence >> 8 * index);
  }
  ++sequence;
  return nonce;
}

void TlsRecords::Direction::update_key() {
  *this = Direction(expand_label(secret, "traffic upd", Secret::size));
}

void TlsRecords::send_record(std::uint8_t content_type, std::string_view content,
                             ByteBuffer& wire_output) {
  const std::size_t body_bytes = content.size() + 1 + AesGcm::tag_bytes;
  char* const header = wire_output.reserve_tail(record_header_bytes + body_bytes);
  record_prefix.copy(header, record_prefix.size());
  header[3] = static_cast<char>(body_bytes >> 8);
  header[4] = static_cast<char>(body_bytes);
  char* const body = header + record_header_bytes;
  body[content.copy(body, content.size())] = static_cast<char>(content_type);
  cipher_.encrypt_message(sender_.key, sender_.take_nonce(), {header, record_header_bytes},
                          {body, content.size() + 1}, body);
  wire_output.set_size(wire_output.get_size() + record_header_bytes + body_bytes);
}

void TlsRecords::encrypt_data(std::string_view plaintext, ByteBuffer& wire_output) {
  while (!plaintext.empty()) {
    if (sender_.sequence >= max_records_per_key_) [[unlikely]] {
      send_record(SSL3_RT_HANDSHAKE, key_update_message, wire_output);
      sender_.update_key();
    }
    const std::string_view content = plaintext.substr(0, max_content_bytes);
    send_record(SSL3_RT_APPLICATION_DATA, content, wire_output);
    plaintext.remove_prefix(content.size());
  }
}

bool TlsRecords::send_message(std::uint8_t type, std::string_view body, ByteBuffer& wire_output) {
  if (message_header_bytes + body.size() > max_content_bytes) {
    return false;
  }
  std::string message{static_cast<char>(type), 0, static_cast<char>(body.size() >> 8),
                      static_cast<char>(body.size())};
  send_record(SSL3_RT_HANDSHAKE, message.append(body), wire_output);
  return true;
}

void TlsRecords::send_fatal_alert(std::uint8_t description, ByteBuffer& wire_output) {
  send_record(SSL3_RT_ALERT, std::string{SSL3_AL_FATAL, static_cast<char>(description)},
              wire_output);
}

Status TlsRecords::decrypt_input(std::string_view wire_input, ByteBuffer& plaintext,
                                 const MessageHandler& handle_message) {
  // A rejected record has taken its sequence number, so the next one would pass for its successor.
  if (std::exchange(has_failed_, true)) {
    return make_record_error(ErrorCode::IoError, "an earlier record was rejected");
  }
  while (!wire_input.empty()) {
    const std::size_t held_bytes = partial_record_.get_size();
    const std::size_t record_bytes =
        get_record_bytes(held_bytes > 0 ? partial_record_.get_view() : wire_input);
    if (record_bytes > record_header_bytes + max_content_bytes + 1 + AesGcm::tag_bytes) {
      return make_record_error(ErrorCode::IoError, "a record is too long");
    }
    std::string_view record = wire_input.substr(0, record_bytes - held_bytes);
    wire_input.remove_prefix(record.size());
    if (held_bytes > 0 || record.size() < record_bytes) {
      partial_record_.reserve_tail(record_bytes - held_bytes);
      partial_record_.append_bytes(record);
      record = partial_record_.get_view();
      if (record.size() < get_record_bytes(record)) {
        continue;
      }
    }
    if (Status status = decrypt_record(record, plaintext, handle_message); !status.is_ok()) {
      return status;
    }
    partial_record_ = {};
  }
  has_failed_ = false;
  return {};
}

// Neither side puts other than one whole handshake message into a record. Only OpenSSL may pad one,
// when it rejects the certificate of a client whose own handshake has ended.
Status TlsRecords::decrypt_record(std::string_view record, ByteBuffer& plaintext,
                                  const MessageHandler& handle_message) {
  const std::string_view body = record.substr(record_header_bytes);
  char* const output = plaintext.reserve_tail(body.size());
  if (body.size() <= AesGcm::tag_bytes ||
      !cipher_.decrypt_message(receiver_.key, receiver_.take_nonce(),
                               record.substr(0, record_header_bytes), body, output)) {
    return make_record_error(ErrorCode::IoError, "a record is not authentic");
  }
  std::string_view content(output, body.size() - AesGcm::tag_bytes - 1);
  while (output[content.size()] == 0 && !content.empty()) {
    content.remove_suffix(1);
  }
  const char content_type = output[content.size()];
  if (content_type == SSL3_RT_APPLICATION_DATA) [[likely]] {
    plaintext.set_size(plaintext.get_size() + content.size());
    return {};
  }
  if (content_type == SSL3_RT_ALERT && content.size() == 2) {
    const int description = static_cast<std::uint8_t>(content[1]);
    return make_record_error(get_alert_error_code(description),
                             fmt::format("alert {}", SSL_alert_desc_string_long(description)));
  }
  if (content_type != SSL3_RT_HANDSHAKE || content.size() < message_header_bytes ||
      content[1] != 0 || read_uint16(&content[2]) != content.size() - message_header_bytes) {
    return make_record_error(ErrorCode::IoError, "a record is malformed");
  }
  if (content == key_update_message) {
    receiver_.update_key();
    return {};
  }
  return handle_message(content[0], content.substr(message_header_bytes));
}

}  // namespace tandemkv
