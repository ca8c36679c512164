#include "gateway/client_library.h"

#include <algorithm>
#include <array>

#include "gateway/resp_parser.h"

namespace tandemkv::gateway {

const ClientLibrary& find_client_library(std::string_view name) {
  static constexpr std::array libraries{
      ClientLibrary{.name = "redis-py", .resends = true},
      ClientLibrary{.name = "valkey-py", .resends = true},
      ClientLibrary{.name = "go-redis",
                    .resends = true,
                    .resends_on_used_connection = true,
                    .resends_after_tryagain = true},
      ClientLibrary{.name = "ioredis", .resends = true, .is_multiplexed = true},
      ClientLibrary{.name = "iovalkey", .resends = true, .is_multiplexed = true},
      ClientLibrary{.name = "lettuce", .resends = true, .is_multiplexed = true},
      ClientLibrary{.name = "node-redis", .is_multiplexed = true},
      ClientLibrary{.name = "se.redis", .is_multiplexed = true},
      ClientLibrary{.name = "jedis", .closes_with_reset = true},
      ClientLibrary{},
  };
  // Frameworks append their own name, as in "redis-py(django-redis_v5.4)".
  return *std::find_if(libraries.begin(), libraries.end(), [&](const ClientLibrary& library) {
    return is_keyword(name.substr(0, library.name.size()), library.name);
  });
}

}  // namespace tandemkv::gateway
