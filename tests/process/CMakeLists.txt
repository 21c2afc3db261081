foreach(preloaded hasty_wallet jumping_clock key_log strict_host troubled_disk)
  add_library(${preloaded} MODULE ${preloaded}.cpp)
  set_target_properties(${preloaded} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
endforeach()

# It links the library alone, and none of Larkspur's own chain.
add_executable(note_node note_node.cpp)
set_target_properties(note_node PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_link_libraries(note_node PRIVATE node)
