// A Lua error is a longjmp, so no object with a destructor is alive where one can be raised.

#include "gateway/script_worker.h"

#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cmath>
#include <csetjmp>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <random>

#include "common/check.h"
#include "gateway/lua_values.h"
#include "gateway/resp_parser.h"
#include "gateway/script_cache.h"
#include "runtime/random_seed.h"

extern "C" {
int luaopen_bit(lua_State* lua);
int luaopen_cjson(lua_State* lua);
}

namespace tandemkv::gateway {
namespace {

// Runs before each script, in a new state.
constexpr std::string_view prelude = R"(
local error, type, loadstring, byte, pcall = error, type, loadstring, string.byte, pcall
dofile, loadfile, load, print, newproxy, string.dump = nil
function _G.loadstring(source, name)
  if byte(source) == 27 then return nil, 'bytecode is not accepted' end
  return loadstring(source, name)
end
local function unwrap_error(is_ok, ...)
  if not is_ok and type((...)) == 'table' and type((...).err) == 'string' then
    return false, (...).err
  end
  return is_ok, ...
end
function _G.pcall(...) return unwrap_error(pcall(...)) end
local function is_text(...) return select('#', ...) == 1 and type((...)) == 'string' end
local argument_error = 'ERR wrong number or type of arguments'
function redis.status_reply(...) return is_text(...) and {ok = ...} or {err = argument_error} end
function redis.error_reply(...)
  if not is_text(...) then return {err = argument_error} end
  local text = ...
  text = text:gsub('^%-', '')
  return {err = text:find(' ') and text or 'ERR ' .. text}
end
function redis.log() end
function redis.set_repl() end
function redis.replicate_commands() return true end
redis.LOG_DEBUG, redis.LOG_VERBOSE, redis.LOG_NOTICE, redis.LOG_WARNING = 0, 1, 2, 3
redis.REPL_NONE, redis.REPL_AOF, redis.REPL_REPLICA, redis.REPL_SLAVE, redis.REPL_ALL = 0, 1, 2, 2, 3
redis.REDIS_VERSION, redis.REDIS_VERSION_NUM = '7.0.0', 0x070000
setmetatable(_G, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. name .. "'", 2)
  end,
  __newindex = function() error('Attempt to modify a readonly table', 2) end,
})
)";

struct Worker {
  std::size_t max_memory_bytes = 0;
  std::size_t memory_bytes = 0;
  RespParser parser;
  ByteBuffer input;
  ByteBuffer output;
  ByteBuffer result;
  std::vector<std::string_view> call_words;
  RespValue call_reply;
  Protocol call_protocol = Protocol::Resp2;
  std::jmp_buf cancellation{};
} worker;

void send_message(Arguments words) {
  worker.output.clear_contents();
  RespWriter(worker.output, Protocol::Resp2).write_bulk_array(words);
  for (std::string_view bytes = worker.output.get_view(); !bytes.empty();) {
    const ssize_t byte_count = ::write(STDIN_FILENO, bytes.data(), bytes.size());
    if (byte_count <= 0) {
      ::_exit(0);
    }
    bytes.remove_prefix(static_cast<std::size_t>(byte_count));
  }
}

void send_outcome(std::string_view kind, std::string_view text) {
  send_message(std::array{kind, text});
}

Arguments receive_message() {
  constexpr std::size_t read_bytes = 256 * 1024;
  ByteBuffer& input = worker.input;
  input.clear_contents();
  do {
    const ssize_t byte_count = ::read(STDIN_FILENO, input.reserve_tail(read_bytes), read_bytes);
    if (byte_count <= 0) {
      ::_exit(0);
    }
    input.set_size(input.get_size() + static_cast<std::size_t>(byte_count));
  } while (*worker.parser.parse_command(input.get_view()) == 0);
  return worker.parser.get_arguments();
}

// It ends the process, so that no script can catch the failure.
[[noreturn]] void exit_at_memory_limit() {
  send_outcome("limit", fmt::format("OOM the script exceeded its {} bytes of memory, which follow "
                                    "from --memory-bytes, and had no effect",
                                    worker.max_memory_bytes));
  ::_exit(0);
}

void* reallocate_block(void* /*context*/, void* block, std::size_t old_size, std::size_t size) {
  worker.memory_bytes += size - old_size;
  if (size == 0) {
    std::free(block);
    return nullptr;
  }
  void* const new_block = std::max(size, worker.memory_bytes) <= worker.max_memory_bytes
                              ? std::realloc(block, size)
                              : nullptr;
  if (new_block == nullptr) {
    exit_at_memory_limit();
  }
  return new_block;
}

// Returns an error text, or null if it has filled call_words.
const char* collect_call_words(lua_State* lua) {
  worker.call_words = {"call", worker.call_protocol == Protocol::Resp3 ? "3" : "2"};
  std::size_t byte_count = 0;
  for (int index = 1; index <= lua_gettop(lua); ++index) {
    if (lua_type(lua, index) == LUA_TNUMBER) {
      lua_pushstring(lua, format_double(lua_tonumber(lua, index)).c_str());
      lua_replace(lua, index);
    } else if (lua_type(lua, index) != LUA_TSTRING) {
      return "ERR Lua redis lib command arguments must be strings or integers";
    }
    byte_count += worker.call_words.emplace_back(get_lua_string(lua, index)).size();
  }
  if (lua_gettop(lua) == 0) {
    return "ERR Please specify at least one argument for this redis lib call";
  }
  return byte_count > max_request_bytes ? "ERR the command has more than 16 MiB" : nullptr;
}

template <bool raises_error>
int call_command(lua_State* lua) {
  if (const char* error = collect_call_words(lua)) {
    worker.call_reply = {RespValue::Type::Error, error};
  } else {
    send_message(worker.call_words);
    const Arguments answer = receive_message();
    if (answer.empty()) {
      std::longjmp(worker.cancellation, 1);  // The script could catch a Lua error.
    }
    worker.call_reply = parse_resp_value(answer[0]);
  }
  push_lua_value(lua, worker.call_reply, worker.call_protocol);
  return raises_error && worker.call_reply.type == RespValue::Type::Error ? lua_error(lua) : 1;
}

int set_call_protocol(lua_State* lua) {
  const lua_Integer version = luaL_checkinteger(lua, 1);
  luaL_argcheck(lua, version == 2 || version == 3, 1, "RESP version must be 2 or 3");
  worker.call_protocol = static_cast<Protocol>(version);
  return 0;
}

int hash_text(lua_State* lua) {
  luaL_checkstring(lua, 1);
  lua_pushstring(lua, compute_sha1(get_lua_string(lua, 1)).c_str());
  return 1;
}

// Redis replaces Lua's generator with rand48, and a script that sets a seed expects its numbers.
int draw_random_number(lua_State* lua) {
  const int argument_count = lua_gettop(lua);
  const double fraction = static_cast<double>(::lrand48() % INT32_MAX) / INT32_MAX;
  if (argument_count == 0) {
    lua_pushnumber(lua, fraction);
    return 1;
  }
  if (argument_count > 2) {
    return luaL_error(lua, "wrong number of arguments");
  }
  const double minimum = argument_count == 2 ? luaL_checkint(lua, 1) : 1;
  const double maximum = luaL_checkint(lua, argument_count);
  luaL_argcheck(lua, minimum <= maximum, argument_count, "interval is empty");
  lua_pushnumber(lua, std::floor(fraction * (maximum - minimum + 1)) + minimum);
  return 1;
}

int set_random_seed(lua_State* lua) {
  ::srand48(luaL_checkint(lua, 1));
  return 0;
}

lua_State* create_state() {
  constexpr std::array<luaL_Reg, 3> math_functions{
      {{"random", draw_random_number}, {"randomseed", set_random_seed}}};
  constexpr std::array<luaL_Reg, 5> functions{{{"call", call_command<true>},
                                               {"pcall", call_command<false>},
                                               {"setresp", set_call_protocol},
                                               {"sha1hex", hash_text}}};
  lua_State* const lua = lua_newstate(reallocate_block, nullptr);
  for (const lua_CFunction open_library :
       {luaopen_base, luaopen_table, luaopen_string, luaopen_math, luaopen_bit, luaopen_cjson}) {
    lua_pushcfunction(lua, open_library);
    lua_call(lua, 0, 1);
  }
  lua_setglobal(lua, "cjson");
  luaL_register(lua, "math", math_functions.data());
  luaL_register(lua, "redis", functions.data());
  lua_settop(lua, 0);
  luaL_loadbuffer(lua, prelude.data(), prelude.size(), "=prelude");
  lua_call(lua, 0, 0);
  return lua;
}

void set_global_array(lua_State* lua, const char* name, Arguments words) {
  lua_pushstring(lua, name);
  lua_createtable(lua, static_cast<int>(words.size()), 0);
  for (int index = 0; const std::string_view word : words) {
    lua_pushlstring(lua, word.data(), word.size());
    lua_rawseti(lua, -2, ++index);
  }
  lua_rawset(lua, LUA_GLOBALSINDEX);
}

// A message with the source alone only compiles it.
int run_received_script(lua_State* lua) {
  const Arguments message = worker.parser.get_arguments();
  const std::string_view source = message[0];
  if (source.starts_with(LUA_SIGNATURE[0])) {
    return luaL_error(lua, "bytecode is not accepted");
  }
  if (luaL_loadbuffer(lua, source.data(), source.size(), "@user_script") != 0) {
    return luaL_error(lua, "Error compiling script (new function): %s", lua_tostring(lua, -1));
  }
  if (message.size() > 1) {
    RespWriter writer(worker.result, message[1] == "3" ? Protocol::Resp3 : Protocol::Resp2);
    const std::size_t key_count = std::stoul(std::string(message[2]));
    set_global_array(lua, "KEYS", message.subspan(3, key_count));
    set_global_array(lua, "ARGV", message.subspan(3 + key_count));
    lua_call(lua, 0, 1);
    pop_lua_value(lua, writer, worker.call_protocol);
  }
  return 0;
}

std::string format_error(lua_State* lua) {
  const bool is_table = lua_istable(lua, -1);
  if (is_table) {
    lua_pushstring(lua, "err");
    lua_rawget(lua, -2);
  }
  return lua_isstring(lua, -1) == 0
             ? "ERR the script raised an error that is not a string"
             : fmt::format("{}{:.4096}", is_table ? "" : "ERR ", get_lua_string(lua, -1));
}

void answer_script(lua_State* lua) {
  if (setjmp(worker.cancellation) != 0) {
    send_outcome("error", "cancelled");
  } else if (lua_cpcall(lua, run_received_script, nullptr) == 0) {
    send_outcome("return", worker.result.get_view());
  } else {
    send_outcome("error", format_error(lua));
  }
}

// cjson builds its output with malloc, which reallocate_block does not see, and calls exit if that
// fails. The limit counts address space, and leaves room for the buffers of the largest messages.
void limit_heap() {
  std::array<std::size_t, 6> page_counts{};  // The last is that of the data.
  std::ifstream statistics("/proc/self/statm");
  for (std::size_t& page_count : page_counts) {
    statistics >> page_count;
  }
  const rlim_t byte_count =
      page_counts.back() * ::getpagesize() + 3 * worker.max_memory_bytes + 10 * max_request_bytes;
  const rlimit limit{byte_count, byte_count};
  ::setrlimit(RLIMIT_DATA, &limit);  // It fails only if the present limit is lower.
  std::atexit(exit_at_memory_limit);
}

// A script that exploits a defect of the interpreter reaches no file, socket or other process.
void restrict_system_calls() {
  scmp_filter_ctx filter = ::seccomp_init(SCMP_ACT_ERRNO(EPERM));
  for (const int call : {SCMP_SYS(read), SCMP_SYS(write), SCMP_SYS(brk), SCMP_SYS(mmap),
                         SCMP_SYS(munmap), SCMP_SYS(mremap), SCMP_SYS(mprotect), SCMP_SYS(madvise),
                         SCMP_SYS(clock_gettime), SCMP_SYS(futex), SCMP_SYS(exit_group)}) {
    ::seccomp_rule_add(filter, SCMP_ACT_ALLOW, call, 0);
  }
  const int result = ::seccomp_load(filter);
  CHECK_INVARIANT(result == 0, "cannot install the seccomp filter for scripts: errno={}", -result);
  ::seccomp_release(filter);
}

}  // namespace

void run_script_worker(std::size_t max_memory_bytes) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  compute_sha1("");  // OpenSSL reads its configuration at the first use.
  std::mt19937_64 seeds(make_random_seed());
  worker.max_memory_bytes = max_memory_bytes;
  limit_heap();
  restrict_system_calls();
  while (true) {
    lua_State* const lua = create_state();
    ::srand48(static_cast<std::int32_t>(seeds()));  // No script gets the seed of an earlier one.
    worker.call_protocol = Protocol::Resp2;
    worker.result.clear_contents();
    receive_message();
    answer_script(lua);
    lua_close(lua);
  }
}

}  // namespace tandemkv::gateway
