pkg_check_modules(aom IMPORTED_TARGET aom)
if(aom_FOUND)
  sidelink_benchmark(contenders sidelink_media PkgConfig::aom)
endif()
