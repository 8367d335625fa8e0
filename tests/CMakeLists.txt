find_package(GTest REQUIRED)
include(GoogleTest)
set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python that has Debian's packages, such as Selenium")
find_package(Python3 REQUIRED COMPONENTS Interpreter)

# Tests that take real time have the label "realtime", and each runs through this command.
set(isolated ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/isolated.py --locks ${CMAKE_CURRENT_BINARY_DIR}/cores)

file(WRITE ${PROJECT_BINARY_DIR}/CTestCustom.cmake
  "set(CTEST_CUSTOM_POST_TEST \"${CMAKE_CURRENT_SOURCE_DIR}/say_skipped ${PROJECT_BINARY_DIR}\")\n")

# This only ends a test that hangs. A sanitized program takes about half a second just to load.
set(hang_s 300)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set(hang_s 600)
endif()

# sidelink_python_test(NAME CORES FOLDER modules...): those unittest modules, run from that folder.
# The tests that need the most cores are also the longest, so they start first.
function(sidelink_python_test name cores folder)
  add_test(NAME ${name} WORKING_DIRECTORY ${folder}
    COMMAND ${isolated} --cores ${cores} ${Python3_EXECUTABLE} -B -m unittest -v ${ARGN})
  set_tests_properties(${name} PROPERTIES LABELS realtime PROCESSORS ${cores} COST ${cores} TIMEOUT ${hang_s}
    ENVIRONMENT SIDELINK=$<TARGET_FILE:sidelink> SKIP_REGULAR_EXPRESSION "OK \\(skipped=")
endfunction()

# The library's copies of the VP8 codec and of the comparison of edges are never instrumented. Under sanitizers,
# this gives a program ones that are.
function(sidelink_instrument_codec program)
  if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
    sidelink_add_codecs(${program} -O2)
    set(edges ${PROJECT_SOURCE_DIR}/src/media/picture/edges.cpp ${PROJECT_SOURCE_DIR}/src/media/picture/sway.cpp)
    target_sources(${program} PRIVATE ${edges})
    set_source_files_properties(${edges} PROPERTIES COMPILE_OPTIONS "-O3;-U_GLIBCXX_ASSERTIONS;-fno-sanitize=thread")
  endif()
endfunction()

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite ${suites})
  get_filename_component(folder ${suite} DIRECTORY)
  add_subdirectory(${folder})
endforeach()
