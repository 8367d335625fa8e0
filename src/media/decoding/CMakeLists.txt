pkg_check_modules(jpeg REQUIRED IMPORTED_TARGET GLOBAL libjpeg)
sidelink_library(decoding sidelink_media PkgConfig::jpeg)

# libde265 is under the LGPL 3, whose terms a car that runs only signed software may be unable to meet.
option(SIDELINK_H265 "Decode H.265 cameras, with libde265" ON)
if(SIDELINK_H265)
  pkg_check_modules(de265 REQUIRED IMPORTED_TARGET GLOBAL libde265)
  target_sources(sidelink_decoding PRIVATE h265/libde265_decoder.cpp)
  target_link_libraries(sidelink_decoding PUBLIC PkgConfig::de265)
else()
  target_sources(sidelink_decoding PRIVATE h265/no_decoder.cpp)
endif()
