# The core, without I/O. The folders sqlite, service and billing hold what real processes add to it.
sidelink_library(ledger sidelink_wire sidelink_relay absl::btree absl::flat_hash_map)
file(GLOB core_sources CONFIGURE_DEPENDS
  homes/*.cpp files/*.cpp rows/*.cpp query/*.cpp closing/*.cpp memory/*.cpp replica/*.cpp relay/*.cpp)
target_sources(sidelink_ledger PRIVATE ${core_sources})

add_subdirectory(sqlite)
add_subdirectory(service)
add_subdirectory(billing)
