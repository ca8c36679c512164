#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "net/crypto.h"

namespace tandemkv {

// One side of Noise_NNpsk0_25519_AESGCM_SHA256 (The Noise Protocol Framework, revision 34):
//
//   -> psk, e
//   <- e, ee
//
// The initiator writes and then reads, and the responder reads and then writes.
class NoiseHandshake {
 public:
  static constexpr std::size_t overhead_bytes = Secret::size + AesGcm::tag_bytes;  // Per message.

  struct Keys {
    Secret initiator_key;
    Secret responder_key;
  };

  // cipher has keys of 32 bytes, and must outlive this object.
  NoiseHandshake(AesGcm& cipher, const Secret& pre_shared_key, std::string_view prologue);

  // ephemeral_key must be random. Returns nothing if the initiator's public key has a low order.
  std::optional<std::string> write_message(const Secret& ephemeral_key, std::string_view payload);
  // Returns the payload. If message is not authentic, it returns nothing and changes nothing.
  std::optional<std::string> read_message(std::string_view message);

  // Precondition for these two: both messages have passed.
  [[nodiscard]] Keys split_keys() const;
  [[nodiscard]] const Secret& get_handshake_hash() const { return state_.hash; }

 private:
  using Key = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;

  // The specification's SymmetricState. Each key encrypts one payload, so its nonce is 0.
  struct State {
    void mix_hash(std::string_view data);
    void mix_key(std::string_view material);
    void mix_public_key(std::string_view public_key);
    [[nodiscard]] bool mix_shared_secret(EVP_PKEY* own_key, std::string_view remote_key);

    Secret chaining_key;
    Secret hash;
    Secret key;
  };

  AesGcm& cipher_;
  State state_;
  Key own_key_;             // Set by write_message.
  std::string remote_key_;  // Set by read_message.
};

// The nonce of a transport message.
AesGcm::Nonce make_noise_nonce(std::uint64_t number);
// The specification's REKEY. The result does not reveal key.
Secret derive_next_noise_key(AesGcm& cipher, const Secret& key);

}  // namespace tandemkv
