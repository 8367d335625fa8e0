pkg_check_modules(gstreamer REQUIRED IMPORTED_TARGET gstreamer-1.0)
add_executable(element_ends element_ends.cpp)
target_link_libraries(element_ends PRIVATE sidelink::sidelink PkgConfig::gstreamer)
add_dependencies(element_ends sidelink_gstreamer)
