cmake_minimum_required(VERSION 3.25)
project(sidelink VERSION 0.8.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

option(SIDELINK_TESTS "Build the tests" ON)
# This is off because the peers and tools that the benchmarks link are large, and nothing shipped needs them.
# `make benchmarks` turns it on, to measure or to lint them. See journal/switches.md.
option(SIDELINK_BENCHMARKS "Build the benchmarks, which need packages/bench.txt" OFF)
include(cmake/CompilerCache.cmake)
include(cmake/Targets.cmake)

# Each layer may depend only on those before it.
foreach(layer base http wire car relay ledger fleet media node console gstreamer cli lab)
  add_subdirectory(src/${layer})
endforeach()

if(SIDELINK_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

if(SIDELINK_BENCHMARKS)
  add_subdirectory(bench)
endif()

include(cmake/Package.cmake)
