find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# sidelink_benchmark(NAME deps...): the .cpp files of this folder, as the program NAME.
function(sidelink_benchmark name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/bench)
  target_link_libraries(${name} PRIVATE ${ARGN} CLI11::CLI11 nlohmann_json::nlohmann_json)
endfunction()

add_subdirectory(cameras)
add_subdirectory(car)
add_subdirectory(far_cars)
add_subdirectory(ledger)
add_subdirectory(media)
add_subdirectory(peers)
add_subdirectory(sealing)
add_subdirectory(relay)
