# Each part may depend only on those before it.
foreach(part disk scenario record streets link check report world sim run pictures demo cli)
  add_subdirectory(${part})
endforeach()
