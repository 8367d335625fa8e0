sidelink_tests(fuzz sidelink_test_street)

# The same targets under libFuzzer, whose coverage guides it to inputs that seeds miss. This is off because it
# needs clang and has no end. Turn it on with `cmake --preset fuzz` after changing a parser or a core. See
# journal/security-tests.md.
if(SIDELINK_FUZZERS)
  foreach(target parsers cores)
    add_executable(fuzz_${target} libfuzzer/entry.cpp ${target}.cpp)
    target_compile_definitions(fuzz_${target} PRIVATE SIDELINK_FUZZ_TARGET=fuzz_${target})
    target_link_libraries(fuzz_${target} PRIVATE sidelink_test_street -fsanitize=fuzzer)
  endforeach()
endif()
