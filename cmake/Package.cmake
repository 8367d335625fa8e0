# What is installed, and the Debian packages that hold it: sidelink, sidelink-gstreamer and sidelink-lab.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME product)
install(TARGETS sidelink)
install(PROGRAMS packaging/sidelink-play TYPE BIN)
install(TARGETS sidelink_api EXPORT sidelink INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/sidelink TYPE INCLUDE)

set(config_folder ${CMAKE_INSTALL_LIBDIR}/cmake/sidelink)
write_basic_package_version_file(sidelink-config-version.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT sidelink NAMESPACE sidelink:: FILE sidelink-config.cmake DESTINATION ${config_folder})
install(FILES ${PROJECT_BINARY_DIR}/sidelink-config-version.cmake DESTINATION ${config_folder})

# Its paths are relative to itself, so it works wherever the package is unpacked.
file(RELATIVE_PATH pkgconfig_to_prefix /prefix/${CMAKE_INSTALL_LIBDIR}/pkgconfig /prefix)
configure_file(packaging/sidelink.pc.in sidelink.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/sidelink.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(FILES packaging/sidelink-relay.service packaging/sidelink-car.service packaging/sidelink-close.service
              packaging/sidelink-close.timer packaging/sidelink-console.service DESTINATION lib/systemd/system)
install(FILES packaging/60-sidelink.conf DESTINATION lib/sysctl.d)
install(FILES LICENSE TYPE DOC RENAME copyright)
install(FILES README.md CHANGELOG.md TYPE DOC)
install(DIRECTORY docs TYPE DOC)
include(cmake/Notices.cmake)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/sidelink)

install(TARGETS sidelink-lab COMPONENT lab)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/sidelink COMPONENT lab)
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR}-lab RENAME copyright COMPONENT lab)

install(TARGETS sidelink_gstreamer DESTINATION lib/${CMAKE_LIBRARY_ARCHITECTURE}/gstreamer-1.0 COMPONENT gstreamer)
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR}-gstreamer RENAME copyright COMPONENT gstreamer)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_SOURCE_DIR}/build/package)
set(CPACK_PACKAGE_CONTACT "The sidelink authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Live video between cars, with its losses repaired over cellular")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_PRODUCT_PACKAGE_NAME sidelink)
set(CPACK_DEBIAN_PRODUCT_DESCRIPTION
    "The car and relay programs, the ledger commands, and a C and C++ library\nfor a car's own software.")
set(CPACK_DEBIAN_LAB_DESCRIPTION "The simulator, the runner of real processes, the checker and the demo.")
set(CPACK_DEBIAN_LAB_PACKAGE_DEPENDS "sidelink (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_LAB_PACKAGE_REPLACES "sidelink (<= 0.5.0)")  # which held the scenarios
set(CPACK_DEBIAN_LAB_PACKAGE_RECOMMENDS ffmpeg)
set(CPACK_DEBIAN_GSTREAMER_DESCRIPTION "GStreamer's elements sidelinksrc and sidelinksink.")
# They are named here, since the search for them would not find our own library in any installed package.
set(CPACK_DEBIAN_GSTREAMER_PACKAGE_SHLIBDEPS OFF)
set(CPACK_DEBIAN_GSTREAMER_PACKAGE_DEPENDS "sidelink (= ${PROJECT_VERSION}), libgstreamer-plugins-base1.0-0 (>= 1.22)")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
if(CMAKE_CROSSCOMPILING)
  set(CPACK_SYSROOT ${CMAKE_SYSROOT})
  set(CPACK_BUILD_FOLDER ${PROJECT_BINARY_DIR})
  set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_LIST_DIR}/CrossDepends.cmake)
else()
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
endif()
set(CPACK_DEBIAN_PRODUCT_PACKAGE_DEPENDS "adduser, procps")  # the units reload with /bin/kill
# Only video files and unusual cameras need ffmpeg, and only sidelink-play needs the rest. apt would install a
# recommended package on every relay too.
set(CPACK_DEBIAN_PRODUCT_PACKAGE_SUGGESTS "ffmpeg, sidelink-gstreamer, python3-gi, gir1.2-gstreamer-1.0, gstreamer1.0-plugins-bad, gstreamer1.0-libav")
set(CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(script postinst prerm postrm triggers)
  list(APPEND CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/${script})
endforeach()
include(CPack)
