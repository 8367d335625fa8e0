# The check from outside: one run of the real programs under faults, and then the same record doctored.
sidelink_python_test(outside.promises 8 ${PROJECT_SOURCE_DIR}/tests SECONDS 600
  outside.test_promises outside.test_ledger outside.test_far_relays)

# Its scenes, each with its own doctoring.
foreach(scene weeks pictures channel slews rejoins ahead lags)
  sidelink_python_test(outside.${scene} 4 ${PROJECT_SOURCE_DIR}/tests outside.test_${scene})
endforeach()
sidelink_python_test(outside.displays 4 ${PROJECT_SOURCE_DIR}/tests outside.test_displays)

# The check compiles these itself, so that it needs no build tree. The target holds them to our warnings and linter.
add_library(outside_preloads OBJECT wrong_date.cpp scenes/freezing_camera.cpp scenes/slewed_clock.cpp)
