sidelink_library(io sidelink_base absl::flat_hash_map absl::flat_hash_set Threads::Threads)
