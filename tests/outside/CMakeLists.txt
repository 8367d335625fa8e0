# The check from outside: one run of the real programs under faults, and then the same record doctored.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_test(NAME outside.promises COMMAND Python3::Interpreter -B -m unittest -v
  outside.test_promises outside.test_ledger outside.test_far_relays
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests)
set_tests_properties(outside.promises PROPERTIES LABELS realtime RUN_SERIAL ON TIMEOUT 600
  ENVIRONMENT SIDELINK=$<TARGET_FILE:sidelink> SKIP_REGULAR_EXPRESSION "OK \\(skipped=")

# The check compiles this itself, so that it needs no build tree. The target holds it to our warnings and linter.
add_library(outside_wrong_date OBJECT wrong_date.cpp)
