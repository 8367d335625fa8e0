add_executable(real_street main.cpp displays.cpp links.cpp score.cpp)
target_include_directories(real_street PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(real_street PRIVATE sidelink::sidelink sidelink_run sidelink_record nlohmann_json::nlohmann_json)

add_library(film_camera MODULE film_camera.cpp)
target_include_directories(film_camera PRIVATE ${PROJECT_SOURCE_DIR}/bench)
set_target_properties(film_camera PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_options(film_camera PRIVATE -U_FORTIFY_SOURCE)

add_executable(row_car row_car.cpp)
target_include_directories(row_car PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(row_car PRIVATE sidelink::sidelink)
