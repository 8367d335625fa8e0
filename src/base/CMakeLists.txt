include(CheckLibraryExists)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

sidelink_library(base fmt::fmt absl::flat_hash_map OpenSSL::Crypto Threads::Threads)

find_package(tomlplusplus REQUIRED)
find_package(spdlog REQUIRED)
target_link_libraries(sidelink_base PRIVATE absl::strings tomlplusplus::tomlplusplus PkgConfig::xxhash spdlog::spdlog)

check_library_exists(xxhash XXH3_64bits_dispatch "" SIDELINK_XXH_DISPATCH)
if(SIDELINK_XXH_DISPATCH)
  set_source_files_properties(hash.cpp PROPERTIES COMPILE_DEFINITIONS SIDELINK_XXH_DISPATCH)
endif()

set_source_files_properties(version.cpp PROPERTIES COMPILE_DEFINITIONS
  "SIDELINK_MAJOR=${PROJECT_VERSION_MAJOR};SIDELINK_MINOR=${PROJECT_VERSION_MINOR};SIDELINK_PATCH=${PROJECT_VERSION_PATCH}")
