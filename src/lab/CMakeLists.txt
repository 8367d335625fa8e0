# Each part may depend only on those before it.
foreach(part disk scenario record streets link check report pictures world sim run demo cli)
  add_subdirectory(${part})
endforeach()
