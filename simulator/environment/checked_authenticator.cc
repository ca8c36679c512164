#include "simulator/environment/checked_authenticator.h"

#include <xxhash.h>

#include <array>
#include <string>
#include <utility>

#include "common/check.h"
#include "net/datagram/packet.h"

namespace tandemkv::simulator {
namespace {

// A random value, and a tag that binds it to context.
using KeyShare = std::array<std::uint64_t, 2>;

std::uint64_t mix_values(std::uint64_t value, std::uint64_t seed) {
  return XXH3_64bits_withSeed(&value, sizeof value, seed);
}

std::string encode_share(std::uint64_t value, std::uint64_t context) {
  std::string payload(sizeof(KeyShare), 0);
  write_header(payload.data(), KeyShare{value, mix_values(value, context)});
  return payload;
}

std::optional<std::uint64_t> decode_share(std::string_view payload, std::uint64_t context) {
  if (payload.size() != sizeof(KeyShare)) {
    return std::nullopt;
  }
  const auto [value, tag] = read_header<KeyShare>(payload.data());
  return tag == mix_values(value, context) ? std::optional(value) : std::nullopt;
}

class CheckedCipher final : public PacketCipher {
 public:
  CheckedCipher(std::uint64_t own_value, std::uint64_t remote_value, const std::uint64_t& version)
      : send_key_(mix_values(own_value, remote_value)),
        receive_key_(mix_values(remote_value, own_value)),
        version_(version),
        first_version_(version) {}

  void seal_packet(std::uint64_t number, std::span<char> packet,
                   std::size_t header_bytes) override {
    CHECK_INVARIANT(number > sealed_number_, "number={} is sealed after number={}", number,
                    sealed_number_);
    sealed_number_ = number;
    const std::uint64_t key = mix_values(number, send_key_);
    scramble_body(key, packet, header_bytes);
    write_header(packet.last(packet_tag_bytes).data(), compute_tag(key, packet));
  }
  bool open_packet(std::uint64_t number, std::span<char> packet,
                   std::size_t header_bytes) override {
    const std::uint64_t key = mix_values(number, receive_key_);
    const bool is_authentic =
        read_header<KeyShare>(packet.last(packet_tag_bytes).data()) == compute_tag(key, packet);
    scramble_body(key, packet, header_bytes);
    return is_authentic;
  }
  [[nodiscard]] Rights get_rights() const override { return {}; }
  [[nodiscard]] std::string describe_remote() const override { return "a simulated client"; }
  [[nodiscard]] bool is_revoked() const override { return version_ != first_version_; }

 private:
  static KeyShare compute_tag(std::uint64_t key, std::span<const char> packet) {
    return {XXH3_64bits_withSeed(packet.data(), packet.size() - packet_tag_bytes, key), 0};
  }
  static void scramble_body(std::uint64_t key, std::span<char> packet, std::size_t header_bytes) {
    for (char& byte : packet.first(packet.size() - packet_tag_bytes).subspan(header_bytes)) {
      byte = static_cast<char>(byte ^ static_cast<char>(key));
    }
  }

  const std::uint64_t send_key_;
  const std::uint64_t receive_key_;
  const std::uint64_t& version_;
  const std::uint64_t first_version_;
  std::uint64_t sealed_number_ = 0;
};

class CheckedHandshake final : public StreamHandshake {
 public:
  CheckedHandshake(std::uint64_t value, std::uint64_t stream_id, const std::uint64_t& version)
      : value_(value), payload_(encode_share(value, stream_id)), version_(version) {}

  [[nodiscard]] std::string_view get_open_payload() const override { return payload_; }
  std::unique_ptr<PacketCipher> finish_handshake(std::string_view accept_payload) override {
    const std::optional<std::uint64_t> remote_value = decode_share(accept_payload, value_);
    return remote_value ? std::make_unique<CheckedCipher>(value_, *remote_value, version_)
                        : nullptr;
  }

 private:
  const std::uint64_t value_;
  const std::string payload_;
  const std::uint64_t& version_;
};

}  // namespace

std::unique_ptr<StreamHandshake> CheckedAuthenticator::start_handshake(
    const DatagramAddress& /*address*/, NodeId /*target*/, std::uint64_t client_stream_id) {
  return std::make_unique<CheckedHandshake>(random_.draw_bits(), client_stream_id, version_);
}

std::optional<StreamAuthenticator::Acceptance> CheckedAuthenticator::accept_handshake(
    std::uint64_t client_stream_id, std::string_view open_payload) {
  const std::optional<std::uint64_t> remote_value = decode_share(open_payload, client_stream_id);
  if (!remote_value) {
    return std::nullopt;
  }
  const std::uint64_t value = random_.draw_bits();
  return Acceptance{encode_share(value, *remote_value),
                    std::make_unique<CheckedCipher>(value, *remote_value, version_)};
}

}  // namespace tandemkv::simulator
