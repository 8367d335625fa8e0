sidelink_benchmark(far_cars sidelink_media)
target_include_directories(far_cars PRIVATE ${PROJECT_SOURCE_DIR}/tests)
