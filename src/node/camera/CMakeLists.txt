sidelink_library(camera sidelink_decoding sidelink_io OpenSSL::Crypto)
