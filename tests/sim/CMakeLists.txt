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
foreach(first 1 51 151)
  search_seeds(${first} ${seeds_per_test})
endforeach()
# Seed 117 shows a bug that is open, so open_bugs_test.cpp runs it, and expects that one violation.
if(seeds_per_test EQUAL 50)
  search_seeds(101 16)
  search_seeds(118 33)
else()
  search_seeds(101 ${seeds_per_test})
endif()
