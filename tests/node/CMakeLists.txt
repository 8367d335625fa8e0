sidelink_tests(node sidelink_car_node sidelink_relay_node)
target_compile_definitions(node_tests PRIVATE SIDELINK_EXAMPLES="${PROJECT_SOURCE_DIR}/examples")
target_compile_definitions(node_tests PRIVATE VERSION_1_FILES="${CMAKE_CURRENT_SOURCE_DIR}/version-1")
