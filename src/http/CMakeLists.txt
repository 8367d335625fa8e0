find_package(Boost 1.74 REQUIRED)
sidelink_library(http sidelink_base Boost::headers OpenSSL::SSL Threads::Threads)
target_compile_definitions(sidelink_http PRIVATE BOOST_BEAST_USE_STD_STRING_VIEW BOOST_ASIO_DISABLE_CO_AWAIT)
