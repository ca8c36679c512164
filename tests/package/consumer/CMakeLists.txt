# A separate project that sees only the installed package.
cmake_minimum_required(VERSION 3.25)
project(trade LANGUAGES CXX)

# The first release, whose projects must keep working.
find_package(tandemkv 0.1 REQUIRED)
add_executable(trade trade.cc)
target_link_libraries(trade PRIVATE tandemkv::client)
