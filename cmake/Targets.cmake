# How every library and test program of the project is declared.
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -fno-semantic-interposition)

# sidelink_library(NAME deps...): the .cpp files of this folder, as sidelink_NAME.
function(sidelink_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(sidelink_${name} STATIC ${sources})
  target_include_directories(sidelink_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(sidelink_${name} PUBLIC ${ARGN})
endfunction()

# sidelink_tests(NAME deps...): the .cpp files of this folder, as the GoogleTest program NAME_tests.
function(sidelink_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES LABELS ${name}_tests TIMEOUT ${shared_hang_s})
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${PROJECT_SOURCE_DIR}/tests/longest.cmake)
endfunction()
