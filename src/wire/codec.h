#pragma once

// The encoding of every message and disk record. Unsigned integers and enumerations are LEB128,
// signed integers are zigzag LEB128, and strings and vectors are a count followed by the items.
// A struct lists its fields in `static void visit_fields(auto& self, auto& visit)`.

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/byte_buffer.h"
#include "common/check.h"

namespace tandemkv {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t max_varint_bytes = 10;

inline std::size_t get_varint_size(std::uint64_t value) {
  return (std::bit_width(value | 1) + 6) / 7;
}

// Returns the end of the written bytes.
inline char* write_varint(char* cursor, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    *cursor++ = static_cast<char>(value | 0x80);
  }
  *cursor++ = static_cast<char>(value);
  return cursor;
}

class Encoder {
 public:
  explicit Encoder(ByteBuffer& output) : output_(output) {}

  void operator()(const auto&... fields) { (write_field(fields), ...); }

  void visit_added(const auto&... fields) { (*this)(fields...); }

  void visit_fixed(std::uint64_t value) {
    std::memcpy(output_.reserve_tail(sizeof value), &value, sizeof value);
    output_.set_size(output_.get_size() + sizeof value);
  }

 private:
  template <typename Field>
  void write_field(const Field& field) {
    if constexpr (std::is_enum_v<Field> || std::is_unsigned_v<Field>) {
      append_varint(static_cast<std::uint64_t>(field));
    } else if constexpr (std::same_as<Field, std::int64_t>) {
      append_varint((static_cast<std::uint64_t>(field) << 1) ^
                    static_cast<std::uint64_t>(field >> 63));
    } else if constexpr (std::convertible_to<Field, std::string_view>) {
      append_varint(field.size());
      output_.append_bytes(field);
    } else if constexpr (requires { field.begin(); }) {
      append_varint(field.size());
      for (const auto& item : field) {
        write_field(item);
      }
    } else {
      Field::visit_fields(field, *this);
    }
  }

  void append_varint(std::uint64_t value) {
    char* const start = output_.reserve_tail(max_varint_bytes);
    const std::size_t size = output_.get_size();
    output_.set_size(size + static_cast<std::size_t>(write_varint(start, value) - start));
  }

  ByteBuffer& output_;
};

// Accepts any input. After an error is_ok() is false and all further fields read as zero.
// Decoded string views point into the input.
class Decoder {
 public:
  explicit Decoder(std::string_view input)
      : cursor_(input.data()), end_(input.data() + input.size()) {}

  void operator()(auto&... fields) { (read_field(fields), ...); }

  // For fields that a later format version added at the end of the input. They keep their values
  // if the input ends before them.
  void visit_added(auto&... fields) {
    if (!is_at_end()) {
      (*this)(fields...);
    }
  }

  void visit_fixed(std::uint64_t& value) {
    value = 0;
    if (const std::string_view bytes = read_bytes(sizeof value); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof value);
    }
  }

  [[nodiscard]] bool is_ok() const { return is_ok_; }
  [[nodiscard]] bool is_at_end() const { return cursor_ == end_; }
  [[nodiscard]] std::string_view get_remainder() const {
    return {cursor_, static_cast<std::size_t>(end_ - cursor_)};
  }

 private:
  template <typename Field>
  void read_field(Field& field) {
    if constexpr (std::is_enum_v<Field> || std::is_unsigned_v<Field>) {
      const std::uint64_t value = read_varint();
      field = static_cast<Field>(value);
      if (static_cast<std::uint64_t>(field) != value) [[unlikely]] {
        mark_failed();
      }
    } else if constexpr (std::same_as<Field, std::int64_t>) {
      const std::uint64_t value = read_varint();
      field = static_cast<std::int64_t>((value >> 1) ^ (0 - (value & 1)));
    } else if constexpr (std::convertible_to<Field, std::string_view>) {
      field = read_bytes(read_varint());
    } else if constexpr (requires { field.begin(); }) {
      field.clear();
      for (std::uint64_t count = read_varint(); count > 0 && is_ok_; --count) {
        read_field(field.emplace_back());
      }
    } else {
      Field::visit_fields(field, *this);
    }
  }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    const char* cursor = cursor_;
    for (unsigned shift = 0; shift < 64 && cursor != end_; shift += 7) {
      const auto byte = static_cast<std::uint8_t>(*cursor++);
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) {
        cursor_ = cursor;
        return value;
      }
    }
    mark_failed();
    return 0;
  }

  std::string_view read_bytes(std::uint64_t size) {
    if (size > static_cast<std::uint64_t>(end_ - cursor_)) [[unlikely]] {
      mark_failed();
      return {};
    }
    const std::string_view bytes(cursor_, size);
    cursor_ += size;
    return bytes;
  }

  void mark_failed() {
    is_ok_ = false;
    cursor_ = end_;
  }

  const char* cursor_;
  const char* end_;
  bool is_ok_ = true;
};

void encode_fields(ByteBuffer& output, const auto&... fields) { Encoder{output}(fields...); }

std::string encode_to_string(const auto&... fields) {
  ByteBuffer buffer;
  encode_fields(buffer, fields...);
  return std::string(buffer.get_view());
}

// Returns false unless input is exactly an encoding of the fields.
[[nodiscard]] bool decode_fields(std::string_view input, auto&... fields) {
  Decoder decoder(input);
  decoder(fields...);
  return decoder.is_ok() && decoder.is_at_end();
}

// For bytes that a replica encoded and that a checksum or an authenticated link has protected.
template <typename Value>
Value decode_trusted(std::string_view bytes) {
  Value value{};
  CHECK_INVARIANT(decode_fields(bytes, value), "cannot decode {} bytes", bytes.size());
  return value;
}

}  // namespace tandemkv
