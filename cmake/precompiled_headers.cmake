# Parsing headers takes most of the compile time of these targets. For clang-tidy, which cannot read
# GCC's precompiled headers, configure with -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON.
function(tandemkv_precompile_headers target)
  target_precompile_headers(${target} PRIVATE <algorithm> <chrono> <deque> <filesystem> <functional>
    <map> <memory> <optional> <random> <ranges> <set> <span> <absl/algorithm/container.h>
    <absl/container/btree_map.h> <absl/container/flat_hash_map.h> <absl/container/inlined_vector.h>
    <spdlog/spdlog.h> ${ARGN})
endfunction()

tandemkv_precompile_headers(tandemkv_shard <shard/request/executor.h>)
tandemkv_precompile_headers(tandemkv_worker <worker/replica_set.h>)
tandemkv_precompile_headers(tandemkv <cli/admin_support.h> <cli/command.h>)
tandemkv_precompile_headers(tandemkv_bench <nlohmann/json.hpp>)
tandemkv_precompile_headers(tandemkv_simulator <wire/messages.h>)
if(TANDEMKV_BUILD_TESTS)
  tandemkv_precompile_headers(simulator_test <tests/simulator/scenario_fixture.h>)
endif()
