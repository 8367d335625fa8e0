pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
sidelink_library(ledger_service sidelink_ledger sidelink_http PkgConfig::httplib OpenSSL::SSL absl::strings)
