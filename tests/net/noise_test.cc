#include "net/noise.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <array>

namespace tandemkv {
namespace {

using absl::BytesToHexString;
using absl::HexStringToBytes;

struct VectorMessage {
  const char* payload;
  const char* ciphertext;
};

// The published vector of Noise_NNpsk0_25519_AESGCM_SHA256, from vectors/cacophony.txt of
// https://github.com/haskell-cryptography/cacophony (public domain).
constexpr const char* prologue = "4a6f686e2047616c74";
constexpr const char* pre_shared_key =
    "54686973206973206d7920417573747269616e20706572737065637469766521";
constexpr std::array ephemeral_keys = {
    "893e28b9dc6ca8d611ab664754b8ceb7bac5117349a4439a6b0569da977c464a",
    "bbdb4cdbd309f1a1f2e1456967fe288cadd6f712d65dc7b7793d5e63da6b375b"};
constexpr const char* handshake_hash =
    "9f3b1f9afd7767767b5b9d1069844a6154fdbdcc36dfb3e31c0fffc5c973d530";
constexpr std::array<VectorMessage, 6> messages{
    {{"4c756477696720766f6e204d69736573",
      "ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c79447c37a89fc17813788d30df2d5950"
      "1d6066f5f8aecc3406bbd9829f2d24a531b1"},
     {"4d757272617920526f746862617264",
      "95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f1448088432f29d79368ef9de4e1ae7a362fb0"
      "5bf0ad668e026bf5714554497b3a720461"},
     {"462e20412e20486179656b", "7c01e898a6201f36aecee532e29cd0b7f8ffa29d3366ad0dce39a6"},
     {"4361726c204d656e676572", "a9ff535aace3db6a1da1a7fb00fe2de2622bb373abad9fb42c00e0"},
     {"4a65616e2d426170746973746520536179",
      "6cfc49a3e65472edc2d0152abe5ce950170a8a47c959f30bd48b5f0aacf29adbfd"},
     {"457567656e2042f6686d20766f6e2042617765726b",
      "9bc86e6d974ed21ba04604a94aa68de21677eb409ead070c0cd569b069ee19ba142aa4c1a9"}}};

class NoiseTest : public testing::Test {
 protected:
  NoiseHandshake make_side() {
    return {cipher, Secret(HexStringToBytes(pre_shared_key)), HexStringToBytes(prologue)};
  }
  std::string write_message(std::size_t index) {
    return *sides[index].write_message(Secret(HexStringToBytes(ephemeral_keys[index])),
                                       HexStringToBytes(messages[index].payload));
  }

  AesGcm cipher{Secret::size};
  std::array<NoiseHandshake, 2> sides{make_side(), make_side()};
};

TEST_F(NoiseTest, ReproducesThePublishedVector) {
  for (const std::size_t index : {0, 1}) {
    const std::string message = write_message(index);
    EXPECT_EQ(BytesToHexString(message), messages[index].ciphertext);
    EXPECT_EQ(sides[1 - index].read_message(message), HexStringToBytes(messages[index].payload));
  }
  for (const NoiseHandshake& side : sides) {
    EXPECT_EQ(BytesToHexString(std::string(side.get_handshake_hash().get_view())), handshake_hash);
    const NoiseHandshake::Keys keys = side.split_keys();
    for (std::size_t index = 2; index < messages.size(); ++index) {
      const std::string payload = HexStringToBytes(messages[index].payload);
      std::string message(payload.size() + AesGcm::tag_bytes, '\0');
      cipher.encrypt_message(index % 2 == 0 ? keys.initiator_key : keys.responder_key,
                             make_noise_nonce(index / 2 - 1), {}, payload, message.data());
      EXPECT_EQ(BytesToHexString(message), messages[index].ciphertext);
    }
  }
}

TEST_F(NoiseTest, RefusesEveryChangedOrTruncatedMessageAndStaysUsable) {
  for (const std::size_t index : {0, 1}) {
    const std::string message = write_message(index);
    for (std::size_t offset = 0; offset < message.size(); ++offset) {
      std::string changed = message;
      changed[offset] ^= '\x80';
      EXPECT_FALSE(sides[1 - index].read_message(changed)) << "offset=" << offset;
      EXPECT_FALSE(sides[1 - index].read_message(message.substr(0, offset))) << "size=" << offset;
    }
    EXPECT_FALSE(
        sides[1 - index].read_message(std::string(message.size(), '\0')));  // Of low order.
    EXPECT_TRUE(sides[1 - index].read_message(message));
  }
  EXPECT_EQ(BytesToHexString(std::string(sides[0].get_handshake_hash().get_view())),
            handshake_hash);
}

}  // namespace
}  // namespace tandemkv
