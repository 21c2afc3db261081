include(GoogleTest)

# Compiles all of TARGET's sources as one file, so that the headers they share are compiled once. CONTRIBUTING.md says
# what this asks of the code. `-DLARKSPUR_UNITY=OFF` compiles each file by itself.
#
# clang-tidy and editors need a command for each file. They get those from TARGET_files, which nothing builds.
option(LARKSPUR_UNITY "Compile each module as one file" ON)
function(larkspur_unity target)
  if(NOT LARKSPUR_UNITY)
    return()
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0 EXPORT_COMPILE_COMMANDS OFF)
  get_target_property(sources ${target} SOURCES)
  add_library(${target}_files OBJECT EXCLUDE_FROM_ALL ${sources})
  foreach(property COMPILE_DEFINITIONS COMPILE_OPTIONS INCLUDE_DIRECTORIES)
    set_property(TARGET ${target}_files PROPERTY ${property} $<TARGET_PROPERTY:${target},${property}>)
  endforeach()
endfunction()

# A module is one folder with its sub-folders: its sources make the library NAME, and the *_test.cpp files in the
# folder of the same name under tests/ make the program NAME_test. The remaining arguments are what it may depend on.
function(larkspur_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${name}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/(main|shim)\\.cpp$")  # these make programs of their own
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${module_include_root})
  target_link_libraries(${name} PUBLIC ${ARGN})
  larkspur_unity(${name})

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*_test.cpp)
  if(tests AND NOT LARKSPUR_STATIC)
    add_executable(${name}_test EXCLUDE_FROM_ALL ${tests})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
    target_compile_definitions(${name}_test PRIVATE LARKSPUR_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${name}_test PRIVATE ${name} chain Boost::json GTest::gmock_main)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST)
    add_dependencies(unit_tests ${name}_test)
  endif()
endfunction()

add_custom_target(unit_tests)
