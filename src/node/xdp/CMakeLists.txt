sidelink_library(xdp sidelink_io sidelink_relay absl::node_hash_map)
