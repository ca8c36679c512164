add_executable(game-server game_server/main.cc game_server/player.cc game_server/player_session.cc)
target_link_libraries(game-server PRIVATE tandemkv_client_runtime)
