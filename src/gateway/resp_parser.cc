#include "gateway/resp_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <optional>

#include "common/check.h"
#include "common/keys.h"

namespace tandemkv::gateway {
namespace {

constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
constexpr std::size_t incomplete = 0;
constexpr std::string_view line_end = "\r\n";

struct Header {
  std::size_t byte_count = incomplete;
  std::size_t length = 0;
};

// Parses "<marker><length>\r\n".
Result<Header> parse_header(std::string_view input, char marker, std::size_t max_length) {
  constexpr std::size_t max_header_bytes = 24;
  const std::string_view head = input.substr(0, max_header_bytes);
  if (!head.empty() && head[0] != marker) {
    return make_error(invalid, "expected '{}', got {}", marker, quote_bytes(head.substr(0, 1)));
  }
  const std::size_t end = head.find(line_end);
  if (end == std::string_view::npos && head.size() < max_header_bytes) {
    return Header{};
  }
  const std::string_view digits = head.substr(1, end - 1);
  const std::optional<std::int64_t> length = parse_integer(digits);
  if (!length || static_cast<std::uint64_t>(*length) > max_length) {
    return make_error(invalid, "length {} after '{}' is not between 0 and {}", quote_bytes(digits),
                      marker, max_length);
  }
  return Header{end + line_end.size(), static_cast<std::size_t>(*length)};
}

bool is_space(char character) { return absl::ascii_isspace(static_cast<unsigned char>(character)); }

// Removes the escape sequence at the start of text, and appends its byte to word.
void take_escape(std::string_view& text, std::string& word) {
  constexpr std::size_t hex_escape_bytes = 4;
  const std::string_view named_escapes = "nrtba";
  const std::size_t size = text[1] == 'x' ? std::min(hex_escape_bytes, text.size()) : 2;
  std::string byte;
  if ((size == hex_escape_bytes || named_escapes.find(text[1]) != std::string_view::npos) &&
      absl::CUnescape({text.data(), size}, &byte)) {
    word += byte;
    text.remove_prefix(size);
  } else {
    word += text[1];
    text.remove_prefix(2);
  }
}

// Removes one word from the start of text. Returns nothing if a quote is not closed at its end.
std::optional<std::string> take_word(std::string_view& text) {
  std::string word;
  char quote = 0;
  while (!text.empty() && (quote != 0 || !is_space(text[0]))) {
    const char character = text[0];
    if (character == '\\' && text.size() > 1 &&
        (quote == '"' || (quote == '\'' && text[1] == '\''))) {
      take_escape(text, word);
      continue;
    }
    text.remove_prefix(1);
    if (quote != 0 && character == quote) {
      return text.empty() || is_space(text[0]) ? std::optional(word) : std::nullopt;
    }
    if (quote == 0 && (character == '"' || character == '\'')) {
      quote = character;
    } else {
      word += character;
    }
  }
  return quote == 0 ? std::optional(word) : std::nullopt;
}

}  // namespace

Result<std::size_t> RespParser::parse_command(std::string_view input) {
  arguments_.clear();
  expected_bytes_ = 2 * input.size();
  return input.starts_with('*') ? parse_array(input) : parse_inline(input);
}

Result<std::size_t> RespParser::parse_array(std::string_view input) {
  const Result<Header> array = parse_header(input, '*', max_subscription_argument_count);
  if (!array.is_ok()) {
    return array.get_status();
  }
  std::size_t offset = array->byte_count;
  while (arguments_.size() < array->length) {
    const Result<Header> bulk = parse_header(input.substr(offset), '$', max_command_bytes);
    if (!bulk.is_ok()) {
      return bulk.get_status();
    }
    const std::size_t start = offset + bulk->byte_count;
    offset = start + bulk->length + line_end.size();
    if (offset > max_command_bytes) {
      return make_error(invalid, "command has more than {} bytes", max_command_bytes);
    }
    if (bulk->byte_count == incomplete || offset > input.size()) {
      // The sizes of later arguments are unknown, and are taken to be those of the earlier ones.
      const std::size_t known_bytes = std::max(offset, input.size() + 1);
      expected_bytes_ = std::max(
          known_bytes,
          std::min(known_bytes * array->length / (arguments_.size() + 1), max_command_bytes));
      return incomplete;
    }
    if (!input.substr(0, offset).ends_with(line_end)) {
      return make_error(invalid, "bulk string of {} bytes does not end with CRLF", bulk->length);
    }
    arguments_.push_back(input.substr(start, bulk->length));
    if (array->length > max_argument_count &&
        !absl::EndsWithIgnoreCase({arguments_[0].data(), arguments_[0].size()}, "subscribe")) {
      return make_error(invalid, "command has {} arguments; the limit is {}", array->length,
                        max_argument_count);
    }
  }
  return offset;
}

Result<std::size_t> RespParser::parse_inline(std::string_view input) {
  const std::size_t end = input.substr(0, max_inline_command_bytes).find('\n');
  if (end == std::string_view::npos) {
    if (input.size() >= max_inline_command_bytes) {
      return make_error(invalid, "inline command has more than {} bytes", max_inline_command_bytes);
    }
    return incomplete;
  }
  inline_words_.clear();
  for (std::string_view text = input.substr(0, end); !text.empty();) {
    if (is_space(text[0])) {
      text.remove_prefix(1);
    } else if (std::optional<std::string> word = take_word(text)) {
      inline_words_.push_back(std::move(*word));
    } else {
      return make_error(invalid, "unbalanced quotes in request");
    }
  }
  arguments_.assign(inline_words_.begin(), inline_words_.end());
  // A web page can make a browser send commands to this port in the body of an HTTP request.
  if (!arguments_.empty() &&
      (is_keyword(arguments_[0], "post") || is_keyword(arguments_[0], "host:"))) {
    return make_error(invalid, "this port serves the Redis protocol, not HTTP");
  }
  return end + 1;
}

bool is_keyword(std::string_view argument, std::string_view keyword) {
  return argument.size() == keyword.size() &&
         absl::EqualsIgnoreCase({argument.data(), argument.size()},
                                {keyword.data(), keyword.size()});
}

}  // namespace tandemkv::gateway
