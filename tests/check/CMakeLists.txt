sidelink_tests(check sidelink_report sidelink_sim)
target_compile_definitions(check_tests PRIVATE SIDELINK_PROGRAM="$<TARGET_FILE:sidelink>"
                                               SIDELINK_RELEASED_RUNS="${CMAKE_CURRENT_SOURCE_DIR}")
add_dependencies(check_tests sidelink)
