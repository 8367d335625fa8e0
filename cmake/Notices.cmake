# Installs the copyright notice and licence of each library that is linked or compiled in. They are Debian's
# own files, for the packages that packages/build.txt names, so a new library cannot be forgotten.
set(notices ${CMAKE_INSTALL_DOCDIR}/notices)
install(FILES packaging/NOTICE TYPE DOC)

file(STRINGS packages/build.txt libraries REGEX "^libjs-|-dev(:amd64)?$")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS packages/build.txt)
list(REMOVE_ITEM libraries libgmock-dev libgtest-dev librapidcheck-dev)  # only the tests use these
if(NOT SIDELINK_H265)
  list(REMOVE_ITEM libraries libde265-dev)
endif()
if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  list(FILTER libraries EXCLUDE REGEX ":amd64$")
endif()

foreach(library ${libraries})
  string(REGEX REPLACE ":.*" "" package ${library})
  string(REGEX REPLACE "-dev$" "" name ${package})
  # libboost-dev only points to the package that has the version in its name.
  string(REPLACE libboost-dev "libboost[0-9]*-dev" package ${package})
  file(GLOB found ${CMAKE_SYSROOT}/usr/share/doc/${package}/copyright)
  if(NOT found)
    file(GLOB found /usr/share/doc/${package}/copyright)
  endif()
  if(found)
    list(GET found 0 notice)
    file(REAL_PATH ${notice} notice)
    install(FILES ${notice} DESTINATION ${notices} RENAME ${name})
  elseif(EXISTS /etc/debian_version)
    install(CODE "message(FATAL_ERROR \"/usr/share/doc/${package}/copyright is missing, and must be shipped\")")
  else()
    install(CODE "message(WARNING \"This is not Debian, so add the notice of ${name} to ${notices} yourself\")")
  endif()
endforeach()
