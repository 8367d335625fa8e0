file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(sidelink-lab ${sources})
target_link_libraries(sidelink-lab PRIVATE sidelink_main sidelink_report sidelink_sim sidelink_run sidelink_demo
  sidelink_ledger_billing)
add_dependencies(sidelink sidelink-lab)  # so that `sidelink sim` never runs a stale lab
