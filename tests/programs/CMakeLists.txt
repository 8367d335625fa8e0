# `sidelink car`, `relay` and `status` as their users run them: real processes, in real time.
foreach(example sender row_sender receiver display see_through h264_sender h264_receiver)
  add_executable(example_${example} ${PROJECT_SOURCE_DIR}/examples/${example}.cpp)
  target_link_libraries(example_${example} PRIVATE sidelink::sidelink)
endforeach()

target_sources(example_h264_sender PRIVATE ${PROJECT_SOURCE_DIR}/examples/h264_encoder.cpp)
target_link_libraries(example_h264_sender PRIVATE PkgConfig::openh264)
target_link_libraries(example_h264_receiver PRIVATE PkgConfig::openh264)

enable_language(C)
add_executable(example_status ${PROJECT_SOURCE_DIR}/examples/status.c)
target_link_libraries(example_status PRIVATE sidelink::sidelink)

add_executable(global_vehicle global_vehicle.cpp)
target_link_libraries(global_vehicle PRIVATE sidelink::sidelink)

pkg_check_modules(gstreamer_video REQUIRED IMPORTED_TARGET gstreamer-video-1.0)
add_executable(pipeline_rig pipeline_rig.cpp)
set_target_properties(pipeline_rig PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(pipeline_rig PRIVATE PkgConfig::gstreamer_video)

add_executable(seed_backup seed_backup.cpp)
target_link_libraries(seed_backup PRIVATE sidelink_ledger_sqlite)

# These assert no time and count no late frames, so they share their cores. Any other has four to itself.
set(untimed
  accepted_loss alert_rules apply apply_verdicts backup_folder bills changes city_table closing console disasters doubts
  drawn_procedures fence day_files
  fence_names_and_http few_descriptors few_threads fleet_settings following http key_procedures ledger ledger_procedures lost_disks
  metros older_folders outsiders pods readers refounding relay_stops replicas resets rotation shorter_renewal
  small_disk snapshots stale_relays strangers corner units upgrade upgrade_steps xdp)
list(TRANSFORM untimed PREPEND test_)

file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
list(FILTER scripts EXCLUDE REGEX "/test_(alerts|witness)\\.py$")
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  set(cores 4)
  if(name MATCHES ^test_demo)
    set(cores 12)  # It has a browser beside two convoys and the relays.
  elseif(name IN_LIST untimed)
    set(cores UNTIMED)
  endif()
  sidelink_python_test(programs.${name} ${cores} ${CMAKE_CURRENT_SOURCE_DIR} ${name})
endforeach()

# Together these would come near the time after which a test counts as hung.
sidelink_python_test(programs.test_alerts_1 4 ${CMAKE_CURRENT_SOURCE_DIR} -k "*.test_a_*" test_alerts)
sidelink_python_test(programs.test_alerts_2 4 ${CMAKE_CURRENT_SOURCE_DIR} -k "*.test_[!a]*" test_alerts)
set_tests_properties(programs.test_alerts_1 programs.test_alerts_2 PROPERTIES COST 5)  # They are long.

# Under the sanitizers, its cases take too long for one test.
sidelink_python_test(programs.test_witness_1 UNTIMED ${CMAKE_CURRENT_SOURCE_DIR} -k "*.test_a_*" test_witness)
sidelink_python_test(programs.test_witness_2 UNTIMED ${CMAKE_CURRENT_SOURCE_DIR}
  -k "*.test_a[!_]*" -k "*.test_[!a]*" test_witness)

sidelink_python_test(programs.on_two_cores 2 ${CMAKE_CURRENT_SOURCE_DIR} test_rotation)

foreach(mock mock_camera mock_hangs mock_time_daemon)
  add_library(${mock} MODULE ${mock}.cpp)
  set_target_properties(${mock} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  target_compile_options(${mock} PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
  target_link_options(${mock} PRIVATE -fno-sanitize=all)
endforeach()

add_library(wrong_date MODULE ${PROJECT_SOURCE_DIR}/tests/outside/wrong_date.cpp)
set_target_properties(wrong_date PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_options(wrong_date PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
target_link_options(wrong_date PRIVATE -fno-sanitize=all)
