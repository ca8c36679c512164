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

// Encodes into reserved space or, without IsWriting, bounds the size. Its cursor stays in a
// register, whereas any byte that is stored could alias the members of a ByteBuffer.
template <bool IsWriting>
struct FieldWriter {
  void operator()(const auto&... fields) { (write_field(fields), ...); }

  void visit_added(const auto&... fields) { (*this)(fields...); }
  // Without is_used, the encoding stays that of the release which lacks the fields.
  void visit_added_if(bool is_used, const auto&... fields) {
    if (is_used) {
      (*this)(fields...);
    }
  }

  void visit_fixed(std::uint64_t value) {
    write_bytes({reinterpret_cast<const char*>(&value), sizeof value});
  }

  std::conditional_t<IsWriting, char*, std::size_t> cursor{};

 private:
  template <typename Field>
  void write_field(const Field& field) {
    if constexpr (std::is_enum_v<Field> || std::is_unsigned_v<Field>) {
      if constexpr (IsWriting) {
        cursor = write_varint(cursor, static_cast<std::uint64_t>(field));
      } else {
        cursor += max_varint_bytes;
      }
    } else if constexpr (std::same_as<Field, std::int64_t>) {
      write_field((static_cast<std::uint64_t>(field) << 1) ^
                  static_cast<std::uint64_t>(field >> 63));
    } else if constexpr (std::convertible_to<Field, std::string_view>) {
      write_field(field.size());
      write_bytes(field);
    } else if constexpr (requires { field.begin(); }) {
      write_field(field.size());
      for (const auto& item : field) {
        write_field(item);
      }
    } else {
      Field::visit_fields(field, *this);
    }
  }

  void write_bytes(std::string_view bytes) {
    if constexpr (IsWriting) {
      std::copy_n(bytes.data(), bytes.size(), cursor);
    }
    cursor += bytes.size();
  }
};

class Encoder {
 public:
  explicit Encoder(ByteBuffer& output) : output_(output) {}

  [[gnu::flatten]] void operator()(const auto&... fields) {
    FieldWriter<false> bound;
    bound(fields...);
    FieldWriter<true> writer{output_.reserve_tail(bound.cursor)};
    writer(fields...);
    output_.set_size(static_cast<std::size_t>(writer.cursor - output_.get_data()));
  }

  void visit_fixed(std::uint64_t value) {
    output_.append_bytes({reinterpret_cast<const char*>(&value), sizeof value});
  }

 private:
  ByteBuffer& output_;
};

// Accepts any input. After an error is_ok() is false and all further fields read as zero.
// Decoded string views point into the input.
class Decoder {
 public:
  explicit Decoder(std::string_view input)
      : cursor_(input.data()), end_(input.data() + input.size()) {}

  [[gnu::always_inline]] void operator()(auto&... fields) { (read_field(fields), ...); }

  // For fields that a later format version added at the end of the input. They keep their values
  // if the input ends before them.
  void visit_added(auto&... fields) {
    if (!is_at_end()) {
      (*this)(fields...);
    }
  }

  void visit_added_if(bool /*is_used*/, auto&... fields) { visit_added(fields...); }

  void visit_fixed(std::uint64_t& value) {
    value = 0;
    if (const std::string_view bytes = read_bytes(sizeof value); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof value);
    }
  }

  void skip_bytes(std::size_t byte_count) { read_bytes(byte_count); }

  [[nodiscard]] bool is_ok() const { return is_ok_; }
  [[nodiscard]] bool is_at_end() const { return cursor_ == end_; }
  [[nodiscard]] std::string_view get_remainder() const {
    return {cursor_, static_cast<std::size_t>(end_ - cursor_)};
  }

 private:
  template <typename Field>
  [[gnu::always_inline]] void read_field(Field& field) {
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

  [[gnu::always_inline]] std::uint64_t read_varint() {
    if (cursor_ != end_ && static_cast<std::uint8_t>(*cursor_) < 0x80) [[likely]] {
      return static_cast<std::uint8_t>(*cursor_++);
    }
    return read_long_varint();
  }

  std::uint64_t read_long_varint() {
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
[[nodiscard, gnu::flatten]] bool decode_fields(std::string_view input, auto&... fields) {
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
