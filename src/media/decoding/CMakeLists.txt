pkg_check_modules(de265 REQUIRED IMPORTED_TARGET GLOBAL libde265)

sidelink_library(decoding sidelink_media PkgConfig::de265)
