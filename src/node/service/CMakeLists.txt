find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

sidelink_library(service sidelink_io sidelink_wire nlohmann_json::nlohmann_json spdlog::spdlog
  sidelink_http PkgConfig::prometheus PkgConfig::systemd)
