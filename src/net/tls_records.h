#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>

#include "common/byte_buffer.h"
#include "net/crypto.h"

namespace tandemkv {

// The record layer of TLS 1.3 after the handshake, for TLS_AES_128_GCM_SHA256 (RFC 8446, 5 and 7).
// It takes the traffic secrets over from OpenSSL, as the kernel's TLS does, and has a hundredth of
// the size of an OpenSSL session.
class TlsRecords {
 public:
  static constexpr std::size_t key_bytes = 16;
  static constexpr std::size_t max_content_bytes = 16384;
  // Gets the type and the body of each handshake message other than KeyUpdate.
  using MessageHandler = std::function<Status(std::uint8_t, std::string_view)>;

  // cipher has key_bytes, and must outlive this object.
  TlsRecords(AesGcm& cipher, const Secret& send_secret, const Secret& receive_secret,
             std::size_t max_records_per_key)
      : cipher_(cipher),
        max_records_per_key_(max_records_per_key),
        sender_(send_secret),
        receiver_(receive_secret) {}

  void encrypt_data(std::string_view plaintext, ByteBuffer& wire_output);
  // Returns false if the message does not fit into one record.
  bool send_message(std::uint8_t type, std::string_view body, ByteBuffer& wire_output);
  void send_fatal_alert(std::uint8_t description, ByteBuffer& wire_output);
  // Consumes all of wire_input. An alert is a failure. After a failure, every call fails.
  Status decrypt_input(std::string_view wire_input, ByteBuffer& plaintext,
                       const MessageHandler& handle_message);

  // The size of the record of which only a part has arrived, or 0.
  [[nodiscard]] std::size_t get_partial_record_bytes() const {
    return partial_record_.get_capacity();
  }

 private:
  struct Direction {
    explicit Direction(const Secret& traffic_secret);
    AesGcm::Nonce take_nonce();
    void update_key();

    std::uint64_t sequence = 0;
    AesGcm::Nonce base_nonce{};
    Secret key;
    Secret secret;
  };

  void send_record(std::uint8_t content_type, std::string_view content, ByteBuffer& wire_output);
  Status decrypt_record(std::string_view record, ByteBuffer& plaintext,
                        const MessageHandler& handle_message);

  AesGcm& cipher_;
  const std::size_t max_records_per_key_;
  bool has_failed_ = false;
  ByteBuffer partial_record_;
  Direction sender_;
  Direction receiver_;
};

// The failure of a session that has received an alert. It is Unauthorized if the other side has
// rejected this side's certificate.
ErrorCode get_alert_error_code(int description);

}  // namespace tandemkv
