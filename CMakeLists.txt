cmake_minimum_required(VERSION 3.25)
project(larkspur VERSION 0.2.1 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

include(cmake/toolchain.cmake)
# The programs then need no library where they run. That gain was not measured. Off, since this lab can't simulate or
# judge. Turn it on for a cluster or a tarball, as `make static` and `make dist` do. No journal entry covers the option;
# cmake/static.cmake and docs/research/cluster.md do.
option(LARKSPUR_STATIC "Build only static programs, for a cluster" OFF)
if(LARKSPUR_STATIC)
  include(cmake/static.cmake)
else()
  include(cmake/dependencies.cmake)
endif()
include(cmake/modules.cmake)
include(cmake/embed.cmake)

enable_testing()
add_subdirectory(src)
add_subdirectory(lab)
if(LARKSPUR_STATIC)
  return()
endif()
include(cmake/install.cmake)
add_subdirectory(bench)
add_subdirectory(fuzz)
add_subdirectory(tests/process)
add_subdirectory(tests/model)
