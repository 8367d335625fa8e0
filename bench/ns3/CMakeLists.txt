# SPDX-License-Identifier: GPL-2.0-only
# A project of its own, because it links ns-3. `make bench-ns3` builds it, and nothing installs it.
cmake_minimum_required(VERSION 3.25)
project(air LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
find_package(Threads REQUIRED)

add_executable(air cellular.cpp courier.cpp main.cpp radios.cpp)
target_compile_options(air PRIVATE -O2 -Wall -Wextra -Wshadow)
# Debian's pkg-config files for ns-3 name folders that do not exist.
target_link_libraries(air PRIVATE ns3-core ns3-network ns3-mobility ns3-propagation ns3-wifi ns3-wave Threads::Threads)
# A sixth of ns-3's time goes to the C library's allocator, and it must keep up with the clock.
target_link_libraries(air PRIVATE jemalloc)
