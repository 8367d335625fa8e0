sidelink_library(car sidelink_wire)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(sidelink_car PRIVATE ${parts})
