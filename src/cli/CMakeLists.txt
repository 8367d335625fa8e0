find_package(CLI11 REQUIRED)

# The main() of both programs. Each is made of the subcommands that are linked to it.
add_library(sidelink_main OBJECT main.cpp typed_values.cpp)
target_compile_definitions(sidelink_main PRIVATE SIDELINK_VERSION="${PROJECT_VERSION}")
target_link_libraries(sidelink_main PUBLIC CLI11::CLI11 sidelink_base)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/(main|typed_values)\\.cpp$")
add_executable(sidelink ${sources})
target_link_libraries(sidelink PRIVATE
  sidelink_main
  sidelink_car_node
  sidelink_relay_node
  sidelink_console
  sidelink_wire
  sidelink_fleet
  sidelink_ledger_billing
  sidelink_ledger_service
  sidelink_ledger_sqlite
)
