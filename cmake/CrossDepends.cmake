# Read by cpack. dpkg-shlibdeps knows only this machine's packages, so a cross build asks its sysroot.
macro(depend_on_libraries component)
  execute_process(
    COMMAND ${CMAKE_CURRENT_LIST_DIR}/../packages/sysroot depends ${CPACK_SYSROOT} ${ARGN}
    WORKING_DIRECTORY ${CPACK_BUILD_FOLDER}
    OUTPUT_VARIABLE libraries OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  string(APPEND CPACK_DEBIAN_${component}_PACKAGE_DEPENDS ", ${libraries}")
endmacro()

depend_on_libraries(PRODUCT sidelink libsidelink.so)
depend_on_libraries(LAB sidelink-lab)
