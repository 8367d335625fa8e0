sidelink_library(wire sidelink_base absl::flat_hash_set absl::strings Threads::Threads)

pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
target_link_libraries(sidelink_wire PRIVATE PkgConfig::sodium)

find_library(SIDELINK_IPSEC_MB IPSec_MB)
if(SIDELINK_IPSEC_MB)
  target_link_libraries(sidelink_wire PRIVATE ${SIDELINK_IPSEC_MB})
  set_source_files_properties(gcm_vector.cpp PROPERTIES COMPILE_DEFINITIONS SIDELINK_IPSEC_MB)
endif()

# A relay reads and writes these for every packet, and only -O3 unrolls the loops over a number's bytes.
set_source_files_properties(cellular.cpp packet.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
