set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.html page.js keeper.js)
file(READ page.html page)
file(READ page.js script)
file(READ keeper.js keeper)
configure_file(assets.inc.in generated/assets.inc @ONLY)

sidelink_library(demo sidelink_run sidelink_pictures sidelink_report sidelink_service)
target_include_directories(sidelink_demo PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
