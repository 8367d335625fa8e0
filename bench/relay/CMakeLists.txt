sidelink_benchmark(relay_load sidelink_wire sidelink_io absl::btree)
