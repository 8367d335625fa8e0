# These take real time. The program has its own main(), to serve as a worker too.
add_executable(run_realtime_tests command_test.cpp live_test.cpp program.cpp)
target_include_directories(run_realtime_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(run_realtime_tests PRIVATE sidelink_run sidelink_report GTest::gmock)
target_compile_definitions(run_realtime_tests PRIVATE SIDELINK_PROGRAM="$<TARGET_FILE:sidelink>")
add_dependencies(run_realtime_tests sidelink)
# CMake 3.25 has no other way to put a command in front of the tests that it discovers.
set_target_properties(run_realtime_tests PROPERTIES CROSSCOMPILING_EMULATOR "${isolated};--seconds;${hang_s}")
gtest_discover_tests(run_realtime_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
  PROPERTIES LABELS realtime PROCESSORS 4)
