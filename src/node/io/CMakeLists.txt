sidelink_library(io sidelink_base absl::flat_hash_map Threads::Threads)
