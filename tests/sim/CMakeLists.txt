sidelink_tests(sim sidelink_sim)

# The fault search, in parts that can run side by side. A sanitizer makes each seed several times dearer.
set(seeds_per_test 50)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set(seeds_per_test 5)
endif()
function(search_seeds first count)
  add_test(NAME fault_search_from_seed_${first}
           COMMAND sidelink sim --search ${count} --seed ${first} --threads 1
                   --out ${CMAKE_CURRENT_BINARY_DIR}/search)
endfunction()
foreach(first 1 51 101 151)
  search_seeds(${first} ${seeds_per_test})
endforeach()
search_seeds(10000000000 8)  # from here on, half of the seeds draw NR-V2X
add_test(NAME fault_search_with_limits
         COMMAND sidelink sim --search ${seeds_per_test} --limits --threads 1
                 --out ${CMAKE_CURRENT_BINARY_DIR}/search-with-limits)
