# It runs threads on stacks of its own, which the sanitizers can't follow.
if(LARKSPUR_SANITIZE)
  return()
endif()

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(store-model EXCLUDE_FROM_ALL ${sources})
set_target_properties(store-model PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_include_directories(store-model PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(store-model PRIVATE node chain)
add_dependencies(unit_tests store-model)
