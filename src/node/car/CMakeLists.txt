pkg_check_modules(gps REQUIRED IMPORTED_TARGET GLOBAL libgps)
sidelink_library(car_node sidelink_car sidelink_camera sidelink_driver_record sidelink_service PkgConfig::gps)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(sidelink_car_node PRIVATE ${parts})
