find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
sidelink_tests(library sidelink::sidelink sidelink_media spdlog::spdlog OpenSSL::Crypto)
target_sources(library_tests PRIVATE ${PROJECT_SOURCE_DIR}/examples/h264_encoder.cpp)
target_include_directories(library_tests PRIVATE ${PROJECT_SOURCE_DIR}/examples)
target_compile_definitions(library_tests PRIVATE SIDELINK_PROGRAM="$<TARGET_FILE:sidelink>")
add_dependencies(library_tests sidelink)

# telux/ stands in for Qualcomm's SDK.
target_include_directories(library_tests PRIVATE .)
add_executable(example_cv2x ${PROJECT_SOURCE_DIR}/examples/cv2x.cpp)
target_include_directories(example_cv2x PRIVATE .)
target_link_libraries(example_cv2x PRIVATE sidelink::sidelink)
