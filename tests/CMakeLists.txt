find_package(GTest REQUIRED)
include(GoogleTest)
set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python that has Debian's packages, such as Selenium")
find_package(Python3 REQUIRED COMPONENTS Interpreter)

# These only end a test that hangs. A sanitized program takes about half a second just to load.
set(hang_s 300)
set(shared_hang_s 480)  # for one that shares its cores
set(untimed_cores 1)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set(hang_s 900)
  set(shared_hang_s 900)
  set(untimed_cores 2)
endif()

# Tests that take real time have the label "realtime", and each runs through this command.
set(isolated ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/isolated.py --locks ${CMAKE_CURRENT_BINARY_DIR}/cores)

# sidelink_python_test(NAME CORES FOLDER [SECONDS limit] modules...): those unittest modules, run from that folder.
# CORES is a number for a test that needs them to itself, or UNTIMED for one that only waits for things to happen.
function(sidelink_python_test name cores folder)
  cmake_parse_arguments(PARSE_ARGV 3 test "" SECONDS "")
  set(seat --cores ${cores})
  set(labels realtime)
  set(seconds ${hang_s})
  if(cores STREQUAL UNTIMED)
    set(seat --untimed)
    set(labels realtime untimed)
    set(seconds ${shared_hang_s})
    set(cores ${untimed_cores})
  endif()
  if(test_SECONDS)
    set(seconds ${test_SECONDS})
  endif()
  add_test(NAME ${name} WORKING_DIRECTORY ${folder} COMMAND ${isolated} ${seat} --seconds ${seconds}
    ${Python3_EXECUTABLE} -B -m unittest -v ${test_UNPARSED_ARGUMENTS})
  # CTest's own limit also covers the wait for cores. The tests that need the most of those start first.
  math(EXPR seconds "2 * ${seconds}")
  set_tests_properties(${name} PROPERTIES LABELS "${labels}" PROCESSORS ${cores} COST ${cores} TIMEOUT ${seconds}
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
