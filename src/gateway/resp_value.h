#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/resp_writer.h"

namespace tandemkv::gateway {

// A parsed reply.
struct RespValue {
  // The values are the markers of RESP3.
  enum class Type : char {
    Null = '_',
    Status = '+',
    Error = '-',
    Integer = ':',
    Double = ',',
    Bulk = '$',
    Array = '*',
    Set = '~',
    Map = '%',
  };

  [[nodiscard]] bool is_null() const { return type == Type::Null; }
  [[nodiscard]] std::int64_t get_integer() const { return std::stoll(text); }

  Type type = Type::Null;
  std::string text;                 // Of a number too.
  std::vector<RespValue> elements;  // A map's keys and values alternate.
};

// Removes one reply from the start of input. Throws std::logic_error unless a RespWriter could have
// written it.
RespValue take_resp_value(std::string_view& input, int depth = 0);
inline RespValue parse_resp_value(std::string_view input) { return take_resp_value(input); }

void write_resp_value(const RespValue& value, RespWriter& writer);

}  // namespace tandemkv::gateway
