# The library that a car's own software links. Only include/sidelink is exported; the rest is linked in, hidden.
add_library(sidelink_api SHARED
  camera_pictures.cpp displays.cpp sidelink.cpp streaming.cpp vehicle.cpp viewer_screen.cpp watching.cpp)
add_library(sidelink::sidelink ALIAS sidelink_api)
set_target_properties(sidelink_api PROPERTIES
  OUTPUT_NAME sidelink EXPORT_NAME sidelink LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
  CXX_VISIBILITY_PRESET hidden
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
target_compile_features(sidelink_api PUBLIC cxx_std_20)
target_include_directories(sidelink_api PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
target_link_libraries(sidelink_api PRIVATE sidelink_car_node)
target_link_options(sidelink_api PRIVATE -Wl,--exclude-libs,ALL,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_property(TARGET sidelink_api PROPERTY LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# See own_log.cpp. The symbol is spdlog::default_logger_raw().
target_link_options(sidelink_api PRIVATE -Wl,--wrap=_ZN6spdlog18default_logger_rawEv)
target_sources(sidelink_api PRIVATE own_log.cpp)
