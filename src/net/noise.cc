#include "net/noise.h"

#include <utility>

namespace tandemkv {
namespace {

// It has exactly the length of a hash, so it is the initial hash itself.
constexpr std::string_view protocol_name = "Noise_NNpsk0_25519_AESGCM_SHA256";

// The specification's HKDF.
template <std::size_t output_count>
std::array<Secret, output_count> derive_keys(const Secret& chaining_key,
                                             std::string_view material) {
  const Secret key = compute_hmac(chaining_key.get_view(), material);
  std::array<Secret, output_count> outputs;
  std::array<char, Secret::size + 1> text{};
  for (std::size_t index = 0; index < output_count; ++index) {
    const std::size_t prefix_bytes =
        index == 0 ? 0 : outputs[index - 1].get_view().copy(text.data(), Secret::size);
    text[prefix_bytes] = static_cast<char>(index + 1);
    outputs[index] = compute_hmac(key.get_view(), {text.data(), prefix_bytes + 1});
  }
  OPENSSL_cleanse(text.data(), text.size());
  return outputs;
}

}  // namespace

void NoiseHandshake::State::mix_hash(std::string_view data) {
  hash = compute_sha256(std::string(hash.get_view()).append(data));
}

void NoiseHandshake::State::mix_key(std::string_view material) {
  const auto outputs = derive_keys<2>(chaining_key, material);
  chaining_key = outputs[0];
  key = outputs[1];
}

// The token "e" in a handshake with a pre-shared key.
void NoiseHandshake::State::mix_public_key(std::string_view public_key) {
  mix_hash(public_key);
  mix_key(public_key);
}

// The token "ee". OpenSSL refuses a result of zero.
bool NoiseHandshake::State::mix_shared_secret(EVP_PKEY* own_key, std::string_view remote_key) {
  const Key public_key(EVP_PKEY_new_raw_public_key(
      EVP_PKEY_X25519, nullptr, get_unsigned_bytes(remote_key), remote_key.size()));
  const OpensslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(EVP_PKEY_CTX_new(own_key, nullptr));
  Secret secret;
  std::size_t byte_count = Secret::size;
  if (!public_key || !context || EVP_PKEY_derive_init(context.get()) != 1 ||
      EVP_PKEY_derive_set_peer_ex(context.get(), public_key.get(), /*validate_peer=*/0) != 1 ||
      EVP_PKEY_derive(context.get(), secret.bytes.data(), &byte_count) != 1) {
    ERR_clear_error();
    return false;
  }
  mix_key(secret.get_view());
  return true;
}

NoiseHandshake::NoiseHandshake(AesGcm& cipher, const Secret& pre_shared_key,
                               std::string_view prologue)
    : cipher_(cipher), state_{Secret(protocol_name), Secret(protocol_name)} {
  state_.mix_hash(prologue);
  // The token "psk". The next token replaces the key, which would be a third output.
  const auto outputs = derive_keys<2>(state_.chaining_key, pre_shared_key.get_view());
  state_.chaining_key = outputs[0];
  state_.mix_hash(outputs[1].get_view());
}

std::optional<std::string> NoiseHandshake::write_message(const Secret& ephemeral_key,
                                                         std::string_view payload) {
  own_key_.reset(EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, ephemeral_key.bytes.data(),
                                              Secret::size));
  Secret public_key;
  std::size_t byte_count = Secret::size;
  if (!own_key_ ||
      EVP_PKEY_get_raw_public_key(own_key_.get(), public_key.bytes.data(), &byte_count) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  state_.mix_public_key(public_key.get_view());
  if (!remote_key_.empty() && !state_.mix_shared_secret(own_key_.get(), remote_key_)) {
    return std::nullopt;
  }
  std::string message(public_key.get_view());
  message.resize(payload.size() + overhead_bytes);
  cipher_.encrypt_message(state_.key, {}, state_.hash.get_view(), payload, &message[Secret::size]);
  state_.mix_hash(std::string_view(message).substr(Secret::size));
  return message;
}

std::optional<std::string> NoiseHandshake::read_message(std::string_view message) {
  if (message.size() < overhead_bytes) {
    return std::nullopt;
  }
  const std::string_view remote_key = message.substr(0, Secret::size);
  const std::string_view ciphertext = message.substr(Secret::size);
  State state = state_;
  state.mix_public_key(remote_key);
  std::string payload(message.size() - overhead_bytes, '\0');
  if ((own_key_ && !state.mix_shared_secret(own_key_.get(), remote_key)) ||
      !cipher_.decrypt_message(state.key, {}, state.hash.get_view(), ciphertext, payload.data())) {
    return std::nullopt;
  }
  state.mix_hash(ciphertext);
  state_ = state;
  remote_key_ = remote_key;
  return payload;
}

NoiseHandshake::Keys NoiseHandshake::split_keys() const {
  const auto outputs = derive_keys<2>(state_.chaining_key, {});
  return {outputs[0], outputs[1]};
}

AesGcm::Nonce make_noise_nonce(std::uint64_t number) {
  AesGcm::Nonce nonce{};
  for (std::size_t index = 0; index < sizeof number; ++index) {
    nonce[nonce.size() - 1 - index] = static_cast<unsigned char>(number >> 8 * index);
  }
  return nonce;
}

Secret derive_next_noise_key(AesGcm& cipher, const Secret& key) {
  std::array<char, Secret::size + AesGcm::tag_bytes> output{};
  cipher.encrypt_message(key, make_noise_nonce(UINT64_MAX), {}, Secret().get_view(), output.data());
  const Secret next_key({output.data(), Secret::size});
  OPENSSL_cleanse(output.data(), output.size());
  return next_key;
}

}  // namespace tandemkv
