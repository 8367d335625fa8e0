# A project of its own, built against the installed package: cmake -S examples -B build/examples
cmake_minimum_required(VERSION 3.25)
project(sidelink_examples LANGUAGES CXX)

find_package(sidelink REQUIRED)

foreach(example sender row_sender receiver display see_through)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} PRIVATE sidelink::sidelink)
endforeach()

# The car's own encoder and decoder, for which OpenH264 stands in.
find_package(PkgConfig)
if(PkgConfig_FOUND)
  pkg_check_modules(openh264 IMPORTED_TARGET openh264)
endif()
if(openh264_FOUND)
  add_executable(h264_sender h264_sender.cpp h264_encoder.cpp)
  add_executable(h264_receiver h264_receiver.cpp)
  foreach(example h264_sender h264_receiver)
    target_link_libraries(${example} PRIVATE sidelink::sidelink PkgConfig::openh264)
  endforeach()
else()
  message(STATUS "The H.264 examples are left out: they need libopenh264-dev and pkgconf")
endif()

find_library(telux_cv2x telux_cv2x)
if(telux_cv2x)
  add_executable(cv2x cv2x.cpp)
  target_link_libraries(cv2x PRIVATE sidelink::sidelink ${telux_cv2x})
else()
  message(STATUS "The C-V2X example is left out: it needs Qualcomm's telematics SDK")
endif()
