pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)
add_executable(tandemkv-leaderboard main.cc)
target_link_libraries(tandemkv-leaderboard PRIVATE
  tandemkv_client_runtime CLI11::CLI11 PkgConfig::hiredis)
