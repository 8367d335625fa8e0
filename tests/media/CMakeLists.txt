sidelink_tests(media sidelink_decoding sidelink_pictures)

# The library's copy of the codec is never instrumented. These objects take its place.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  file(GLOB vp8 CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/media/vp8/*.cpp)
  target_sources(media_tests PRIVATE ${vp8})
  set_source_files_properties(${vp8} PROPERTIES COMPILE_OPTIONS "-O2;-fwrapv")
endif()
