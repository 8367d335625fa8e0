# GStreamer's plugin. It reaches the car only through the public library, and has the car's own code for a camera's clock.
# To try it from here, set GST_PLUGIN_PATH to its folder.
pkg_check_modules(gstreamer REQUIRED IMPORTED_TARGET gstreamer-video-1.0)
add_library(sidelink_gstreamer MODULE
  camera_restart.cpp intake.cpp pictures.cpp plugin.cpp screen.cpp screens.cpp sink.cpp source.cpp trail.cpp
  upstream.cpp)
set_target_properties(sidelink_gstreamer PROPERTIES
  OUTPUT_NAME gstsidelink LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/gstreamer CXX_VISIBILITY_PRESET hidden)
target_compile_definitions(sidelink_gstreamer PRIVATE PACKAGE="sidelink" VERSION="${PROJECT_VERSION}")
target_link_libraries(sidelink_gstreamer PRIVATE sidelink::sidelink sidelink_media PkgConfig::gstreamer)
target_link_options(sidelink_gstreamer PRIVATE LINKER:--as-needed LINKER:--exclude-libs,ALL)
