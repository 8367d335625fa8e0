pkg_check_modules(gstreamer_camera REQUIRED IMPORTED_TARGET gstreamer-app-1.0 gstreamer-video-1.0)
sidelink_benchmark(camera_reader sidelink_camera PkgConfig::gstreamer_camera)
