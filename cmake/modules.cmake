include(GoogleTest)

# A module is one folder with its sub-folders: its sources make the library NAME, and the *_test.cpp files in the
# folder of the same name under tests/ make the program NAME_test. The remaining arguments are what it may depend on.
function(larkspur_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${name}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/(main|shim)\\.cpp$")  # these make programs of their own
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${module_include_root})
  target_link_libraries(${name} PUBLIC ${ARGN})

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*_test.cpp)
  if(tests AND NOT LARKSPUR_STATIC)
    add_executable(${name}_test EXCLUDE_FROM_ALL ${tests})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
    target_compile_definitions(${name}_test PRIVATE LARKSPUR_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${name}_test PRIVATE ${name} Boost::json GTest::gmock_main)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST)
    add_dependencies(unit_tests ${name}_test)
  endif()
endfunction()

add_custom_target(unit_tests)
