#include "gateway/lua_values.h"

#include <cmath>

#include "tandemkv/request.h"

namespace tandemkv::gateway {
namespace {

// Pushes the field of the table on top of the stack if it has that type.
bool push_field(lua_State* lua, const char* name, int type) {
  lua_pushstring(lua, name);
  lua_rawget(lua, -2);
  const bool is_found = lua_type(lua, -1) == type;
  lua_pop(lua, is_found ? 0 : 1);
  return is_found;
}

// Pushes the text if the table on top of the stack is a verbatim string.
bool push_verbatim_string(lua_State* lua) {
  const int table_index = lua_gettop(lua);
  if (push_field(lua, "verbatim_string", LUA_TTABLE) && push_field(lua, "format", LUA_TSTRING)) {
    lua_pop(lua, 1);
    if (push_field(lua, "string", LUA_TSTRING)) {
      return true;
    }
  }
  lua_settop(lua, table_index);
  return false;
}

void write_pairs(lua_State* lua, RespWriter& writer, Protocol protocol, bool is_map) {
  std::size_t pair_count = 0;
  for (lua_pushnil(lua); lua_next(lua, -2) != 0; lua_pop(lua, 1)) {
    ++pair_count;
  }
  is_map ? writer.write_map_header(pair_count) : writer.write_set_header(pair_count);
  for (lua_pushnil(lua); lua_next(lua, -2) != 0;) {
    lua_pushvalue(lua, -2);
    pop_lua_value(lua, writer, protocol);
    is_map ? pop_lua_value(lua, writer, protocol) : lua_pop(lua, 1);
  }
}

// The array ends before the first nil.
void write_array(lua_State* lua, RespWriter& writer, Protocol protocol) {
  const int table_index = lua_gettop(lua);
  int length = 0;
  for (; lua_rawgeti(lua, table_index, length + 1), !lua_isnil(lua, -1); lua_pop(lua, 1)) {
    ++length;
  }
  writer.write_array_header(static_cast<std::size_t>(length));
  for (int index = 1; index <= length; ++index) {
    lua_rawgeti(lua, table_index, index);
    pop_lua_value(lua, writer, protocol);
  }
}

void write_table(lua_State* lua, RespWriter& writer, Protocol protocol) {
  if (push_field(lua, "err", LUA_TSTRING)) {
    writer.write_error(get_lua_string(lua, -1));
  } else if (push_field(lua, "ok", LUA_TSTRING)) {
    writer.write_status(get_lua_string(lua, -1));
  } else if (push_field(lua, "double", LUA_TNUMBER)) {
    writer.write_double(lua_tonumber(lua, -1));
  } else if (push_field(lua, "big_number", LUA_TSTRING) || push_verbatim_string(lua)) {
    writer.write_bulk(get_lua_string(lua, -1));
  } else if (push_field(lua, "map", LUA_TTABLE)) {
    write_pairs(lua, writer, protocol, /*is_map=*/true);
  } else if (push_field(lua, "set", LUA_TTABLE)) {
    write_pairs(lua, writer, protocol, /*is_map=*/false);
  } else {
    write_array(lua, writer, protocol);
  }
}

// Replaces the top value of the stack with a table that holds it under name.
void wrap_value(lua_State* lua, const char* name) {
  lua_createtable(lua, 0, 1);
  lua_insert(lua, -2);
  lua_setfield(lua, -2, name);
}

}  // namespace

void push_lua_value(lua_State* lua, const RespValue& value, Protocol protocol) {
  using Type = RespValue::Type;
  switch (value.type) {
    case Type::Null:
      return protocol == Protocol::Resp3 ? lua_pushnil(lua) : lua_pushboolean(lua, 0);
    case Type::Bulk:
      return lua_pushlstring(lua, value.text.data(), value.text.size());
    case Type::Status:
    case Type::Error:
      lua_pushlstring(lua, value.text.data(), value.text.size());
      return wrap_value(lua, value.type == Type::Status ? "ok" : "err");
    case Type::Integer:
      return lua_pushnumber(lua, static_cast<double>(value.get_integer()));
    case Type::Double:
      lua_pushnumber(lua, std::strtod(value.text.c_str(), nullptr));
      return wrap_value(lua, "double");
    case Type::Array:
      lua_createtable(lua, static_cast<int>(value.elements.size()), 0);
      for (int index = 0; const RespValue& element : value.elements) {
        push_lua_value(lua, element, protocol);
        lua_rawseti(lua, -2, ++index);
      }
      return;
    case Type::Set:
    case Type::Map:
      lua_newtable(lua);
      for (auto element = value.elements.begin(); element != value.elements.end();) {
        push_lua_value(lua, *element++, protocol);
        value.type == Type::Map ? push_lua_value(lua, *element++, protocol)
                                : lua_pushboolean(lua, 1);
        lua_rawset(lua, -3);
      }
      return wrap_value(lua, value.type == Type::Map ? "map" : "set");
  }
}

void pop_lua_value(lua_State* lua, RespWriter& writer, Protocol protocol) {
  constexpr int max_stack_size = 256;
  const int index = lua_gettop(lua);
  if (index > max_stack_size || writer.get_byte_count() > max_request_bytes) {
    luaL_error(lua, "the reply is nested too deeply, or has more than %d bytes",
               static_cast<int>(max_request_bytes));
  }
  lua_checkstack(lua, LUA_MINSTACK);
  const int type = lua_type(lua, index);
  if (type == LUA_TSTRING) {
    writer.write_bulk(get_lua_string(lua, index));
  } else if (type == LUA_TNUMBER) {
    const double number = lua_tonumber(lua, index);
    writer.write_integer(std::fabs(number) < 0x1p63 ? static_cast<std::int64_t>(number)
                                                    : INT64_MIN);
  } else if (type == LUA_TTABLE) {
    write_table(lua, writer, protocol);
  } else if (type == LUA_TBOOLEAN &&
             (lua_toboolean(lua, index) != 0 || protocol == Protocol::Resp3)) {
    writer.write_integer(lua_toboolean(lua, index));
  } else {
    writer.write_null();
  }
  lua_settop(lua, index - 1);
}

}  // namespace tandemkv::gateway
