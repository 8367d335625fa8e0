# Read by cpack. dpkg-shlibdeps knows only this machine's packages, so a cross build asks its sysroot.
execute_process(
  COMMAND ${CMAKE_CURRENT_LIST_DIR}/../packages/sysroot depends ${CPACK_SYSROOT} sidelink libsidelink.so
  WORKING_DIRECTORY ${CPACK_BUILD_FOLDER}
  OUTPUT_VARIABLE libraries OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
string(APPEND CPACK_DEBIAN_PACKAGE_DEPENDS ", ${libraries}")
