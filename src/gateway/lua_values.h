#pragma once

// The conversions between replies and Lua values, as in Redis. They may raise Lua errors.

#include <lua.hpp>

#include "gateway/resp_value.h"
#include "gateway/resp_writer.h"

namespace tandemkv::gateway {

// Precondition: the value at index is a string or a number.
inline std::string_view get_lua_string(lua_State* lua, int index) {
  std::size_t size = 0;
  const char* const data = lua_tolstring(lua, index, &size);
  return {data, size};
}

void push_lua_value(lua_State* lua, const RespValue& value, Protocol protocol);
// Removes the top value of the stack, and writes it. protocol is that of redis.setresp.
void pop_lua_value(lua_State* lua, RespWriter& writer, Protocol protocol);

}  // namespace tandemkv::gateway
