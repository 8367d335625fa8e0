pkg_check_modules(vpx REQUIRED IMPORTED_TARGET GLOBAL vpx)
pkg_check_modules(openh264 REQUIRED IMPORTED_TARGET GLOBAL openh264)
pkg_check_modules(turbojpeg REQUIRED IMPORTED_TARGET GLOBAL libturbojpeg)
find_library(YUV_LIBRARY yuv REQUIRED)

# sidelink_add_codecs(TARGET options...): the built-in codec, and the VP8 encoder for players. A damaged frame's
# coefficients may wrap around, and no fused multiplication may make one processor's frames differ from another's.
# Where floats may trap, GCC makes no vectors of a loop that chooses between them.
function(sidelink_add_codecs target)
  set(media ${CMAKE_CURRENT_FUNCTION_LIST_DIR})
  file(GLOB_RECURSE codecs CONFIGURE_DEPENDS ${media}/blocks/*.cpp ${media}/vp8/*.cpp)
  target_sources(${target} PRIVATE ${codecs})
  set_source_files_properties(${codecs} PROPERTIES COMPILE_OPTIONS "-fwrapv;-ffp-contract=off;-fno-trapping-math;${ARGN}")
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    set_property(SOURCE ${media}/blocks/kernels/narrow.cpp APPEND PROPERTY COMPILE_OPTIONS -mssse3)
    set_property(SOURCE ${media}/blocks/kernels/wide.cpp APPEND PROPERTY COMPILE_OPTIONS -mavx2)
  endif()
endfunction()

sidelink_library(media sidelink_base PkgConfig::vpx PkgConfig::openh264 PkgConfig::turbojpeg ${YUV_LIBRARY}
  absl::strings Threads::Threads)
file(GLOB parts CONFIGURE_DEPENDS syntax/*.cpp picture/*.cpp display/*.cpp sources/*.cpp codec/*.cpp rtp/*.cpp)
target_sources(sidelink_media PRIVATE ${parts})
set(liveness picture/edges.cpp picture/liveness.cpp picture/long_memory.cpp picture/sway.cpp)
set_source_files_properties(picture/colour_matrix.cpp picture/halving.cpp display/overlay.cpp ${liveness} PROPERTIES
  COMPILE_OPTIONS "-O3;-U_GLIBCXX_ASSERTIONS")  # to vectorise them
# It reads every picture on the way out, and under ThreadSanitizer no frame would then leave in time.
set_property(SOURCE ${liveness} APPEND PROPERTY COMPILE_OPTIONS -fno-sanitize=thread)
# Nor under the others, if it compares edges. Its own tests link an instrumented copy, as the codec's do.
set_property(SOURCE picture/edges.cpp picture/sway.cpp APPEND PROPERTY COMPILE_OPTIONS -fno-sanitize=all)

# Under sanitizers the codecs could not keep a real-time test's deadlines, so their own tests link an
# instrumented copy.
sidelink_add_codecs(sidelink_media -O3 -fno-sanitize=all -U_GLIBCXX_ASSERTIONS)

add_subdirectory(decoding)
