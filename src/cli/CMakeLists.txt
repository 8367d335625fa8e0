find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(sidelink ${sources})
target_compile_definitions(sidelink PRIVATE SIDELINK_VERSION="${PROJECT_VERSION}")
target_link_libraries(sidelink PRIVATE
  CLI11::CLI11
  sidelink_base
  sidelink_car_node
  sidelink_relay_node
  sidelink_wire
  sidelink_fleet
  sidelink_report
  sidelink_sim
  sidelink_run
  sidelink_demo
  sidelink_ledger_billing
  sidelink_ledger_service
  sidelink_ledger_sqlite
)
