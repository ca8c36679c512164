#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/byte_buffer.h"

namespace tandemkv::gateway {

enum class Protocol : std::uint8_t { Resp2 = 2, Resp3 = 3 };

// As %.17g.
inline std::string format_double(double value) {
  std::array<char, 32> text;
  return {text.data(),
          std::to_chars(text.begin(), text.end(), value, std::chars_format::general, 17).ptr};
}

// Appends replies to a buffer. An aggregate's header must be followed by its elements.
class RespWriter {
 public:
  RespWriter(ByteBuffer& output, Protocol protocol) : output_(output), protocol_(protocol) {}

  [[nodiscard]] bool is_resp3() const { return protocol_ == Protocol::Resp3; }
  [[nodiscard]] std::size_t get_byte_count() const { return output_.get_size(); }

  void write_status(std::string_view text) { write_line('+', text); }
  // text starts with an upper-case error code.
  void write_error(std::string_view text) { write_line('-', text); }
  void write_integer(std::int64_t value) { write_header(':', value); }
  void write_null() { output_.append_bytes(is_resp3() ? "_\r\n" : "$-1\r\n"); }
  void write_bulk(std::string_view bytes) {
    write_header('$', bytes.size());
    output_.reserve_tail(bytes.size() + 2);
    output_.append_bytes(bytes);
    output_.append_bytes("\r\n");
  }
  void write_double(double value) {
    const std::string text = format_double(value);
    is_resp3() ? write_line(',', text) : write_bulk(text);
  }
  void write_null_array() { output_.append_bytes(is_resp3() ? "_\r\n" : "*-1\r\n"); }
  void write_set_header(std::size_t count) { write_header(is_resp3() ? '~' : '*', count); }
  void write_push_header(std::size_t count) { write_header(is_resp3() ? '>' : '*', count); }
  void write_array_header(std::size_t element_count) { write_header('*', element_count); }
  void write_map_header(std::size_t entry_count) {
    write_header(is_resp3() ? '%' : '*', is_resp3() ? entry_count : 2 * entry_count);
  }
  void write_bulk_array(const auto& elements) {
    write_array_header(elements.size());
    for (const auto& element : elements) {
      write_bulk(element);
    }
  }
  // bytes is a complete reply.
  void write_encoded(std::string_view bytes) { output_.append_bytes(bytes); }

 private:
  void write_header(char marker, auto number) {
    const fmt::format_int digits(number);
    output_.append_byte(marker);
    output_.append_bytes({digits.data(), digits.size()});
    output_.append_bytes("\r\n");
  }

  // Replaces line breaks, so that no text can end its reply early.
  void write_line(char marker, std::string_view text) {
    output_.append_byte(marker);
    std::replace_copy_if(
        text.begin(), text.end(), output_.reserve_tail(text.size()),
        [](char character) { return character == '\r' || character == '\n'; }, ' ');
    output_.set_size(output_.get_size() + text.size());
    output_.append_bytes("\r\n");
  }

  ByteBuffer& output_;
  Protocol protocol_;
};

}  // namespace tandemkv::gateway
