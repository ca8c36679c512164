#pragma once

// A frame is a little-endian 32-bit payload size and the payload. The payload is one type byte and
// the fields of a message. Connections and the WAL both carry sequences of frames.

#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

#include "common/byte_buffer.h"
#include "tandemkv/request.h"
#include "wire/codec.h"

namespace tandemkv {

inline constexpr std::size_t frame_header_bytes = sizeof(std::uint32_t);
// Payload limits by sender. A connection is held to the first until its Hello is accepted.
inline constexpr std::size_t max_hello_frame_bytes = 4096;
inline constexpr std::size_t max_client_frame_bytes =
    max_request_bytes + max_stored_outcome_bytes + 65536;
inline constexpr std::size_t max_node_frame_bytes = std::size_t{1} << 30;

// Message has a `static constexpr` enumerator `type`.
template <typename Message>
void append_frame(ByteBuffer& output, const Message& message) {
  output.reserve_tail(frame_header_bytes + 1)[frame_header_bytes] =
      static_cast<char>(Message::type);
  const std::size_t start = output.get_size();
  output.set_size(start + frame_header_bytes + 1);
  encode_fields(output, message);
  const auto size = static_cast<std::uint32_t>(output.get_size() - start - frame_header_bytes);
  std::memcpy(output.get_data() + start, &size, sizeof size);
}

// Appends all of a frame except the tail_bytes of its last field, which is an empty string in
// message.
void append_frame_head(ByteBuffer& output, const auto& message, std::size_t tail_bytes) {
  const std::size_t start = output.get_size();
  append_frame(output, message);
  output.set_size(output.get_size() - 1);
  encode_fields(output, tail_bytes);
  const auto size =
      static_cast<std::uint32_t>(output.get_size() + tail_bytes - start - frame_header_bytes);
  std::memcpy(output.get_data() + start, &size, sizeof size);
}

// Returns the payload size of the first frame, or nothing if input is shorter than a header.
inline std::optional<std::size_t> get_payload_size(std::string_view input) {
  if (input.size() < frame_header_bytes) {
    return std::nullopt;
  }
  std::uint32_t size = 0;
  std::memcpy(&size, input.data(), sizeof size);
  return size;
}

// Removes the first frame from input and returns its payload, or nothing if it is incomplete.
inline std::optional<std::string_view> take_frame(std::string_view& input) {
  const std::optional<std::size_t> size = get_payload_size(input);
  if (!size || input.size() - frame_header_bytes < *size) {
    return std::nullopt;
  }
  const std::string_view payload = input.substr(frame_header_bytes, *size);
  input.remove_prefix(frame_header_bytes + *size);
  return payload;
}

// No message has type 0, which stands for an empty payload.
template <typename Type>
Type get_frame_type(std::string_view payload) {
  return payload.empty() ? Type{} : static_cast<Type>(payload[0]);
}

// Ignores the fields that a later release has added at the end. Precondition: payload is not empty.
[[nodiscard, gnu::flatten]] bool decode_frame(std::string_view payload, auto& message) {
  Decoder decoder(payload.substr(1));
  decoder(message);
  return decoder.is_ok();
}

}  // namespace tandemkv
