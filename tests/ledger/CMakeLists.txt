sidelink_tests(ledger sidelink_ledger_sqlite sidelink_ledger_service sidelink_ledger_billing sidelink_disk)
target_compile_definitions(ledger_tests PRIVATE VERSION_1_FILES="${CMAKE_CURRENT_SOURCE_DIR}/version-1"
                                                VERSION_2_FILES="${CMAKE_CURRENT_SOURCE_DIR}/version-2"
                                                VERSION_3_FILES="${CMAKE_CURRENT_SOURCE_DIR}/version-3"
                                                VERSION_4_FILES="${CMAKE_CURRENT_SOURCE_DIR}/version-4"
                                                VERSION_5_FILES="${CMAKE_CURRENT_SOURCE_DIR}/version-5"
                                                VERSION_6_FILES="${CMAKE_CURRENT_SOURCE_DIR}/version-6"
                                                VERSION_8_FILES="${CMAKE_CURRENT_SOURCE_DIR}/version-8")
