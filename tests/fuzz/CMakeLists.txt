sidelink_tests(fuzz sidelink_test_street sidelink_media)
sidelink_instrument_codec(fuzz_tests)

# The same targets under libFuzzer, whose coverage guides it to inputs that seeds miss. This is off because it
# needs clang and has no end. Turn it on with `cmake --preset fuzz` after changing a parser or a core. See
# journal/security-tests.md.
if(SIDELINK_FUZZERS)
  foreach(target parsers cores tiles)
    add_executable(fuzz_${target} libfuzzer/entry.cpp ${target}.cpp)
    target_compile_definitions(fuzz_${target} PRIVATE SIDELINK_FUZZ_TARGET=fuzz_${target})
    target_link_libraries(fuzz_${target} PRIVATE -fsanitize=fuzzer)
  endforeach()
  target_link_libraries(fuzz_parsers PRIVATE sidelink_test_street)
  target_link_libraries(fuzz_cores PRIVATE sidelink_test_street)
  target_link_libraries(fuzz_tiles PRIVATE sidelink_media)
  target_include_directories(fuzz_tiles PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  sidelink_instrument_codec(fuzz_tiles)
endif()
