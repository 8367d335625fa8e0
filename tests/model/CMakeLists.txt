# The models run none of the product's code, so one build's tests are enough for them.
if(NOT CMAKE_CROSSCOMPILING AND NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  foreach(model homes epochs stamps days erasure)
    add_test(NAME model.${model} COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/check.py ${model})
  endforeach()
endif()
